package dev.shunter.pgcatalog;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.View;
import dev.shunter.pgcatalog.SystemTable.RowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe relations. A user sees only those that it may read. */
final class RelationTables {
  private RelationTables() {}

  static Map<String, RowSource> getSources() {
    return Map.of(
        "pg_catalog.pg_namespace",
        RelationTables::listNamespaces,
        "pg_catalog.pg_class",
        new RelationRows(RelationTables::listClasses)
            .withPlaceholders()
            .withIndex(RelationRows.BY_OID, "oid")
            .withIndex(RelationRows.BY_OID.allowZero(), "reltype")
            .withIndex(RelationRows.BY_NAME, "relname"),
        "pg_catalog.pg_tables",
        new RelationRows(RelationTables::listTables)
            .withPlaceholders()
            .withIndex(RelationRows.BY_NAME, "tablename"),
        "pg_catalog.pg_stat_user_tables",
        new RelationRows(RelationTables::listTableStatistics)
            .withPlaceholders()
            .withIndex(RelationRows.BY_OID, "relid")
            .withIndex(RelationRows.BY_NAME, "relname"),
        "pg_catalog.pg_views",
        new RelationRows(RelationTables::listViews)
            .withPlaceholders()
            .withIndex(RelationRows.BY_NAME, "viewname"),
        "pg_catalog.pg_matviews",
        new RelationRows(RelationTables::listMaterializedViews).withPlaceholders(),
        "pg_catalog.pg_rewrite",
        new RelationRows(ViewRules::listRules)
            .withPlaceholders()
            .withIndex(RelationRows.BY_OID, "oid", "ev_class"),
        "pg_catalog.pg_depend",
        new RelationRows(ViewRules::listDependencies)
            .withPlaceholders()
            .withIndex(RelationRows.BY_OID, "objid"));
  }

  /** Includes {@linkplain Relation#isPlaceholder placeholders}. */
  static Stream<Relation> listRelations(SessionContext session) {
    return session
        .getCatalog()
        .streamListedRelations()
        .filter(relation -> isListed(session, relation));
  }

  static boolean isListed(SessionContext session, Relation relation) {
    return !relation.isPartition()
        && session.getUser().canReadAnyColumn(relation.schema(), relation.name());
  }

  static Stream<Map.Entry<String, Long>> listSchemas(SessionContext session) {
    return session.getCatalog().getSchemaOids().entrySet().stream()
        .filter(schema -> session.getUser().canUseSchema(schema.getKey()));
  }

  static long getOwnerOid(Relation relation) {
    return relation.findOwner() instanceof String owner
        ? RoleTables.getRoleOid(owner)
        : ServerTables.OWNER_OID;
  }

  private static Stream<Row> listNamespaces(SessionContext session) {
    return listSchemas(session)
        .map(
            schema ->
                Row.createLazy(
                        (column, defaultValue) ->
                            column.equals("nspacl")
                                ? PrivilegeTables.listSchemaAcl(session, schema.getKey())
                                : defaultValue)
                    .set("oid", schema.getValue())
                    .set("nspname", schema.getKey()));
  }

  /** psql looks for a table's foreign keys only if the table has triggers, which enforce them. */
  private static boolean hasTriggers(SessionContext session, Relation listed) {
    CatalogSnapshot catalog = session.getCatalog();
    Relation table = catalog.mayHaveForeignKey(listed) ? catalog.loadDefinition(listed) : null;
    if (table == null) {
      return false;
    }
    return ListedConstraint.listConstraints(session, table)
            .anyMatch(each -> each.referencedKey() != null)
        || session
            .getCatalog()
            .streamReferencingTables(table)
            .filter(referencing -> isListed(session, referencing))
            .flatMap(referencing -> ListedConstraint.listConstraints(session, referencing))
            .anyMatch(
                each ->
                    each.referencedKey() instanceof ListedConstraint key
                        && key.table().oid() == table.oid());
  }

