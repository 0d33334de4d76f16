package dev.shunter.pgcatalog;

import com.google.common.base.Suppliers;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.TableConstraint;
import dev.shunter.core.catalog.TableConstraint.ForeignKey;
import dev.shunter.core.catalog.TableConstraint.PrimaryKey;
import dev.shunter.core.catalog.TableConstraint.UniqueKey;
import dev.shunter.core.catalog.View;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.pgcatalog.SystemTable.RowSource;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of information_schema that have rows. */
final class InformationSchemaTables {
  private InformationSchemaTables() {}

  static Map<String, RowSource> getSources() {
    return Map.ofEntries(
        createEntry("schemata", InformationSchemaTables::listSchemata),
        createNameEntry("tables", InformationSchemaTables::listTables),
        createNameEntry("views", InformationSchemaTables::listViews),
        createIndexedEntry("columns", InformationSchemaTables::listColumns, "table_name"),
        createIndexedEntry(
            "element_types", InformationSchemaTables::listElementTypes, "object_name"),
        createIndexedEntry(
            "table_constraints",
            InformationSchemaTables::listConstraints,
            "table_name",
            "constraint_name"),
        createIndexedEntry(
            "key_column_usage",
            InformationSchemaTables::listKeyColumns,
            "table_name",
            "constraint_name"),
        createIndexedEntry(
            "constraint_column_usage", InformationSchemaTables::listUsedColumns, "constraint_name"),
        createIndexedEntry(
            "referential_constraints", InformationSchemaTables::listForeignKeys, "constraint_name"),
        createEntry(
            "character_sets",
            session ->
                Stream.of(new Row().set("default_collate_catalog", session.getDatabaseName()))));
  }

  private static Map.Entry<String, RowSource> createEntry(String tableName, RowSource source) {
    return Map.entry("information_schema." + tableName, source);
  }

  /** Creates a table whose rows need only the names of tables. */
  private static Map.Entry<String, RowSource> createNameEntry(
      String tableName, BiFunction<SessionContext, Relation, Stream<Row>> describer) {
    return createEntry(
        tableName,
        new RelationRows(describer)
            .withPlaceholders()
            .withIndex(RelationRows.BY_NAME, "table_name"));
  }

  private static Map.Entry<String, RowSource> createIndexedEntry(
      String tableName,
      BiFunction<SessionContext, Relation, Stream<Row>> describer,
      String... nameColumns) {
    return createEntry(
        tableName, new RelationRows(describer).withIndex(RelationRows.BY_NAME, nameColumns));
  }

  private static Stream<Row> listSchemata(SessionContext session) {
    return RelationTables.listSchemas(session)
        .map(
            schema ->
                new Row()
                    .set("catalog_name", session.getDatabaseName())
                    .set("schema_name", schema.getKey()));
  }

  private static Stream<Row> listTables(SessionContext session, Relation relation) {
    String type = relation.view() == null ? "BASE TABLE" : "VIEW";
    return relation.isMaterializedView()
        ? Stream.empty()
        : Stream.of(
            describeRelation(session, relation)
                .set(
                    "table_type",
                    relation.schema().equals(View.TEMPORARY_SCHEMA) ? "LOCAL TEMPORARY" : type));
  }

  private static Stream<Row> listViews(SessionContext session, Relation relation) {
    return relation.view() == null
        ? Stream.empty()
        : Stream.of(
            describeRelation(session, relation).set("view_definition", relation.findDefinition()));
  }

  private static Stream<Row> listColumns(SessionContext session, Relation relation) {
    return ListedColumn.listColumns(session, relation).stream()
        .filter(column -> column.isReadable(session))
        .map(column -> describeDefinition(session, column));
  }

  private static Row describeDefinition(SessionContext session, ListedColumn column) {
    String identityCode = column.details().identityCode();
    Supplier<Row> typeRow =
        Suppliers.memoize(
            () -> {
              Row row = describeType(session, column, column.getType());
              new DeclaredType(column.getType(), column.getTypeModifier()).describeModifiers(row);
              return row;
            });
    return Row.createLazy(
        (name, defaultValue) ->
            switch (name) {
              case "table_catalog" -> session.getDatabaseName();
              case "table_schema" -> column.relation().schema();
              case "table_name" -> column.relation().name();
              case "column_name" -> column.getName();
              case "ordinal_position", "dtd_identifier" -> column.number();
              case "column_default" -> column.details().defaultExpression();
              case "is_nullable" -> formatFlag(column.column().isNullable());
              case "is_identity" -> formatFlag(!identityCode.isEmpty());
              case "identity_generation" ->
                  Map.of("a", "ALWAYS", "d", "BY DEFAULT").get(identityCode);
              default -> typeRow.get().getValue(name, defaultValue);
            });
  }

  private static Stream<Row> listElementTypes(SessionContext session, Relation relation) {
    return ListedColumn.listColumns(session, relation).stream()
        .filter(column -> column.getType().kind() == TypeKind.ARRAY && column.isReadable(session))
        .map(
            column ->
                describeType(session, column, column.getType().getElementType())
                    .setAll(
                        describeName(
                            session,
                            "object",
                            column.relation().schema(),
                            column.relation().name()))
                    .set("object_type", "TABLE")
                    .set("collection_type_identifier", column.number())
                    .set("dtd_identifier", "a" + column.number()));
  }

  private static Stream<ListedConstraint> streamConstraints(
      SessionContext session, Relation relation) {
    return ListedConstraint.listConstraints(session, relation)
        .filter(ListedConstraint::isConstraint);
  }

  private static Stream<Row> listConstraints(SessionContext session, Relation relation) {
    return streamConstraints(session, relation)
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

  private static Stream<Row> listKeyColumns(SessionContext session, Relation relation) {
    return streamConstraints(session, relation)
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

  private static Stream<Row> listUsedColumns(SessionContext session, Relation relation) {
    return streamConstraints(session, relation)
        .flatMap(
            listed ->
                Objects.requireNonNullElse(listed.referencedKey(), listed).listColumns().stream()
                    .map(
                        column ->
                            describeConstraint(session, listed)
                                .setAll(describeColumn(session, column))));
  }

  private static Stream<Row> listForeignKeys(SessionContext session, Relation relation) {
    return streamConstraints(session, relation)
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
    return Row.createLazy(
        (name, defaultValue) ->
            switch (name) {
              case "udt_catalog" -> session.getDatabaseName();
              case "udt_schema" ->
                  Objects.requireNonNullElse(
                      TypeTables.findOwnSchema(session.getCatalog(), type), "pg_catalog");
              case "udt_name" -> TypeTables.getCatalogName(type);
              case "data_type" ->
                  kind == TypeKind.ARRAY
                      ? "ARRAY"
                      : kind.isSentAsText() ? "USER-DEFINED" : kind.getSqlName();
              case "collation_catalog" ->
                  column.findCollationName() == null ? null : session.getDatabaseName();
              case "collation_schema" -> column.findCollationName() == null ? null : "pg_catalog";
              case "collation_name" -> column.findCollationName();
              default -> defaultValue;
            });
  }

  private static Row describeColumn(SessionContext session, ListedColumn column) {
    return describeRelation(session, column.relation()).set("column_name", column.getName());
  }

  static Row describeRelation(SessionContext session, Relation relation) {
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
