package dev.shunter.server.system;

import dev.shunter.core.catalog.TableConstraint;
import dev.shunter.core.catalog.TableConstraint.ForeignKey;
import dev.shunter.core.catalog.TableConstraint.PrimaryKey;
import dev.shunter.core.catalog.TableConstraint.UniqueKey;
import dev.shunter.core.catalog.View;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.server.catalog.Relation;
import dev.shunter.server.system.SystemTable.RowSource;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of information_schema that have rows. */
final class InformationSchemaTables {
  private InformationSchemaTables() {}

  static Map<String, RowSource> getSources() {
    return Map.ofEntries(
        createEntry("schemata", InformationSchemaTables::listSchemata),
        createEntry("tables", InformationSchemaTables::listTables),
        createEntry("views", InformationSchemaTables::listViews),
        createEntry("columns", InformationSchemaTables::listColumns),
        createEntry("element_types", InformationSchemaTables::listElementTypes),
        createEntry("table_constraints", InformationSchemaTables::listConstraints),
        createEntry("key_column_usage", InformationSchemaTables::listKeyColumns),
        createEntry("constraint_column_usage", InformationSchemaTables::listUsedColumns),
        createEntry("referential_constraints", InformationSchemaTables::listForeignKeys),
        createEntry("table_privileges", InformationSchemaTables::listPrivileges),
        createEntry("role_table_grants", InformationSchemaTables::listPrivileges),
        createEntry(
            "character_sets",
            session ->
                Stream.of(new Row().set("default_collate_catalog", session.getDatabaseName()))));
  }

