package dev.shunter.sql;

import dev.shunter.sql.Statement.ViewName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes users, roles or grants. "Role" also means a user, as in PostgreSQL. */
public sealed interface AccountStatement {
  /** Returns the command tag. */
  String getTag();

  /**
   * The options of CREATE ROLE and ALTER ROLE; null where the statement does not give one.
   *
   * @param password empty for {@code PASSWORD NULL}
   * @param parentRoles those of {@code IN ROLE}
   * @param members those of {@code ROLE}
   */
  record RoleOptions(
      @Nullable Boolean canLogIn,
      @Nullable Boolean isSuperuser,
      @Nullable Integer connectionLimit,
      @Nullable String password,
      List<String> parentRoles,
      List<String> members) {
    @Override
    public String toString() {
      return "RoleOptions";
    }
  }

  /** CREATE ROLE, CREATE USER or CREATE GROUP. */
  record CreateRole(String name, boolean canLogIn, RoleOptions options)
      implements AccountStatement {
    @Override
    public String getTag() {
      return "CREATE ROLE";
    }
  }

  /** ALTER ROLE with options; {@code name} is null for CURRENT_USER. */
  record AlterRole(@Nullable String name, RoleOptions options) implements AccountStatement {
    @Override
    public String getTag() {
      return "ALTER ROLE";
    }
  }

  /** ALTER ROLE SET, or RESET if {@code value} is null; {@code setting} is null for ALL. */
  record SetRoleLimit(String name, @Nullable String setting, @Nullable String value)
      implements AccountStatement {
    @Override
    public String getTag() {
      return "ALTER ROLE";
    }
  }

  record DropRole(List<String> names, boolean isMissingAllowed) implements AccountStatement {
    @Override
    public String getTag() {
      return "DROP ROLE";
    }
  }

  /** DROP OWNED, which only revokes grants. */
  record DropOwned(List<String> names, boolean isCascading) implements AccountStatement {
    @Override
    public String getTag() {
      return "DROP OWNED";
    }
  }

  /** GRANT or REVOKE of {@code roles}. */
  record ChangeMembership(boolean isGrant, List<String> roles, List<String> grantees)
      implements AccountStatement {
    @Override
    public String getTag() {
      return isGrant ? "GRANT" : "REVOKE";
    }
  }

  /** GRANT or REVOKE of {@code privileges} on {@code objects}. */
  record ChangePrivileges(
      boolean isGrant,
      List<Privilege> privileges,
      ObjectKind kind,
      List<ViewName> objects,
      List<String> grantees)
      implements AccountStatement {
    @Override
    public String getTag() {
      return isGrant ? "GRANT" : "REVOKE";
    }
  }

  /**
   * A privilege such as {@code select} or {@code all}, on the whole object if it has no columns.
   */
  record Privilege(String name, List<String> columnNames) {}

  enum ObjectKind {
    TABLE,
    TABLES_IN_SCHEMA,
    SCHEMA,
    DATABASE,
    FUNCTION,
    ROLE
  }
}
