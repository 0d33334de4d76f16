package dev.shunter.server.system;

import static dev.shunter.core.function.FunctionDefinitions.getArgument;
import static dev.shunter.server.system.SystemFunctions.define;
import static dev.shunter.server.system.SystemFunctions.defineConstants;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.server.catalog.Relation;
import dev.shunter.server.security.User;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions with which clients interpret the rows of pg_catalog. */
final class CatalogFunctions {
  private CatalogFunctions() {}

  static void defineAll(FunctionDefinitions stable) {
    defineFeatureStubs(stable);
    defineDefinitionFunctions(stable);
    define(
        stable.withNullArguments(),
        "format_type(oid, int4) text",
        (session, arguments) -> formatType(session, (Long) arguments[0], (Long) arguments[1]));
    define(
        stable,
        "pg_get_userbyid(oid) name",
        (session, arguments) -> getRoleName(session, getArgument(arguments, 0)));
    define(
        stable,
        "pg_type_is_visible(oid) bool",
        (session, arguments) ->
            !(TypeTables.findType(session.getCatalog(), getArgument(arguments, 0), -1)
                    instanceof Type type)
                || TypeTables.formatQualifier(session.getCatalog(), session.getSearchPath(), type)
                    .isEmpty());
    defineForRelation(
        stable,
        "pg_table_is_visible(oid) bool",
        (session, relation) -> ObjectNames.createFor(session).isVisible(relation));
    for (TypeKind kind :
        List.of(TypeKind.REGCLASS, TypeKind.REGTYPE, TypeKind.REGPROC, TypeKind.REGNAMESPACE)) {
      define(
          stable,
          "to_" + kind.getCatalogName() + "(text) " + kind.getCatalogName(),
          (session, arguments) ->
              ObjectNames.createFor(session).findOid(kind, getArgument(arguments, 0)));
    }
    stable.defineTable(
        "_pg_expandarray(anyarray) x anyelement, n int4",
        (arguments, _) -> {
          List<@Nullable Object> elements = getArgument(arguments, 0);
          return IntStream.range(0, elements.size())
              .mapToObj(index -> new @Nullable Object[] {elements.get(index), index + 1L})
              .iterator();
        });
  }

  /** The answers for features that no relation has: comments, defaults, triggers, storage. */
  private static void defineFeatureStubs(FunctionDefinitions stable) {
    defineConstants(
        stable,
        """
        obj_description(oid) text; obj_description shobj_description(oid, name) text;
        col_description(oid, int4) text; pg_get_expr(text, oid) text;
        pg_get_expr(text, oid, bool) text; pg_get_serial_sequence(text, text) text;
        pg_get_partkeydef pg_get_statisticsobjdef pg_get_statisticsobjdef_columns pg_get_triggerdef
          pg_get_ruledef pg_get_functiondef pg_get_function_result pg_get_function_arguments
          pg_get_function_identity_arguments pg_tablespace_location(oid) text;
        pg_get_triggerdef pg_get_ruledef(oid, bool) text;
        pg_relation_size pg_total_relation_size pg_table_size pg_indexes_size(regclass) int8;
        pg_database_size(name) int8; pg_stat_get_numscans pg_stat_get_live_tuples(oid) int8""",
        null);
    defineConstants(
        stable,
        "pg_function_is_visible pg_collation_is_visible pg_operator_is_visible(oid) bool",
        true);
    defineConstants(stable, "pg_relation_is_publishable(regclass) bool", false);
    stable.defineTable(
        "pg_partition_ancestors(regclass) relid regclass", (_, _) -> Collections.emptyIterator());
    stable.defineTable(
        "pg_available_extensions() name name, default_version text, comment text",
        (_, _) -> Collections.emptyIterator());
    stable.define("pg_size_pretty(int8) text", CatalogFunctions::formatByteCount);
  }

