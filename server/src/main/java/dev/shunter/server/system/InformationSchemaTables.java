package dev.shunter.server.system;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.server.catalog.Relation;
import dev.shunter.server.system.SystemTable.RowSource;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of information_schema that have rows. */
final class InformationSchemaTables {
  private static final Map<TypeKind, Integer> BINARY_PRECISIONS =
      Map.of(
          TypeKind.SMALLINT, 16,
          TypeKind.INTEGER, 32,
          TypeKind.BIGINT, 64,
          TypeKind.REAL, 24,
          TypeKind.DOUBLE, 53);
  private static final int DEFAULT_DATETIME_PRECISION = 6;

  private InformationSchemaTables() {}

  static Map<String, RowSource> getSources() {
    return Map.of(
        "information_schema.schemata", InformationSchemaTables::listSchemata,
        "information_schema.tables", InformationSchemaTables::listTables,
        "information_schema.views", InformationSchemaTables::listViews,
        "information_schema.columns", InformationSchemaTables::listColumns,
        "information_schema.table_constraints", InformationSchemaTables::listConstraints,
        "information_schema.key_column_usage", InformationSchemaTables::listKeyColumns,
        "information_schema.constraint_column_usage", InformationSchemaTables::listKeyColumns,
        "information_schema.table_privileges", InformationSchemaTables::listPrivileges,
        "information_schema.role_table_grants", InformationSchemaTables::listPrivileges,
        "information_schema.character_sets", _ -> Stream.of(new Row()));
  }

  private static Stream<Row> listSchemata(SessionContext session) {
    return RelationTables.listSchemas(session)
        .map(
            schema ->
                new Row()
                    .set("catalog_name", session.getDatabaseName())
                    .set("schema_name", schema.getKey()));
  }

  private static Stream<Row> listTables(SessionContext session) {
    return RelationTables.listRelations(session)
        .map(
            relation ->
                describeRelation(session, relation)
                    .set("table_type", relation.view() == null ? "BASE TABLE" : "VIEW"));
  }

  private static Stream<Row> listViews(SessionContext session) {
    return RelationTables.listRelations(session)
        .filter(relation -> relation.view() != null)
        .map(view -> describeRelation(session, view).set("view_definition", view.findDefinition()));
  }

  private static Stream<Row> listPrivileges(SessionContext session) {
    return RelationTables.listRelations(session)
        .map(table -> describeRelation(session, table).set("grantee", session.getUser().name()));
  }

  private static Stream<Row> listColumns(SessionContext session) {
    return RelationTables.listRelations(session)
        .flatMap(
            relation ->
                describeColumns(
                    session,
                    relation,
                    session.listColumns(relation),
                    (row, column) -> {
                      row.set("is_nullable", column.isNullable() ? "YES" : "NO")
                          .set("udt_catalog", session.getDatabaseName());
                      describeType(row, column.type());
                    }));
  }

  private static Stream<Row> listConstraints(SessionContext session) {
    return RelationTables.listKeyedTables(session)
        .map(table -> describeKey(describeRelation(session, table), session, table));
  }

  private static Stream<Row> listKeyColumns(SessionContext session) {
    return RelationTables.listKeyedTables(session)
        .flatMap(
            table ->
                describeColumns(
                    session,
                    table,
                    RelationTables.getKeyColumns(table),
                    (row, _) -> describeKey(row, session, table)));
  }

  private static Stream<Row> describeColumns(
      SessionContext session,
      Relation relation,
      List<TableColumn> columns,
      BiConsumer<Row, TableColumn> details) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> {
              Row row =
                  describeRelation(session, relation)
                      .set("column_name", columns.get(index).name())
                      .set("ordinal_position", index + 1);
              details.accept(row, columns.get(index));
              return row;
            });
  }

  private static Row describeRelation(SessionContext session, Relation relation) {
    return new Row()
        .set("table_catalog", session.getDatabaseName())
        .set("table_schema", relation.schema())
        .set("table_name", relation.name());
  }

  private static Row describeKey(Row row, SessionContext session, Relation table) {
    return row.set("constraint_catalog", session.getDatabaseName())
        .set("constraint_schema", table.schema())
        .set("constraint_name", table.getKeyName())
        .set("constraint_type", "PRIMARY KEY");
  }

  private static void describeType(Row row, Type type) {
    TypeKind kind = type.kind();
    row.set(
            "data_type",
            kind == TypeKind.ARRAY
                ? "ARRAY"
                : kind.isSentAsText() ? "USER-DEFINED" : kind.getSqlName())
        .set("udt_name", TypeTables.getCatalogName(type));
    boolean isConstrained = type.precision() != Type.UNCONSTRAINED;
    switch (kind) {
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE ->
          row.set("numeric_precision", BINARY_PRECISIONS.get(kind))
              .set("numeric_precision_radix", 2)
              .set("numeric_scale", kind.getStorage() == TypeKind.Storage.LONG ? 0 : null);
      case NUMERIC ->
          row.set("numeric_precision", isConstrained ? type.precision() : null)
              .set("numeric_precision_radix", 10)
              .set("numeric_scale", isConstrained ? type.scale() : null);
      case VARCHAR, BPCHAR ->
          row.set("character_maximum_length", isConstrained ? type.precision() : null);
      case DATE -> row.set("datetime_precision", 0);
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          row.set(
              "datetime_precision", isConstrained ? type.precision() : DEFAULT_DATETIME_PRECISION);
      default -> {}
    }
  }
}