  private static Stream<Row> listClasses(SessionContext session, Relation relation) {
    List<Row> rows = new ArrayList<>();
    rows.add(describeClass(session, relation));
    for (Relation.Constraint constraint : relation.constraints()) {
      if (constraint.isKey()) {
        rows.add(describeIndexClass(session, relation, constraint));
      }
    }
    return rows.stream();
  }

  private static Row describeClass(SessionContext session, Relation relation) {
    return Row.createLazy(
        (column, defaultValue) ->
            switch (column) {
              case "oid" -> relation.oid();
              case "relname" -> relation.name();
              case "relnamespace" -> relation.schemaOid();
              case "reltype" -> relation.isSystemTable() ? 0 : relation.oid();
              case "relkind" ->
                  relation.view() != null ? "v" : relation.isMaterializedView() ? "m" : "r";
              case "relispopulated" -> relation.isPopulated();
              case "relhasrules" -> relation.findQuery() != null;
              case "relreplident" -> relation.view() == null ? "d" : "n";
              case "relowner" -> getOwnerOid(relation);
              case "relpersistence" -> relation.schema().equals(View.TEMPORARY_SCHEMA) ? "t" : "p";
              case "relhasindex" -> relation.streamKeys().findAny().isPresent();
              case "relhastriggers" -> hasTriggers(session, relation);
              case "relacl" -> PrivilegeTables.listRelationAcl(session, relation);
              case "relnatts" -> session.listColumns(relation).size();
              default -> defaultValue;
            });
  }

  private static Row describeIndexClass(
      SessionContext session, Relation table, Relation.Constraint key) {
    return Row.createLazy(
        (column, defaultValue) ->
            switch (column) {
              case "oid" -> key.getIndexOid();
              case "relname" -> key.definition().name();
              case "relnamespace" -> table.schemaOid();
              case "relkind" -> "i";
              case "relreplident" -> "n";
              case "relam" -> ServerTables.BTREE_OID;
              case "relnatts" ->
                  Stream.ofNullable(session.getCatalog().loadDefinition(table))
                      .flatMap(loaded -> loaded.findKeyByIndex(key.getIndexOid()).stream())
                      .mapToInt(loaded -> loaded.definition().columnNames().size())
                      .sum();
              default -> defaultValue;
            });
  }

  private static Stream<Row> listTables(SessionContext session, Relation relation) {
    return relation.table() == null || relation.isMaterializedView()
        ? Stream.empty()
        : Stream.of(
            Row.createLazy(
                    (column, defaultValue) ->
                        column.equals("hastriggers")
                            ? hasTriggers(session, relation)
                            : defaultValue)
                .setAll(describeByName(relation, "tablename"))
                .set("tableowner", getOwnerName(relation))
                .set("hasindexes", relation.streamKeys().findAny().isPresent()));
  }

  private static Stream<Row> listTableStatistics(SessionContext session, Relation relation) {
    return relation.table() == null || relation.isSystemTable()
        ? Stream.empty()
        : Stream.of(describeByName(relation, "relname").set("relid", relation.oid()));
  }

  private static Stream<Row> listViews(SessionContext session, Relation relation) {
    return relation.view() == null
        ? Stream.empty()
        : Stream.of(
            describeByName(relation, "viewname")
                .set("viewowner", getOwnerName(relation))
                .set("definition", relation.findDefinition()));
  }

  private static Stream<Row> listMaterializedViews(SessionContext session, Relation relation) {
    return !relation.isMaterializedView()
        ? Stream.empty()
        : Stream.of(
            describeByName(relation, "matviewname")
                .set("matviewowner", getOwnerName(relation))
                .set("hasindexes", relation.streamKeys().findAny().isPresent())
                .set("ispopulated", relation.isPopulated())
                .set("definition", relation.findDefinition()));
  }

  private static String getOwnerName(Relation relation) {
    return Objects.requireNonNullElse(relation.findOwner(), ServerTables.OWNER_NAME);
  }

  static Row describeByName(Relation relation, String nameColumn) {
    return new Row().set("schemaname", relation.schema()).set(nameColumn, relation.name());
  }
}
