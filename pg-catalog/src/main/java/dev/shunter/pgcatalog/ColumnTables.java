package dev.shunter.pgcatalog;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.pgcatalog.SystemTable.RowSource;
import dev.shunter.pgwire.CatalogVectors;
import java.util.ArrayList;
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
        "pg_catalog.pg_attribute",
            new RelationRows(ColumnTables::listAttributes)
                .withIndex(RelationRows.BY_OID, "attrelid"),
        "pg_catalog.pg_attrdef",
            new RelationRows(ColumnTables::listDefaults).withIndex(RelationRows.BY_OID, "adrelid"),
        "pg_catalog.pg_description",
            new RelationRows(ColumnTables::listComments).withIndex(RelationRows.BY_OID, "objoid"));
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

  private static Stream<Row> listAttributes(SessionContext session, Relation relation) {
    List<Row> rows = new ArrayList<>();
    for (ListedColumn column : ListedColumn.listColumns(session, relation)) {
      rows.add(describeAttribute(session, column, relation.oid(), column.number()));
    }
    for (ListedConstraint key : ListedConstraint.listKeys(relation).toList()) {
      int number = 0;
      for (ListedColumn column : key.listColumns()) {
        rows.add(describeAttribute(session, column, key.getIndexOid(), ++number));
      }
    }
    return rows.stream();
  }

  /** {@code classOid} is the OID of the column's relation or of an index. */
  private static Row describeAttribute(
      SessionContext session, ListedColumn column, long classOid, int number) {
    Type type = column.getType();
    return Row.createLazy(
        (name, defaultValue) ->
            switch (name) {
              case "attrelid" -> classOid;
              case "attname" -> column.getName();
              case "attnum" -> number;
              case "atttypid" -> CatalogVectors.getOid(type);
              case "atttypmod" -> column.getTypeModifier();
              case "attndims" ->
                  type.kind() == TypeKind.ARRAY && column.relation().view() == null ? 1 : 0;
              case "attlen" -> TypeTables.getProperties(type).requireValue("typlen");
              case "attbyval" -> TypeTables.getProperties(type).requireValue("typbyval");
              case "attalign" -> TypeTables.getProperties(type).requireValue("typalign");
              case "attstorage" -> TypeTables.getProperties(type).requireValue("typstorage");
              case "attcollation" -> column.getCollationOid();
              case "attnotnull" ->
                  classOid == column.relation().oid() && !column.column().isNullable();
              case "atthasdef" -> column.details().defaultExpression() != null;
              case "attacl" ->
                  classOid == column.relation().oid()
                      ? PrivilegeTables.listColumnAcl(session, column)
                      : null;
              case "attidentity" -> column.details().identityCode();
              default -> defaultValue;
            });
  }

  /** {@code adbin} holds the SQL text, which {@code pg_get_expr} returns. */
  private static Stream<Row> listDefaults(SessionContext session, Relation relation) {
    return listColumnsIfDetailed(session, relation).stream()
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

  private static Stream<Row> listComments(SessionContext session, Relation relation) {
    return getComments(session, relation).entrySet().stream()
        .map(
            comment ->
                new Row()
                    .set("objoid", relation.oid())
                    .set("classoid", PG_CLASS_OID)
                    .set("objsubid", comment.getKey())
                    .set("description", comment.getValue()));
  }
}
