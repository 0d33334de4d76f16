package dev.shunter.tables;

import dev.shunter.access.GrantCheck;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The rights on saved tables that a transaction has used. Its commit checks them again, since a
 * statement can outlast a revocation, and not each one waits for the other planners' changes.
 */
final class UsedRights {
  /** {@code object} starts with its kind. */
  private record Right(String accountId, String object) {}

  private final TableSession session;
  private final Map<Right, Runnable> checks = new HashMap<>(0);

  UsedRights(TableSession session) {
    this.session = session;
  }

  /** Throws 42501 unless the current user may change {@code table}. */
  void requireOwnership(TableDefinition table) {
    String owner = table.owner();
    String name = table.name().toString();
    Consumer<User> check =
        user -> {
          if (!GrantCheck.hasOwnerRights(
              user, owner, session.getServices().accounts().getUsers())) {
            throw new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of table " + name);
          }
        };
    check.accept(session.getUser());
    if (!table.isTemporary()) {
      addCheck("table " + table.id(), check);
    }
  }

  /** Records that the current user has created a table in {@code schema}. */
  void addCreation(String schema) {
    addCheck(
        "schema " + schema,
        user -> {
          if (!user.canCreateIn(schema)) {
            throw new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + schema);
          }
        });
  }

  /** Records that the current user has given a relation to {@code owner}. */
  void addOwner(User owner) {
    addCheck(
        "owner " + owner.accountId(),
        user -> {
          UserDirectory users = session.getServices().accounts().getUsers();
          if (!users.assumeRole(user, owner.name()).accountId().equals(owner.accountId())) {
            throw new SqlException(
                SqlState.UNDEFINED_OBJECT, "role \"" + owner.name() + "\" was dropped");
          }
        });
  }

  /** Throws 42501 if a right was revoked since its use. */
  void requireRights() {
    checks.values().forEach(Runnable::run);
  }

  void clearRights() {
    checks.clear();
  }

  /** The commit runs the first {@code check} of each {@code object} and current user. */
  void addCheck(String object, Consumer<User> check) {
    checks.computeIfAbsent(
        new Right(session.getUser().accountId(), object),
        _ -> {
          Supplier<User> user = session.captureUser();
          return () -> check.accept(user.get());
        });
  }
}
