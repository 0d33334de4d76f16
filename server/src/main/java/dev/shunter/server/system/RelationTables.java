package dev.shunter.server.system;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Types;
import dev.shunter.core.type.ZeroBasedList;
import dev.shunter.server.catalog.Relation;
import dev.shunter.server.system.SystemTable.RowSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe relations. A user sees only those that it may read. */
final class RelationTables {
  private RelationTables() {}

  static Map<String, RowSource> getSources() {
    return Map.of(
        "pg_catalog.pg_namespace", RelationTables::listNamespaces,
        "pg_catalog.pg_class", RelationTables::listClasses,
        "pg_catalog.pg_attribute", RelationTables::listAttributes,
        "pg_catalog.pg_index",
            session -> listKeyedTables(session).map(RelationTables::describeIndex),
        "pg_catalog.pg_constraint",
            session -> listKeyedTables(session).map(RelationTables::describeConstraint),
        "pg_catalog.pg_indexes",
            session -> listKeyedTables(session).map(RelationTables::describeIndexByName),
        "pg_catalog.pg_tables", RelationTables::listTables,
        "pg_catalog.pg_stat_user_tables", RelationTables::listTableStatistics,
        "pg_catalog.pg_views", RelationTables::listViews);
  }

  static Stream<Relation> listRelations(SessionContext session) {
    return session.getCatalog().getRelations().stream()
        .filter(
            relation ->
                !(relation.table() instanceof Table table
                    && table.handle() instanceof Table.InheritanceMember member
                    && member.isPartition()))
        .filter(relation -> session.getUser().canReadAnyColumn(relation.schema(), relation.name()));
  }

  static Stream<Relation> listKeyedTables(SessionContext session) {
    return listRelations(session).filter(Relation::hasPrimaryKey);
  }

  static Stream<Map.Entry<String, Long>> listSchemas(SessionContext session) {
    return session.getCatalog().getSchemaOids().entrySet().stream()
        .filter(schema -> session.getUser().canUseSchema(schema.getKey()));
  }

  static List<TableColumn> getKeyColumns(Relation relation) {
    Table table = Objects.requireNonNull(relation.table());
    return table.primaryKey().stream().map(table.columns()::get).toList();
  }

  static String formatKeyColumns(Relation relation) {
    return getKeyColumns(relation).stream()
        .map(column -> Quoting.quoteIdentifier(column.name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  static String formatIndexDefinition(Relation relation) {
    return "CREATE UNIQUE INDEX %s ON %s.%s USING btree %s"
        .formatted(
            Quoting.quoteIdentifier(relation.getKeyName()),
            Quoting.quoteIdentifier(relation.schema()),
            Quoting.quoteIdentifier(relation.name()),
            formatKeyColumns(relation));
  }

  private static Stream<Row> listNamespaces(SessionContext session) {
    return listSchemas(session)
        .map(schema -> new Row().set("oid", schema.getValue()).set("nspname", schema.getKey()));
  }

  private static Stream<Row> listClasses(SessionContext session) {
    Stream<Row> relations =
        listRelations(session)
            .map(
                relation ->
                    new Row()
                        .set("oid", relation.oid())
                        .set("relname", relation.name())
                        .set("relnamespace", relation.schemaOid())
                        .set("relkind", relation.view() == null ? "r" : "v")
                        .set(
                            "relowner",
                            relation.findOwner() instanceof String owner
                                ? ServerTables.getRoleOid(owner)
                                : ServerTables.OWNER_OID)
                        .set(
                            "relpersistence",
                            relation.schema().equals(View.TEMPORARY_SCHEMA) ? "t" : "p")
                        .set("relhasindex", relation.hasPrimaryKey())
                        .set("relnatts", session.listColumns(relation).size()));
    Stream<Row> indexes =
        listKeyedTables(session)
            .map(
                relation ->
                    new Row()
                        .set("oid", relation.getKeyIndexOid())
                        .set("relname", relation.getKeyName())
                        .set("relnamespace", relation.schemaOid())
                        .set("relkind", "i")
                        .set("relam", ServerTables.BTREE_OID)
                        .set("relnatts", relation.getPrimaryKey().size()));
    return Stream.concat(relations, indexes);
  }

  private static Stream<Row> listAttributes(SessionContext session) {
    return Stream.concat(
        listRelations(session)
            .flatMap(
                relation ->
                    describeColumns(session, relation.oid(), session.listColumns(relation))),
        listKeyedTables(session)
            .flatMap(
                table -> describeColumns(session, table.getKeyIndexOid(), getKeyColumns(table))));
  }

  private static Stream<Row> describeColumns(
      SessionContext session, long relationOid, List<TableColumn> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> {
              TableColumn column = columns.get(index);
              return new Row()
                  .set("attrelid", relationOid)
                  .set("attname", column.name())
                  .set("attnum", index + 1)
                  .set("atttypid", TypeTables.getTypeOid(session.getCatalog(), column.type()))
                  .set("attlen", Types.getLength(column.type()))
                  .set("atttypmod", Types.getTypeModifier(column.type()))
                  .set("attcollation", TypeTables.getCollationOid(column.type()))
                  .set("attnotnull", !column.isNullable());
            });
  }

  private static Row describeIndex(Relation relation) {
    List<?> zeros = new ZeroBasedList(Collections.nCopies(relation.getPrimaryKey().size(), 0L));
    return new Row()
        .set("indexrelid", relation.getKeyIndexOid())
        .set("indrelid", relation.oid())
        .set("indnatts", zeros.size())
        .set("indnkeyatts", zeros.size())
        .set("indkey", new ZeroBasedList(getKeyColumnNumbers(relation)))
        .set("indcollation", zeros)
        .set("indclass", zeros)
        .set("indoption", zeros);
  }

  private static Row describeConstraint(Relation relation) {
    return new Row()
        .set("oid", relation.getKeyConstraintOid())
        .set("conname", relation.getKeyName())
        .set("connamespace", relation.schemaOid())
        .set("conrelid", relation.oid())
        .set("conindid", relation.getKeyIndexOid())
        .set("conkey", getKeyColumnNumbers(relation));
  }

  private static List<Long> getKeyColumnNumbers(Relation relation) {
    return relation.getPrimaryKey().stream().map(index -> index + 1L).toList();
  }

  private static Row describeIndexByName(Relation relation) {
    return describeByName(relation, "tablename")
        .set("indexname", relation.getKeyName())
        .set("indexdef", formatIndexDefinition(relation));
  }

  private static Stream<Row> listTables(SessionContext session) {
    return listRelations(session)
        .filter(relation -> relation.table() != null)
        .map(table -> describeByName(table, "tablename").set("hasindexes", table.hasPrimaryKey()));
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

  private static Row describeByName(Relation relation, String nameColumn) {
    return new Row().set("schemaname", relation.schema()).set(nameColumn, relation.name());
  }
}
