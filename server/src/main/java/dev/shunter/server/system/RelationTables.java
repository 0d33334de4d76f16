package dev.shunter.server.system;

import dev.shunter.core.catalog.View;
import dev.shunter.server.catalog.Relation;
import dev.shunter.server.system.SystemTable.RowSource;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe relations. A user sees only those that it may read. */
final class RelationTables {
  private RelationTables() {}

  static Map<String, RowSource> getSources() {
    return Map.of(
        "pg_catalog.pg_namespace", RelationTables::listNamespaces,
        "pg_catalog.pg_class", RelationTables::listClasses,
        "pg_catalog.pg_tables", RelationTables::listTables,
        "pg_catalog.pg_stat_user_tables", RelationTables::listTableStatistics,
        "pg_catalog.pg_views", RelationTables::listViews);
  }

  static Stream<Relation> listRelations(SessionContext session) {
    return session.getCatalog().getRelations().stream()
        .filter(relation -> !relation.isPartition())
        .filter(relation -> session.getUser().canReadAnyColumn(relation.schema(), relation.name()));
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
        .map(schema -> new Row().set("oid", schema.getValue()).set("nspname", schema.getKey()));
  }

  /** psql looks for a table's foreign keys only if the table has triggers, which enforce them. */
  private static Set<Long> listOidsWithTriggers(SessionContext session) {
    return ListedConstraint.listAll(session)
        .flatMap(
            each ->
                each.referencedKey() instanceof ListedConstraint key
                    ? Stream.of(each, key)
                    : Stream.empty())
        .map(each -> each.table().oid())
        .collect(Collectors.toSet());
  }

  private static Stream<Row> listClasses(SessionContext session) {
    Set<Long> oidsWithTriggers = listOidsWithTriggers(session);
    Stream<Row> relations =
        listRelations(session)
            .map(
                relation ->
                    new Row()
                        .set("oid", relation.oid())
                        .set("relname", relation.name())
                        .set("relnamespace", relation.schemaOid())
                        .set("reltype", relation.isSystemTable() ? 0 : relation.oid())
                        .set("relkind", relation.view() == null ? "r" : "v")
                        .set("relreplident", relation.view() == null ? "d" : "n")
                        .set("relowner", getOwnerOid(relation))
                        .set(
                            "relpersistence",
                            relation.schema().equals(View.TEMPORARY_SCHEMA) ? "t" : "p")
                        .set("relhasindex", relation.streamKeys().findAny().isPresent())
                        .set("relhastriggers", oidsWithTriggers.contains(relation.oid()))
                        .set("relnatts", session.listColumns(relation).size()));
    Stream<Row> indexes =
        ListedConstraint.listKeys(session)
            .map(
                key ->
                    new Row()
                        .set("oid", key.getIndexOid())
                        .set("relname", key.getName())
                        .set("relnamespace", key.table().schemaOid())
                        .set("relkind", "i")
                        .set("relreplident", "n")
                        .set("relam", ServerTables.BTREE_OID)
                        .set("relnatts", key.columnNames().size()));
    return Stream.concat(relations, indexes);
  }

  private static Stream<Row> listTables(SessionContext session) {
    Set<Long> oidsWithTriggers = listOidsWithTriggers(session);
    return listRelations(session)
        .filter(relation -> relation.table() != null)
        .map(
            table ->
                describeByName(table, "tablename")
                    .set("hasindexes", table.streamKeys().findAny().isPresent())
                    .set("hastriggers", oidsWithTriggers.contains(table.oid())));
  }

  private static Stream<Row> listTableStatistics(SessionContext session) {
    return listRelations(session)
        .filter(relation -> relation.table() != null && !relation.isSystemTable())
        .map(table -> describeByName(table, "relname").set("relid", table.oid()));
  }

  private static Stream<Row> listViews(SessionContext session) {
    return listRelations(session)
        .filter(relation -> relation.view() != null)
        .map(
            view ->
                describeByName(view, "viewname")
                    .set(
                        "viewowner",
                        Objects.requireNonNullElse(view.findOwner(), ServerTables.OWNER_NAME))
                    .set("definition", view.findDefinition()));
  }

  static Row describeByName(Relation relation, String nameColumn) {
    return new Row().set("schemaname", relation.schema()).set(nameColumn, relation.name());
  }
}
