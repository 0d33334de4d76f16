package dev.shunter.pgcatalog;

import static dev.shunter.core.function.FunctionDefinitions.getArgument;
import static dev.shunter.pgcatalog.SystemFunctions.define;
import static dev.shunter.pgcatalog.SystemFunctions.defineConstants;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions with which clients interpret the rows of pg_catalog. */
final class CatalogFunctions {
  private CatalogFunctions() {}

  static void defineAll(FunctionDefinitions stable) {
    defineFeatureStubs(stable);
    defineDefinitionFunctions(stable);
    defineCommentFunctions(stable);
    AclItem.defineFunctions(stable);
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
        (session, arguments) -> isTypeVisible(session, getArgument(arguments, 0)));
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

  /** The answers for features that no relation has: sequences, triggers, storage. */
  private static void defineFeatureStubs(FunctionDefinitions stable) {
    defineConstants(
        stable,
        """
        shobj_description(oid, name) text; pg_get_serial_sequence(text, text) text;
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
    // A client that reads only the rows newer than its last transaction id must read all again.
    defineConstants(stable, "txid_current() int8; age(oid) int4", 0L);
    stable.defineTable(
        "pg_options_to_table(text[]) option_name text, option_value text",
        (arguments, _) -> splitOptions(getArgument(arguments, 0)));
    stable.defineTable(
        "pg_partition_ancestors(regclass) relid regclass", (_, _) -> Collections.emptyIterator());
    stable.defineTable(
        "pg_available_extensions() name name, default_version text, comment text",
        (_, _) -> Collections.emptyIterator());
    stable.define("pg_size_pretty(int8) text", CatalogFunctions::formatByteCount);
  }

  private static Iterator<@Nullable Object[]> splitOptions(List<@Nullable Object> options) {
    return options.stream()
        .filter(Objects::nonNull)
        .<@Nullable Object[]>map(
            option -> Arrays.copyOf(String.valueOf(option).split("=", 2), 2, Object[].class))
        .iterator();
  }

  /** As in PostgreSQL, the text ends with a semicolon, which pg_dump removes unseen. */
  private static @Nullable String formatDefinition(Relation relation) {
    return relation.findDefinition() instanceof String text
        ? text.strip().replaceFirst(";?\\z", ";")
        : null;
  }

  private static void defineDefinitionFunctions(FunctionDefinitions stable) {
    for (String suffix : List.of(") text", ", bool) text")) {
      defineForRelation(stable, "pg_get_viewdef(oid" + suffix, (_, view) -> formatDefinition(view));
      define(
          stable,
          "pg_get_viewdef(text" + suffix,
          (session, arguments) ->
              findRelation(
                      session, session.resolveName(TypeKind.REGCLASS, getArgument(arguments, 0)))
                  .map(CatalogFunctions::formatDefinition)
                  .orElse(null));
      define(
          stable,
          "pg_get_constraintdef(oid" + suffix,
          (session, arguments) -> formatConstraint(session, getArgument(arguments, 0)));
      define(stable, "pg_get_expr(text, oid" + suffix, (_, arguments) -> arguments[0]);
    }
    define(
        stable,
        "pg_get_indexdef(oid) text",
        (session, arguments) -> formatIndex(session, getArgument(arguments, 0), 0L));
    define(
        stable,
        "pg_get_indexdef(oid, int4, bool) text",
        (session, arguments) ->
            formatIndex(session, getArgument(arguments, 0), getArgument(arguments, 1)));
  }

  private static void defineCommentFunctions(FunctionDefinitions stable) {
    define(
        stable,
        "obj_description(oid) text",
        (session, arguments) -> findComment(session, getArgument(arguments, 0), 0L));
    define(
        stable,
        "obj_description(oid, name) text",
        (session, arguments) ->
            "pg_class".equals(arguments[1])
                ? findComment(session, getArgument(arguments, 0), 0L)
                : null);
    define(
        stable,
        "col_description(oid, int4) text",
        (session, arguments) ->
            findComment(session, getArgument(arguments, 0), getArgument(arguments, 1)));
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

  private static Optional<Relation> findRelation(SessionContext session, Long oid) {
    return Optional.ofNullable(session.getCatalog().findListedOwner(oid))
        .filter(relation -> session.getUser().canReadRelation(relation.schema(), relation.name()));
  }

  /** As {@link #findRelation}, but a grant on one column suffices, as it does for the listings. */
  private static Stream<Relation> findListedRelation(SessionContext session, Long oid) {
    return Stream.ofNullable(session.getCatalog().findOwningRelation(oid))
        .filter(relation -> session.getUser().canReadAnyColumn(relation.schema(), relation.name()));
  }

  private static @Nullable String findComment(SessionContext session, Long oid, Long columnNumber) {
    return findListedRelation(session, oid)
        .filter(relation -> relation.oid() == oid)
        .findFirst()
        .map(relation -> ColumnTables.getComments(session, relation).get(columnNumber.intValue()))
        .orElse(null);
  }

  private static @Nullable String formatConstraint(SessionContext session, Long oid) {
    return findListedRelation(session, oid)
        .flatMap(table -> ListedConstraint.listConstraints(session, table))
        .filter(listed -> listed.constraint().oid() == oid)
        .findFirst()
        .map(listed -> listed.formatDefinition(ObjectNames.createFor(session)))
        .orElse(null);
  }

  private static @Nullable String formatIndex(SessionContext session, Long oid, Long columnNumber) {
    return findListedRelation(session, oid)
        .flatMap(ListedConstraint::listKeys)
        .filter(key -> key.getIndexOid() == oid)
        .findFirst()
        .map(key -> formatIndexPart(key, columnNumber))
        .orElse(null);
  }

  private static String formatIndexPart(ListedConstraint key, long columnNumber) {
    if (columnNumber == 0) {
      return key.formatIndexDefinition();
    }
    return columnNumber < 0 || columnNumber > key.columnNames().size()
        ? ""
        : Quoting.quoteIdentifier(key.columnNames().get((int) columnNumber - 1));
  }

  private static boolean isTypeVisible(SessionContext session, Long oid) {
    CatalogSnapshot catalog = session.getCatalog();
    if (catalog.findListedOwner(oid) instanceof Relation relation && !relation.isSystemTable()) {
      return ObjectNames.createFor(session).isVisible(relation);
    }
    return !(TypeTables.findType(catalog, oid) instanceof Type type)
        || TypeTables.formatQualifier(catalog, session.getSearchPath(), type).isEmpty();
  }

  private static @Nullable String formatType(
      SessionContext session, @Nullable Long oid, @Nullable Long modifier) {
    if (oid == null) {
      return null;
    }
    if (modifier != null && TypeTables.findType(session.getCatalog(), oid) instanceof Type type) {
      return TypeTables.formatQualifier(session.getCatalog(), session.getSearchPath(), type)
          + new DeclaredType(type, modifier.intValue()).formatName();
    }
    return ObjectNames.createFor(session)
        .findName(TypeKind.REGTYPE, oid)
        .orElse(oid == 0 ? "-" : "???");
  }

  static String getRoleName(SessionContext session, Long oid) {
    if (oid == ServerTables.OWNER_OID) {
      return ServerTables.OWNER_NAME;
    }
    return Stream.concat(
            RoleTables.listVisibleNames(session).stream(),
            RelationTables.listRelations(session).map(Relation::findOwner).filter(Objects::nonNull))
        .filter(name -> RoleTables.getRoleOid(name) == oid)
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
