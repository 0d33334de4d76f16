package dev.shunter.server.system;

import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.type.TypeKind;
import dev.shunter.server.catalog.Relation;
import dev.shunter.server.security.User;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code has_*_privilege} functions. Only privileges to read can be held. */
final class PrivilegeFunctions {
  /** Tests access to an object that is given by its name or OID; null if the OID is unknown. */
  @FunctionalInterface
  private interface AccessTest {
    @Nullable Boolean canAccess(SessionContext session, User user, Object object);
  }

  private PrivilegeFunctions() {}

  static void defineAll(FunctionDefinitions stable) {
    AccessTest relationTest = PrivilegeFunctions::canReadRelation;
    defineOverloads(
        stable, "has_table_privilege has_any_column_privilege", "", "select", relationTest);
    defineOverloads(stable, "has_column_privilege", "text, ", "select", relationTest);
    defineOverloads(stable, "has_column_privilege", "int2, ", "select", relationTest);
    defineOverloads(stable, "has_schema_privilege", "", "usage", PrivilegeFunctions::canUseSchema);
    defineOverloads(stable, "has_database_privilege", "", "connect", (_, _, _) -> true);
    defineOverloads(stable, "has_function_privilege", "", "execute", (_, _, _) -> true);
    defineOverloads(
        stable,
        "pg_has_role",
        "",
        "usage|member",
        (_, user, role) -> user.isAdministrator() || isRoleOf(user, role));
  }

  /** Defines the forms with and without a user, and with an object's name or OID. */
  private static void defineOverloads(
      FunctionDefinitions stable,
      String names,
      String columnParameter,
      String heldPrivileges,
      AccessTest test) {
    for (String userParameter : List.of("", "name, ")) {
      for (String objectParameter : List.of("text, ", "oid, ")) {
        SystemFunctions.define(
            stable,
            names + "(" + userParameter + objectParameter + columnParameter + "text) bool",
            (session, arguments) -> {
              boolean hasUser = !userParameter.isEmpty();
              User user = hasUser ? getUser(session, getArgument(arguments, 0)) : session.getUser();
              Boolean canAccess =
                  test.canAccess(session, user, getArgument(arguments, hasUser ? 1 : 0));
              String privileges = getArgument(arguments, arguments.length - 1);
              return canAccess == null
                  ? null
                  : canAccess && containsAny(privileges, heldPrivileges);
            });
      }
    }
  }

  private static boolean containsAny(String privileges, String pattern) {
    return Stream.of(privileges.toLowerCase(Locale.ROOT).split(","))
        .anyMatch(privilege -> privilege.strip().matches(pattern));
  }

  private static User getUser(SessionContext session, String name) {
    return ServerTables.listVisibleUsers(session).stream()
        .filter(user -> user.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
  }

  private static boolean isRoleOf(User user, Object role) {
    return Stream.concat(Stream.of(user.name()), user.roles().stream())
        .anyMatch(name -> role.equals(name) || role.equals(ServerTables.getRoleOid(name)));
  }

  private static @Nullable Boolean canReadRelation(
      SessionContext session, User user, Object object) {
    Relation relation =
        session.getCatalog().findOwningRelation(resolveOid(session, TypeKind.REGCLASS, object));
    return relation == null ? null : user.canReadRelation(relation.schema(), relation.name());
  }

  /** Unlike a regnamespace, the schema's name is not parsed as an identifier. */
  private static @Nullable Boolean canUseSchema(SessionContext session, User user, Object object) {
    if (object instanceof String name && session.getCatalog().hasSchema(name)) {
      return user.canUseSchema(name);
    }
    long oid = resolveOid(session, TypeKind.REGNAMESPACE, object);
    return ObjectNames.findKey(session.getCatalog().getSchemaOids(), oid)
        .map(user::canUseSchema)
        .orElse(null);
  }

  private static long resolveOid(SessionContext session, TypeKind kind, Object object) {
    return object instanceof String name ? session.resolveName(kind, name) : (Long) object;
  }
}
