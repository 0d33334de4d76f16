package dev.shunter.pgcatalog;

import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.access.User;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.text.Identifiers;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code has_*_privilege} functions. Only privileges to read and to create views can be held.
 */
final class PrivilegeFunctions {
  /** The part of a signature before its argument types. */
  private static final Pattern FUNCTION_NAME = Pattern.compile("(?:[^\"(]++|\"[^\"]*+\")++");

  /** Tests access to an object that is given by its name or OID; null if the OID is unknown. */
  @FunctionalInterface
  private interface AccessTest {
    @Nullable Boolean canAccess(SessionContext session, User user, Object object);
  }

  private PrivilegeFunctions() {}

  static void defineAll(FunctionDefinitions stable) {
    defineOverloads(
        stable,
        "has_table_privilege",
        "",
        "select",
        createRelationTest(
            (user, relation) -> user.canReadRelation(relation.schema(), relation.name())));
    AccessTest anyColumnTest =
        createRelationTest(
            (user, relation) -> user.canReadAnyColumn(relation.schema(), relation.name()));
    defineOverloads(stable, "has_any_column_privilege", "", "select", anyColumnTest);
    defineOverloads(stable, "has_column_privilege", "text, ", "select", anyColumnTest);
    defineOverloads(stable, "has_column_privilege", "int2, ", "select", anyColumnTest);
    defineOverloads(stable, "has_schema_privilege", "", "usage", PrivilegeFunctions::canUseSchema);
    defineOverloads(stable, "has_database_privilege", "", "connect", (_, _, _) -> true);
    defineOverloads(
        stable, "has_function_privilege", "", "execute", PrivilegeFunctions::canExecuteFunction);
    defineOverloads(stable, "pg_has_role", "", "usage|member|set", RoleTables::hasRole);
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
              User user =
                  RoleTables.getUser(
                      session, hasUser ? getArgument(arguments, 0) : session.getUser().name());
              Object object = getArgument(arguments, hasUser ? 1 : 0);
              Boolean canAccess = test.canAccess(session, user, object);
              if (!columnParameter.isEmpty() && Boolean.TRUE.equals(canAccess)) {
                canAccess =
                    canReadColumn(
                        session, user, object, getArgument(arguments, arguments.length - 2));
              }
              String privileges = getArgument(arguments, arguments.length - 1);
              if (names.equals("has_schema_privilege")
                  && containsAny(privileges, "create")
                  && findSchema(session, object)
                      .filter(
                          schema ->
                              user.canCreateIn(schema)
                                  && !session.getCatalog().isReadOnlySchema(schema))
                      .isPresent()) {
                return true;
              }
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

  private static AccessTest createRelationTest(BiPredicate<User, Relation> test) {
    return (session, user, object) ->
        findRelation(session, object) instanceof Relation relation
            ? test.test(user, relation)
            : null;
  }

  private static @Nullable Relation findRelation(SessionContext session, Object object) {
    return session.getCatalog().findListedOwner(resolveOid(session, TypeKind.REGCLASS, object));
  }

  /** Tests a {@code column} that is given by its name or its number. */
  private static boolean canReadColumn(
      SessionContext session, User user, Object object, Object column) {
    Relation relation = Objects.requireNonNull(findRelation(session, object));
    if (user.canReadRelation(relation.schema(), relation.name())) {
      return true;
    }
    Table table = session.getCatalog().findTable(relation.schema(), relation.name());
    if (table == null) {
      return false;
    }
    String name =
        column instanceof Long number && number >= 1 && number <= table.columns().size()
            ? table.columns().get(number.intValue() - 1).name()
            : column.toString();
    return user.canReadColumn(table.schema(), table.name(), name);
  }

  /** Only a native query needs a grant. It has no OID. */
  private static boolean canExecuteFunction(SessionContext session, User user, Object object) {
    Matcher name = FUNCTION_NAME.matcher(object.toString());
    List<String> names = name.lookingAt() ? Identifiers.parseList(name.group(), '.') : List.of();
    return names.size() != 2
        || !names.getLast().equals(NativeQuery.FUNCTION_NAME)
        || user.canRunNativeQuery(names.getFirst());
  }

  private static @Nullable Boolean canUseSchema(SessionContext session, User user, Object object) {
    return findSchema(session, object).map(user::canUseSchema).orElse(null);
  }

  /** Unlike a regnamespace, the schema's name is not parsed as an identifier. */
  private static Optional<String> findSchema(SessionContext session, Object object) {
    if (object instanceof String name && session.getCatalog().hasSchema(name)) {
      return Optional.of(name);
    }
    return ObjectNames.findKey(
        session.getCatalog().getSchemaOids(), resolveOid(session, TypeKind.REGNAMESPACE, object));
  }

  private static long resolveOid(SessionContext session, TypeKind kind, Object object) {
    return object instanceof String name ? session.resolveName(kind, name) : (Long) object;
  }
}
