package dev.shunter.server.session;

import dev.shunter.access.command.GrantTargets;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.AccountStatement;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a session's {@link AccountStatement}s, and resolves the objects that they name. */
record AccountCommands(ClientSession session, AccountStatement command) implements GrantTargets {
  StatementResult runCommand(String text) {
    session.transaction.requireWritable(command.getTag());
    session.readModelVersion();
    StatementResult result =
        session.analysis.runWithCurrentCatalog(
            text,
            () -> {
              session.accounts.runStatement(
                  command, session.user.getUser(), session.user.getSessionUser(), this);
              return new StatementResult.Command(command.getTag());
            });
    if (command instanceof AccountStatement.DropOwned drop) {
      new OwnerCommands(session).dropOwned(drop);
      session.transaction.reserveMemory();
    }
    return result;
  }

  @Override
  public @Nullable Relation findRelation(Statement.ViewName name) {
    Relation relation = session.findRelation(name.schema(), name.name());
    if (relation != null) {
      recordTarget(relation);
    }
    return relation;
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
    List<Relation> relations =
        catalog
            .streamListedRelations()
            .filter(relation -> relation.schema().equals(schema))
            .toList();
    relations.forEach(this::recordTarget);
    return relations;
  }

  /** A grant stores a name, which another table can have by the time of the commit. */
  private void recordTarget(Relation relation) {
    if (!(command instanceof AccountStatement.ChangePrivileges change && change.isGrant())) {
      return;
    }
    if (relation.table() instanceof Table table) {
      session.getTables().requireTableAtCommit(table);
    } else if (relation.view() instanceof View view && view.creation() != null) {
      RelationName name = new RelationName(view.schema(), view.name());
      session.getTables().addCommitCheck("grant " + name, () -> session.views.requireView(name));
    }
  }
}
