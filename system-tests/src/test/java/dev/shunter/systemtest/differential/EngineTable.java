package dev.shunter.systemtest.differential;

import static java.util.stream.Collectors.joining;

import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;

/**
 * A table or view, with the types and rows that its own engine reports.
 *
 * @param name an identifier that needs no quotes
 * @param columns at least one of them has a number, text, boolean or date type
 * @param rows each value in PostgreSQL's input syntax for its column's type, or null
 */
record EngineTable(String name, List<Column> columns, List<List<String>> rows) {
  /**
   * A column.
   *
   * @param name an identifier that needs no quotes
   * @param type the type that clients must see, as in PostgreSQL's CREATE TABLE
   */
  record Column(String name, String type) {
    /** Returns the column as an operand of generated queries, or null if they lack its type. */
    Term findTerm() {
      return switch (type.replaceFirst("\\(.*\\)$", "")) {
        case "smallint" -> new Term(name + "::int", ValueKind.INTEGER, true);
        case "integer" -> new Term(name, ValueKind.INTEGER, true);
        case "bigint" -> new Term(name, ValueKind.BIGINT, true);
        case "numeric" -> new Term(name, ValueKind.NUMERIC, type.contains("("));
        // The cast keeps the column out of float sums, whose result depends on the row order.
        case "real", "double precision" -> new Term(name + "::float8", ValueKind.DOUBLE, false);
        case "text" -> new Term(name, ValueKind.TEXT, true);
        case "boolean" -> new Term(name, ValueKind.BOOLEAN, true);
        case "date" -> new Term(name, ValueKind.DATE, true);
        case "timestamp" -> new Term(name, ValueKind.TIMESTAMP, true);
        case "timestamptz" -> new Term(name + "::timestamp", ValueKind.TIMESTAMP, true);
        default -> null;
      };
    }
  }

  String getQualifiedName() {
    return GeneratedSchemaSuite.BACKEND + "." + name;
  }

  Relation createRelation() {
    return new Relation(
        getQualifiedName(),
        columns.stream().map(Column::findTerm).filter(Objects::nonNull).toList());
  }

  /** Creates or replaces this table in the reference database. */
  void copyToReference(Connection reference) throws SQLException {
    Sql.executeStatement(
        reference,
        "DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s (%2$s)"
            .formatted(
                getQualifiedName(),
                columns.stream()
                    .map(column -> column.name + " " + column.type)
                    .collect(joining(", "))));
    if (!rows.isEmpty()) {
      Sql.executeStatement(
          reference,
          "INSERT INTO %s VALUES %s"
              .formatted(
                  getQualifiedName(),
                  rows.stream().map(EngineTable::formatRow).collect(joining(", "))));
    }
  }

  private static String formatRow(List<String> row) {
    return row.stream()
        .map(value -> value == null ? "NULL" : Sql.quoteLiteral(value))
        .collect(joining(", ", "(", ")"));
  }
}
