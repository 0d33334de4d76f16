package dev.shunter.server.session;

import dev.shunter.access.User;
import dev.shunter.access.command.GrantTargets;
import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.AccountStatement;
import dev.shunter.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a session's {@link AccountStatement}s, and resolves the objects that they name. */
record AccountCommands(ClientSession session) implements GrantTargets {
  StatementResult runCommand(AccountStatement command, String text) {
    session.transaction.requireWritable(command.getTag());
    session.readModelVersion();
    return session.analysis.runWithCurrentCatalog(
        text,
        () -> {
          session.accounts.runStatement(
              command, session.user.getUser(), session.user.getSessionUser(), this);
          return new StatementResult.Command(command.getTag());
        });
  }

  @Override
  public @Nullable Relation findRelation(Statement.ViewName name) {
    return session.findRelation(name.schema(), name.name());
  }

  @Override
  public boolean hasUncommittedObjects() {
    return session.transaction.hasObjectChanges();
  }

  @Override
  public boolean hasSchema(String schema) {
    return session.getCatalog().hasSchema(schema);
  }

  @Override
  public List<Relation> listRelations(String schema) {
    CatalogSnapshot catalog = session.getCatalog();
    catalog.requireDiscovered(schema);
    return catalog
        .streamListedRelations()
        .filter(relation -> relation.schema().equals(schema))
        .toList();
  }

  @Override
  public boolean ownsRelations(String name) {
    return session.readUsers().findOwner(name) instanceof User owner
        && !session.getCatalog().getOwnedViews(owner.accountId()).stream()
            .allMatch(SessionViews::isTemporary);
  }
}
