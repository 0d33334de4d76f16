package dev.shunter.pgcatalog;

import com.google.common.collect.Lists;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.command.RoleLimits;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalogs of users and roles. An administrator sees all, and any other user itself and its
 * roles. A user and a role with the same name are one row.
 */
final class RoleTables {
  /** PostgreSQL's own roles, for which tools ask. They have no members. */
  private static final Pattern PREDEFINED_ROLE =
      Pattern.compile(
          "pg_(checkpoint|create_subscription|database_owner|execute_server_program|maintain|monitor"
              + "|read_all_(data|settings|stats)|(read|write)_server_files|signal_backend"
              + "|stat_scan_tables|use_reserved_connections|write_all_data)");

  private RoleTables() {}

  static Stream<Row> listRoles(SessionContext session) {
    Map<String, Row> rows = new LinkedHashMap<>();
    for (User user : listVisibleUsers(session)) {
      int limit = user.connectionLimit();
      rows.put(
          user.name(),
          createRoleRow(getRoleOid(user.name()), user.name(), !user.isRole())
              .set("rolsuper", user.isAdministrator())
              .set("rolconnlimit", limit == Integer.MAX_VALUE || user.isRole() ? -1 : limit));
    }
    for (String name : listVisibleNames(session)) {
      rows.putIfAbsent(name, createRoleRow(getRoleOid(name), name, false));
      Objects.requireNonNull(rows.get(name)).set("rolconfig", findSettings(session, name));
    }
    return Stream.concat(
        Stream.of(createRoleRow(ServerTables.OWNER_OID, ServerTables.OWNER_NAME, false)),
        rows.values().stream());
  }

  static Stream<Row> listSettings(SessionContext session) {
    return listVisibleNames(session).stream()
        .flatMap(
            name ->
                Stream.ofNullable(findSettings(session, name))
                    .map(
                        settings ->
                            new Row().set("setrole", getRoleOid(name)).set("setconfig", settings)));
  }

  private static @Nullable List<String> findSettings(SessionContext session, String name) {
    List<String> settings =
        session.readUsers().getRoles().get(name) instanceof RoleEntry role
            ? RoleLimits.formatSettings(role)
            : List.of();
    return settings.isEmpty() ? null : settings;
  }

  static Stream<Row> listLoginRoles(SessionContext session) {
    return listVisibleUsers(session).stream()
        .filter(user -> !user.isRole())
        .map(
            user ->
                new Row()
                    .set("usesysid", getRoleOid(user.name()))
                    .set("usename", user.name())
                    .set("usesuper", user.isAdministrator()));
  }

  static Stream<Row> listMemberships(SessionContext session) {
    return listVisibleUsers(session).stream()
        .flatMap(
            user ->
                user.roles().stream()
                    .filter(role -> !role.equals(user.name()))
                    .sorted()
                    .map(role -> createMembershipRow(getRoleOid(role), getRoleOid(user.name()))));
  }

  /** Returns the names of the visible users and roles. */
  static Set<String> listVisibleNames(SessionContext session) {
    Set<String> names = new TreeSet<>(Lists.transform(listVisibleUsers(session), User::name));
    User self = session.getUser();
    names.addAll(self.isAdministrator() ? session.readUsers().getRoles().keySet() : self.roles());
    return names;
  }

  static long getRoleOid(String name) {
    return CatalogSnapshot.hashToOid("role " + name);
  }

  /** Returns the visible user or role {@code name}, or throws 42704. */
  static User getUser(SessionContext session, String name) {
    UserDirectory users = session.readUsers();
    User self = session.getUser();
    if (self.name().equals(name)) {
      return self;
    }
    if ((self.isAdministrator() || self.roles().contains(name))
        && users.isPasswordRequired()
        && users.findOwner(name) instanceof User owner
        && (self.isAdministrator() || owner.isRole())) {
      return owner.withOwnedViews(session.getCatalog());
    }
    throw createUnknownRoleError(name);
  }

  /** Tests a {@code role} that is given by its OID, or by its name, which must exist. */
  static boolean hasRole(SessionContext session, User user, Object role) {
    // An LDAP user can have the name of a role without being its member.
    Stream<String> ownName =
        Stream.of(user.name()).filter(name -> !session.readUsers().getRoles().containsKey(name));
    if (Stream.concat(ownName, user.roles().stream())
        .anyMatch(name -> role.equals(name) || role.equals(getRoleOid(name)))) {
      return true;
    }
    if (role instanceof String name && !isRoleName(session.readUsers(), name)) {
      throw createUnknownRoleError(name);
    }
    return user.isAdministrator();
  }

  private static boolean isRoleName(UserDirectory users, String name) {
    return users.getRoles().containsKey(name)
        || (users.isPasswordRequired() && users.findUser(name) != null)
        || name.equals(ServerTables.OWNER_NAME)
        || PREDEFINED_ROLE.matcher(name).matches();
  }

  private static List<User> listVisibleUsers(SessionContext session) {
    UserDirectory users = session.readUsers();
    User self = session.getUser();
    Stream<User> others =
        users.getUsers().stream()
            .filter(user -> self.isAdministrator() && !user.name().equals(self.name()))
            .sorted(Comparator.comparing(User::name));
    return Stream.concat(Stream.of(self), others).toList();
  }

  private static Row createRoleRow(long oid, String name, boolean canLogIn) {
    return new Row().set("oid", oid).set("rolname", name).set("rolcanlogin", canLogIn);
  }

  private static Row createMembershipRow(long roleOid, long memberOid) {
    return new Row()
        .set("oid", CatalogSnapshot.hashToOid("membership " + roleOid + " " + memberOid))
        .set("roleid", roleOid)
        .set("member", memberOid)
        .set("grantor", ServerTables.OWNER_OID)
        .set("admin_option", false)
        .set("inherit_option", true)
        .set("set_option", true);
  }

  private static SqlException createUnknownRoleError(String name) {
    return new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
  }
}