  private static Map.Entry<String, RowSource> createEntry(String tableName, RowSource source) {
    return Map.entry("information_schema." + tableName, source);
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
                    .set(
                        "table_type",
                        relation.view() == null
                            ? "BASE TABLE"
                            : relation.schema().equals(View.TEMPORARY_SCHEMA)
                                ? "LOCAL TEMPORARY"
                                : "VIEW"));
  }

  private static Stream<Row> listViews(SessionContext session) {
    return RelationTables.listRelations(session)
        .filter(relation -> relation.view() != null)
        .map(view -> describeRelation(session, view).set("view_definition", view.findDefinition()));
  }

  private static Stream<Row> listPrivileges(SessionContext session) {
    return RelationTables.listRelations(session)
        .map(
            table ->
                describeRelation(session, table)
                    .set("grantee", session.getUser().name())
                    .set(
                        "grantor",
                        Objects.requireNonNullElse(table.findOwner(), ServerTables.OWNER_NAME)));
  }

  private static Stream<Row> listColumns(SessionContext session) {
    return ListedColumn.listAll(session)
        .filter(column -> column.isReadable(session))
        .map(
            column -> {
              String identityCode = column.details().identityCode();
              Row row =
                  describeColumn(session, column)
                      .setAll(describeType(session, column, column.getType()))
                      .set("ordinal_position", column.number())
                      .set("dtd_identifier", column.number())
                      .set("column_default", column.details().defaultExpression())
                      .set("is_nullable", formatFlag(column.column().isNullable()))
                      .set("is_identity", formatFlag(!identityCode.isEmpty()))
                      .set(
                          "identity_generation",
                          Map.of("a", "ALWAYS", "d", "BY DEFAULT").get(identityCode));
              new DeclaredType(column.getType(), column.getTypeModifier()).describeModifiers(row);
              return row;
            });
  }

  private static Stream<Row> listElementTypes(SessionContext session) {
    return ListedColumn.listAll(session)
        .filter(column -> column.getType().kind() == TypeKind.ARRAY && column.isReadable(session))
        .map(
            column ->
                describeName(
                        session, "object", column.relation().schema(), column.relation().name())
                    .setAll(describeType(session, column, column.getType().getElementType()))
                    .set("object_type", "TABLE")
                    .set("collection_type_identifier", column.number())
                    .set("dtd_identifier", "a" + column.number()));
  }

  private static Stream<ListedConstraint> streamConstraints(SessionContext session) {
    return ListedConstraint.listAll(session).filter(ListedConstraint::isConstraint);
  }

  private static Stream<Row> listConstraints(SessionContext session) {
    return streamConstraints(session)
        .map(
            listed -> {
              TableConstraint definition = listed.constraint().definition();
              Row row =
                  describeConstraint(session, listed)
                      .setAll(describeRelation(session, listed.table()))
                      .set("is_deferrable", formatFlag(definition.isDeferrable()))
                      .set("initially_deferred", formatFlag(definition.isDeferred()));
              return switch (definition.rule()) {
                case PrimaryKey _ -> row.set("constraint_type", "PRIMARY KEY");
                case UniqueKey key ->
                    row.set("constraint_type", "UNIQUE")
                        .set("nulls_distinct", formatFlag(key.areNullsDistinct()));
                case ForeignKey _ -> row.set("constraint_type", "FOREIGN KEY");
              };
            });
  }

  private static Stream<Row> listKeyColumns(SessionContext session) {
    return streamConstraints(session)
        .flatMap(
            listed ->
                IntStream.range(0, listed.columnNames().size())
                    .filter(index -> listed.listColumns().get(index).isReadable(session))
                    .mapToObj(index -> describeKeyColumn(session, listed, index)));
  }

  private static Row describeKeyColumn(SessionContext session, ListedConstraint listed, int index) {
    Row row =
        describeConstraint(session, listed)
            .setAll(describeColumn(session, listed.listColumns().get(index)))
            .set("ordinal_position", index + 1);
    if (listed.referencedKey() instanceof ListedConstraint key) {
      String referencedName = key.columnNames().get(index);
      row.set(
          "position_in_unique_constraint",
          key.constraint().definition().columnNames().indexOf(referencedName) + 1);
    }
    return row;
  }

  private static Stream<Row> listUsedColumns(SessionContext session) {
    return streamConstraints(session)
        .flatMap(
            listed ->
                Objects.requireNonNullElse(listed.referencedKey(), listed).listColumns().stream()
                    .map(
                        column ->
                            describeConstraint(session, listed)
                                .setAll(describeColumn(session, column))));
  }

  private static Stream<Row> listForeignKeys(SessionContext session) {
    return streamConstraints(session)
        .mapMulti(
            (listed, rows) -> {
              if (listed.getRule() instanceof ForeignKey rule
                  && listed.referencedKey() instanceof ListedConstraint key) {
                Row row =
                    describeConstraint(session, listed)
                        .set("match_option", rule.matchCode().equals("f") ? "FULL" : "NONE")
                        .set("update_rule", ListedConstraint.formatAction(rule.updateCode()))
                        .set("delete_rule", ListedConstraint.formatAction(rule.deleteCode()));
                rows.accept(
                    key.isConstraint()
                        ? row.setAll(
                            describeName(
                                session, "unique_constraint", key.table().schema(), key.getName()))
                        : row);
              }
            });
  }

  private static Row describeType(SessionContext session, ListedColumn column, Type type) {
    TypeKind kind = type.kind();
    String schema =
        Objects.requireNonNullElse(
            TypeTables.findOwnSchema(session.getCatalog(), type), "pg_catalog");
    Row row =
        describeName(session, "udt", schema, TypeTables.getCatalogName(type))
            .set(
                "data_type",
                kind == TypeKind.ARRAY
                    ? "ARRAY"
                    : kind.isSentAsText() ? "USER-DEFINED" : kind.getSqlName());
    return column.findCollationName() instanceof String collation
        ? row.setAll(describeName(session, "collation", "pg_catalog", collation))
        : row;
  }

  private static Row describeColumn(SessionContext session, ListedColumn column) {
    return describeRelation(session, column.relation()).set("column_name", column.getName());
  }

  private static Row describeRelation(SessionContext session, Relation relation) {
    return describeName(session, "table", relation.schema(), relation.name());
  }

  private static Row describeConstraint(SessionContext session, ListedConstraint listed) {
    return describeName(session, "constraint", listed.table().schema(), listed.getName());
  }

  private static Row describeName(
      SessionContext session, String prefix, String schema, String name) {
    return new Row()
        .set(prefix + "_catalog", session.getDatabaseName())
        .set(prefix + "_schema", schema)
        .set(prefix + "_name", name);
  }

  private static String formatFlag(boolean flag) {
    return flag ? "YES" : "NO";
  }
}
