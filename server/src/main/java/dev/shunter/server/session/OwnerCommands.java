package dev.shunter.server.session;

import dev.shunter.access.GrantCheck;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.AccountStatement;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import dev.shunter.tables.DefinitionCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Runs OWNER TO, REASSIGN OWNED and the drops of DROP OWNED. A view runs with its owner's grants,
 * so only a user who may become the new owner can give it one.
 */
final class OwnerCommands {
  private final ClientSession session;
  private final UserDirectory users;
  private final ViewCommands views;

  OwnerCommands(ClientSession session) {
    this.session = session;
    users = session.readUsers();
    views = new ViewCommands(session, session.views);
  }

  void changeOwner(TableCommand.ChangeOwner command) {
    if (RelationCommands.findAltered(session, command.target()) instanceof Relation relation) {
      transferRelation(relation, requireNewOwner(command.newOwner()));
    }
  }

  void reassignOwned(TableCommand.ReassignOwned command) {
    User newOwner = requireNewOwner(command.newOwner());
    List<Relation> relations = new ArrayList<>();
    for (String name : command.oldOwners()) {
      String ownerId = requireOwner(name).accountId();
      if (!GrantCheck.hasOwnerRights(session.getUser(), ownerId, users)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied to reassign the objects of \"" + name + "\"");
      }
      relations.addAll(listOwnedRelations(ownerId));
    }
    relations.forEach(relation -> transferRelation(relation, newOwner));
  }

  /** The caller has checked that the user is an administrator. */
  void dropOwned(AccountStatement.DropOwned command) {
    // A role that this transaction has created owns nothing yet.
    List<Relation> relations =
        command.names().stream()
            .distinct()
            .flatMap(name -> Stream.ofNullable(users.findOwner(name)))
            .flatMap(owner -> listOwnedRelations(owner.accountId()).stream())
            .toList();
    views.dropRelations(relations, command.isCascading());
  }

  private List<Relation> listOwnedRelations(String ownerId) {
    return session.getCatalog().getOwnedViews(ownerId).stream()
        .filter(name -> !SessionViews.isTemporary(name))
        .map(name -> Objects.requireNonNull(session.findRelation(name.schema(), name.name())))
        .toList();
  }

  private void transferRelation(Relation relation, User newOwner) {
    Statement.ViewName name = new Statement.ViewName(relation.schema(), relation.name());
    if (relation.view() == null) {
      new DefinitionCommands(session).changeOwner(name, newOwner.accountId());
    } else {
      View view = Objects.requireNonNull(views.findOwnedView(name, false));
      View.Creation creation = Objects.requireNonNull(view.creation());
      views.putView(
          new RelationName(view.schema(), view.name()),
          view.withDefinition(view.definition(), creation.withOwner(newOwner.accountId())));
    }
    if (!session.getUser().isAdministrator() && !newOwner.canCreateIn(relation.schema())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for schema %s to the new owner \"%s\""
              .formatted(relation.schema(), newOwner.name()));
    }
    session.getTables().requireOwnerAtCommit(newOwner);
  }

  private User requireNewOwner(String name) {
    return users.assumeRole(session.getUser(), requireOwner(name).name());
  }

  /** An empty {@code name} stands for the current user. */
  private User requireOwner(String name) {
    User owner = name.isEmpty() ? session.getUser() : users.findOwner(name);
    if (owner == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
    }
    return owner;
  }
}
