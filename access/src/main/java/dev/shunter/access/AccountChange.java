package dev.shunter.access;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ScramVerifier;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One change of a user or a role, independent of the syntax that requested it and of where the
 * accounts are stored. An invalid change throws a {@link SqlException} with PostgreSQL's SQLSTATE.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface AccountChange extends AccountEdit {
  /**
   * A change of a user's attributes, in which null keeps a value.
   *
   * @param connectionLimit negative for no limit
   */
  record UserEdit(
      @Nullable Boolean isAdministrator,
      ListEdit roles,
      ListEdit grants,
      @Nullable Integer connectionLimit) {
    private UserEntry applyTo(UserEntry user, Map<String, RoleEntry> existingRoles) {
      roles.additions().forEach(role -> requireEntry(existingRoles, "role", role));
      Integer limit = connectionLimit != null ? connectionLimit : user.connectionLimit();
      return new UserEntry(
          user.password(),
          Objects.requireNonNullElse(isAdministrator, user.administrator()),
          roles.applyTo(user.roles()),
          grants.applyToGrants(user.grants()),
          limit == null || limit < 0 ? null : limit);
    }
  }

  /** Creates an account, which has nothing of an earlier one with its name. */
  record AddUser(String name, ScramVerifier password, UserEdit edit) implements AccountChange {
    @Override
    public void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
      if (!name.matches("[^\\p{Cntrl}:]{1,63}")) {
        throw new SqlException(
            SqlState.INVALID_NAME,
            "a user name must have 1 to 63 characters, without colons or control characters");
      }
      requireUnusedName(users, "user", name);
      requireUnusedName(roles, "role", name);
      UserEntry user = new UserEntry(password, false, List.of(), List.of(), null);
      users.put(name, edit.applyTo(user, roles));
    }
  }

  record AlterUser(String name, UserEdit edit) implements AccountChange {
    @Override
    public void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
      users.put(name, edit.applyTo(requireEntry(users, "user", name), roles));
    }
  }

  record SetPassword(String name, ScramVerifier password) implements AccountChange {
    @Override
    public void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
      UserEntry user = requireEntry(users, "user", name);
      users.put(
          name,
          new UserEntry(
              password, user.administrator(), user.roles(), user.grants(), user.connectionLimit()));
    }
  }

  record RemoveUser(String name) implements AccountChange {
    @Override
    public void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
      users.remove(name, requireEntry(users, "user", name));
      Impersonation.removeGrants(name, users, roles);
    }
  }

  /** Creates or changes a role. Null keeps a limit. */
  record SetRole(
      String name,
      ListEdit grants,
      @Nullable Duration statementTimeout,
      @Nullable Integer concurrentQueries,
      @Nullable Integer queueShare,
      @Nullable Integer teamQueries)
      implements AccountChange {
    @Override
    public void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
      for (Integer queryCount : Arrays.asList(concurrentQueries, teamQueries)) {
        if (queryCount != null && queryCount < 0) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "the limit of concurrent queries must not be negative, but is " + queryCount);
        }
      }
      if (queueShare != null && (queueShare < 1 || queueShare > QueryLimits.MAXIMUM_QUEUE_SHARE)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "the queue share must be between 1 and %d, but is %d"
                .formatted(QueryLimits.MAXIMUM_QUEUE_SHARE, queueShare));
      }
      if (!roles.containsKey(name)) {
        requireUnusedName(users, "user", name);
      }
      RoleEntry role =
          roles.getOrDefault(name, new RoleEntry(List.of(), null, null, null, null, null));
      roles.put(
          name,
          new RoleEntry(
              grants.applyToGrants(role.grants()),
              statementTimeout == null ? role.statementTimeout() : statementTimeout,
              concurrentQueries == null ? role.concurrentQueries() : concurrentQueries,
              queueShare == null ? role.queueShare() : queueShare,
              teamQueries == null ? role.teamQueries() : teamQueries,
              role.waitOnOverload()));
    }
  }

  record RemoveRole(String name) implements AccountChange {
    @Override
    public void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
      users.forEach(
          (userName, user) -> {
            if (user.roles().contains(name)) {
              throw new SqlException(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "user \"%s\" needs the role \"%s\", which would not exist"
                      .formatted(userName, name));
            }
          });
      roles.remove(name, requireEntry(roles, "role", name));
      Impersonation.removeGrants(name, users, roles);
    }
  }

  private static void requireUnusedName(Map<String, ?> entries, String kind, String name) {
    if (entries.containsKey(name)) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, kind + " \"" + name + "\" already exists");
    }
  }

  private static <T> T requireEntry(Map<String, T> entries, String kind, String name) {
    T entry = entries.get(name);
    if (entry == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, kind + " \"" + name + "\" does not exist");
    }
    return entry;
  }
}