  private static void defineDefinitionFunctions(FunctionDefinitions stable) {
    for (String suffix : List.of(") text", ", bool) text")) {
      defineForRelation(stable, "pg_get_viewdef(oid" + suffix, (_, view) -> view.findDefinition());
      define(
          stable,
          "pg_get_viewdef(text" + suffix,
          (session, arguments) ->
              findRelation(
                      session, session.resolveName(TypeKind.REGCLASS, getArgument(arguments, 0)))
                  .map(Relation::findDefinition)
                  .orElse(null));
      defineForKey(
          stable,
          "pg_get_constraintdef(oid" + suffix,
          table -> "PRIMARY KEY " + RelationTables.formatKeyColumns(table));
    }
    defineForKey(stable, "pg_get_indexdef(oid) text", RelationTables::formatIndexDefinition);
    define(
        stable,
        "pg_get_indexdef(oid, int4, bool) text",
        (session, arguments) ->
            findRelation(session, getArgument(arguments, 0))
                .filter(Relation::hasPrimaryKey)
                .map(table -> formatIndexPart(table, getArgument(arguments, 1)))
                .orElse(null));
  }

  @FunctionalInterface
  private interface RelationBody {
    @Nullable Object apply(SessionContext session, Relation relation);
  }

  /** Defines a function of an OID, which is NULL unless the user may read the relation. */
  private static void defineForRelation(
      FunctionDefinitions stable, String signature, RelationBody body) {
    define(
        stable,
        signature,
        (session, arguments) ->
            findRelation(session, getArgument(arguments, 0))
                .map(relation -> body.apply(session, relation))
                .orElse(null));
  }

  private static void defineForKey(
      FunctionDefinitions stable, String signature, Function<Relation, String> body) {
    defineForRelation(
        stable, signature, (_, table) -> table.hasPrimaryKey() ? body.apply(table) : null);
  }

  private static Optional<Relation> findRelation(SessionContext session, Long oid) {
    return Optional.ofNullable(session.getCatalog().findOwningRelation(oid))
        .filter(relation -> session.getUser().canReadRelation(relation.schema(), relation.name()));
  }

  private static String formatIndexPart(Relation table, Long columnNumber) {
    if (columnNumber == 0) {
      return RelationTables.formatIndexDefinition(table);
    }
    List<TableColumn> columns = RelationTables.getKeyColumns(table);
    return columnNumber < 0 || columnNumber > columns.size()
        ? ""
        : Quoting.quoteIdentifier(columns.get(columnNumber.intValue() - 1).name());
  }

  private static @Nullable String formatType(
      SessionContext session, @Nullable Long oid, @Nullable Long modifier) {
    if (oid == null) {
      return null;
    }
    Type type =
        TypeTables.findType(session.getCatalog(), oid, modifier == null ? -1 : modifier.intValue());
    if (type != null && modifier == null) {
      return formatTypeName(session, type).replaceFirst("^bpchar\\b", "character");
    }
    if (type == null && session.getCatalog().findOwningRelation(oid) != null) {
      return session.formatName(TypeKind.REGTYPE, oid);
    }
    return type != null ? formatTypeName(session, type) : oid == 0 ? "-" : "???";
  }

  private static String formatTypeName(SessionContext session, Type type) {
    return TypeTables.formatQualifier(session.getCatalog(), session.getSearchPath(), type)
        + Types.formatName(type);
  }

  private static String getRoleName(SessionContext session, Long oid) {
    if (oid == ServerTables.OWNER_OID) {
      return ServerTables.OWNER_NAME;
    }
    return Stream.concat(
            ServerTables.listVisibleUsers(session).stream().map(User::name),
            RelationTables.listRelations(session).map(Relation::findOwner).filter(Objects::nonNull))
        .filter(name -> ServerTables.getRoleOid(name) == oid)
        .findFirst()
        .orElse("unknown (OID=" + oid + ")");
  }

  /** Uses the smallest unit in which the rounded size is below 10,240, as PostgreSQL does. */
  private static String formatByteCount(Long byteCount) {
    if (Math.abs((double) byteCount) < 10 * 1024) {
      return byteCount + " bytes";
    }
    List<String> units = List.of("kB", "MB", "GB", "TB", "PB");
    long halfUnitCount = byteCount / 512;
    int unit = 0;
    for (; unit < units.size() - 1 && Math.abs(halfUnitCount) >= 20 * 1024 - 1; unit++) {
      halfUnitCount /= 1024;
    }
    return (halfUnitCount + Long.signum(halfUnitCount)) / 2 + " " + units.get(unit);
  }
}
