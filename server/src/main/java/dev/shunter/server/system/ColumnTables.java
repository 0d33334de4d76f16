package dev.shunter.server.system;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.pgwire.CatalogVectors;
import dev.shunter.server.catalog.CatalogSnapshot;
import dev.shunter.server.catalog.Relation;
import dev.shunter.server.system.SystemTable.RowSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe columns, their defaults, and comments. */
final class ColumnTables {
  private static final long PG_CLASS_OID = 1259;

  private ColumnTables() {}

  static Map<String, RowSource> getSources() {
    return Map.of(
        "pg_catalog.pg_attribute", ColumnTables::listAttributes,
        "pg_catalog.pg_attrdef", ColumnTables::listDefaults,
        "pg_catalog.pg_description", ColumnTables::listComments);
  }

  /** Returns the comments by column number, where 0 stands for the relation itself. */
  static Map<Integer, String> getComments(SessionContext session, Relation relation) {
    Map<Integer, String> comments = new LinkedHashMap<>();
    if (relation.getDetails().comment() instanceof String comment) {
      comments.put(0, comment);
    }
    for (ListedColumn column : listColumnsIfDetailed(session, relation)) {
      if (column.details().comment() instanceof String comment) {
        comments.put(column.number(), comment);
      }
    }
    return comments;
  }

  /** Avoids the analysis of a view, whose columns have no details. */
  private static List<ListedColumn> listColumnsIfDetailed(
      SessionContext session, Relation relation) {
    return relation.getDetails().columns().isEmpty()
        ? List.of()
        : ListedColumn.listColumns(session, relation);
  }

  private static Stream<Row> listAttributes(SessionContext session) {
    return Stream.concat(
        ListedColumn.listAll(session)
            .map(
                column ->
                    describeAttribute(column, column.relation().oid(), column.number())
                        .set("attnotnull", !column.column().isNullable())
                        .set("atthasdef", column.details().defaultExpression() != null)
                        .set("attidentity", column.details().identityCode())),
        ListedConstraint.listKeys(session)
            .flatMap(
                key ->
                    key.listColumns().stream()
                        .map(
                            column ->
                                describeAttribute(
                                        column,
                                        key.getIndexOid(),
                                        key.columnNames().indexOf(column.getName()) + 1)
                                    .set("attnotnull", false))));
  }

  private static Row describeAttribute(ListedColumn column, long relationOid, int number) {
    Type type = column.getType();
    Row properties = TypeTables.getProperties(type);
    boolean isDeclaredArray = type.kind() == TypeKind.ARRAY && column.relation().view() == null;
    return new Row()
        .set("attrelid", relationOid)
        .set("attname", column.getName())
        .set("attnum", number)
        .set("atttypid", CatalogVectors.getOid(type))
        .set("atttypmod", column.getTypeModifier())
        .set("attndims", isDeclaredArray ? 1 : 0)
        .set("attlen", properties.requireValue("typlen"))
        .set("attbyval", properties.requireValue("typbyval"))
        .set("attalign", properties.requireValue("typalign"))
        .set("attstorage", properties.requireValue("typstorage"))
        .set("attcollation", column.getCollationOid());
  }

  /** {@code adbin} holds the SQL text, which {@code pg_get_expr} returns. */
  private static Stream<Row> listDefaults(SessionContext session) {
    return RelationTables.listRelations(session)
        .flatMap(relation -> listColumnsIfDetailed(session, relation).stream())
        .filter(column -> column.details().defaultExpression() != null)
        .map(
            column ->
                new Row()
                    .set(
                        "oid",
                        CatalogSnapshot.hashToOid(
                            "default " + column.relation().oid() + " " + column.number()))
                    .set("adrelid", column.relation().oid())
                    .set("adnum", column.number())
                    .set("adbin", column.details().defaultExpression()));
  }

  private static Stream<Row> listComments(SessionContext session) {
    return RelationTables.listRelations(session)
        .flatMap(
            relation ->
                getComments(session, relation).entrySet().stream()
                    .map(
                        comment ->
                            new Row()
                                .set("objoid", relation.oid())
                                .set("classoid", PG_CLASS_OID)
                                .set("objsubid", comment.getKey())
                                .set("description", comment.getValue())));
  }
}
