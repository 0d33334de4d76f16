package dev.shunter.access.command;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import dev.shunter.access.AccountChange;
import dev.shunter.access.AccountChange.UserEdit;
import dev.shunter.access.Impersonation;
import dev.shunter.access.ListEdit;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.sql.AccountStatement;
import dev.shunter.sql.AccountStatement.RoleOptions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies CREATE, ALTER and DROP ROLE, and changes of membership, to the maps of an edit. */
record RoleStatements(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
  static final String PUBLIC = "public";

  /** The verifier is null unless the statement sets a password. */
  void createRole(AccountStatement.CreateRole create, @Nullable ScramVerifier verifier) {
    String name = create.name();
    if (name.matches(PUBLIC + "|none|shunter|pg_.*")) {
      throw new SqlException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
    }
    if (exists(name)) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
    RoleOptions options = create.options();
    if (create.canLogIn()) {
      ScramVerifier password = verifier == null ? Passwords.createUnusable() : verifier;
      applyChange(new AccountChange.AddUser(name, password, createEdit(options)));
    } else {
      requireNoUserOptions(name, options);
      applyChange(new AccountChange.SetRole(name, ListEdit.NONE, null, null, null, null));
    }
    options.parentRoles().forEach(role -> changeMembership(true, role, name));
    options.members().forEach(member -> changeMembership(true, name, member));
  }

  void alterRole(String name, RoleOptions options, @Nullable ScramVerifier verifier) {
    requireRole(name);
    boolean isUser = users.containsKey(name);
    if (options.canLogIn() instanceof Boolean canLogIn && canLogIn != isUser) {
      throw SqlException.createUnsupported("a change between LOGIN and NOLOGIN")
          .withHint("PASSWORD NULL prevents a user's sign-ins.");
    }
    if (!options.parentRoles().isEmpty() || !options.members().isEmpty()) {
      throw SqlException.createUnsupported("a membership in ALTER ROLE").withHint("Use GRANT.");
    }
    if (!isUser) {
      requireNoUserOptions(name, options);
      return;
    }
    applyChange(new AccountChange.AlterUser(name, createEdit(options)));
    if (verifier != null) {
      applyChange(new AccountChange.SetPassword(name, verifier));
    }
  }

  void setLimit(AccountStatement.SetRoleLimit set) {
    requireRole(set.name());
    if (!(roles.get(set.name()) instanceof RoleEntry role)) {
      throw SqlException.createUnsupported("a parameter of a user")
          .withHint("Set the limit on a role, and grant that role to the user.");
    }
    roles.put(set.name(), RoleLimits.applySetting(role, set.setting(), set.value()));
  }

  void dropRole(String name, boolean isMissingAllowed) {
    if (users.containsKey(name)) {
      applyChange(new AccountChange.RemoveUser(name));
    } else if (!isMissingAllowed || exists(name)) {
      requireRole(name);
      List.copyOf(users.keySet()).forEach(user -> changeMembership(false, name, user));
      applyChange(new AccountChange.RemoveRole(name));
    }
  }

  /** Membership in a user allows SET ROLE to that user, and passes on no grant. */
  void changeMembership(boolean isGrant, String role, String member) {
    requireRole(role);
    requireRole(member);
    if (!roles.containsKey(role)) {
      changeImpersonation(isGrant, role, member);
    } else if (!(users.get(member) instanceof UserEntry user)) {
      throw SqlException.createUnsupported("a role as a member of a role")
          .withHint("Grant both roles to the users.");
    } else if (isGrant != user.roles().contains(role)) {
      ListEdit edit =
          isGrant ? new ListEdit(List.of(role), List.of()) : new ListEdit(List.of(), List.of(role));
      applyChange(
          new AccountChange.AlterUser(member, new UserEdit(null, edit, ListEdit.NONE, null)));
    }
  }

  void changeImpersonation(boolean isGrant, String target, String grantee) {
    String grant = Impersonation.formatGrant(target);
    if (!Impersonation.isGrant(grant)) {
      throw SqlException.createUnsupported("an impersonation of \"" + target + "\"");
    }
    editGrants(
        grantee,
        grants ->
            isGrant ? Sets.union(grants, Set.of(grant)) : Sets.difference(grants, Set.of(grant)));
  }

  List<String> listGrants(String grantee) {
    requireRole(grantee);
    return users.get(grantee) instanceof UserEntry user
        ? user.grants()
        : Objects.requireNonNull(roles.get(grantee)).grants();
  }

  void editGrants(String grantee, UnaryOperator<Set<String>> editor) {
    List<String> grants = List.copyOf(editor.apply(new LinkedHashSet<>(listGrants(grantee))));
    if (users.computeIfPresent(grantee, (_, user) -> user.withGrants(grants)) == null) {
      roles.computeIfPresent(grantee, (_, role) -> role.withGrants(grants));
    }
  }

  void requireRole(String name) {
    if (!exists(name)) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
    }
  }

  private boolean exists(String name) {
    return users.containsKey(name) || roles.containsKey(name);
  }

  private void applyChange(AccountChange change) {
    change.applyTo(users, roles);
  }

  private static UserEdit createEdit(RoleOptions options) {
    return new UserEdit(
        options.isSuperuser(), ListEdit.NONE, ListEdit.NONE, options.connectionLimit());
  }

  private static void requireNoUserOptions(String name, RoleOptions options) {
    if (Boolean.TRUE.equals(options.isSuperuser())
        || Objects.requireNonNullElse(options.connectionLimit(), -1) >= 0
        || !Strings.isNullOrEmpty(options.password())) {
      throw SqlException.createUnsupported(
          "SUPERUSER, CONNECTION LIMIT or PASSWORD for the role \"" + name + "\" without LOGIN");
    }
  }
}
