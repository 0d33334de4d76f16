package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.ColumnDefinition;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.GraphMapping.Endpoint;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Query;
import org.neo4j.driver.Session;
import org.neo4j.driver.Value;
import org.neo4j.driver.Values;

/** Stores tables in Neo4j as nodes and relationships. */
final class GraphLoader {
  /** Marks an endpoint that exists only because a relationship has an orphan key. */
  static final String PLACEHOLDER_LABEL = "Placeholder";

  /** Neo4j has no decimal type. A float holds this many digits exactly; more become a string. */
  private static final int MAXIMUM_FLOAT_PRECISION = 15;

  private final Driver driver;
  private final DatasetSchema schema;

  GraphLoader(Driver driver, DatasetSchema schema) {
    this.driver = driver;
    this.schema = schema;
  }

  void createIndexes() {
    for (TableDefinition table : schema.tables()) {
      List<Endpoint> endpoints = table.graphMapping().endpoints();
      String pattern = formatPattern(table);
      for (List<String> path : table.getAccessPaths()) {
        // A key that includes an endpoint is reached through that node's index.
        if (endpoints.stream().noneMatch(endpoint -> path.contains(endpoint.column()))) {
          createIndex(pattern, path, path.equals(table.primaryKey()));
          if (path.size() > 1) {
            // Unlike a B-tree, Neo4j's composite index cannot be searched by its first property
            // alone.
            createIndex(pattern, path.subList(0, 1), false);
          }
        }
      }
      for (Endpoint endpoint : endpoints) {
        createIndex(
            "(entity:" + quoteName(endpoint.label()) + ")", List.of(endpoint.property()), true);
      }
    }
    executeQuery(new Query("CALL db.awaitIndexes()"));
  }

  void loadRows(Dataset rows) throws SQLException {
    for (TableDefinition table : rows.getTables()) {
      if (table.graphMapping().endpoints().isEmpty()) {
        sendRows(rows.formatQuery(table), "CREATE (:" + formatEntity(table) + ")");
      }
    }
    for (TableDefinition table : rows.getTables()) {
      if (!table.graphMapping().endpoints().isEmpty()) {
        loadRelationships(rows, table);
      }
    }
    executeQuery(new Query("CALL db.prepareForReplanning()"));
  }

  Query createInsert(TableRows batch) {
    TableDefinition table = batch.table();
    List<Endpoint> endpoints = table.graphMapping().endpoints();
    return createBatchQuery(
        batch.rows(),
        endpoints.isEmpty()
            ? "CREATE (:" + formatEntity(table) + ")"
            : "%s %s CREATE (start)-[:%s]->(end)"
                .formatted(
                    formatMerge("start", table, endpoints.getFirst()),
                    formatMerge("end", table, endpoints.getLast()),
                    formatEntity(table)));
  }

  /** Formats a clause that finds or creates the node of an endpoint. */
  private String formatMerge(String variable, TableDefinition table, Endpoint endpoint) {
    return formatMerge(variable, endpoint, formatValue(table, endpoint.column()));
  }

  private String formatMerge(String variable, Endpoint endpoint, String key) {
    boolean hasNodeTable =
        schema.tables().stream()
            .anyMatch(other -> other.graphMapping().name().equals(endpoint.label()));
    return "MERGE "
        + formatNode(variable, endpoint, key)
        + (hasNodeTable ? " ON CREATE SET " + variable + ":" + PLACEHOLDER_LABEL : "");
  }

  private static String formatNode(String variable, Endpoint endpoint, String key) {
    return "(%s:%s {%s: %s})"
        .formatted(variable, quoteName(endpoint.label()), quoteName(endpoint.property()), key);
  }

  private static String formatValue(TableDefinition table, String columnName) {
    return "row[" + table.getColumnIndex(columnName) + "]";
  }

  private static String formatPattern(TableDefinition table) {
    String name = quoteName(table.graphMapping().name());
    return table.graphMapping().endpoints().isEmpty()
        ? "(entity:" + name + ")"
        : "()-[entity:" + name + "]->()";
  }

  private void loadRelationships(Dataset rows, TableDefinition table) throws SQLException {
    String query = rows.formatQuery(table);
    List<String> nodePatterns = new ArrayList<>();
    for (Endpoint endpoint : table.graphMapping().endpoints()) {
      sendRows(
          "SELECT DISTINCT %s FROM (%s) ORDER BY 1"
              .formatted(Sql.quoteIdentifier(endpoint.column()), query),
          formatMerge("node", endpoint, "row[0]"));
      nodePatterns.add(
          formatNode(
              nodePatterns.isEmpty() ? "start" : "end",
              endpoint,
              formatValue(table, endpoint.column())));
    }
    String clauses =
        "MATCH %s MATCH %s CREATE (start)-[:%s]->(end)"
            .formatted(nodePatterns.getFirst(), nodePatterns.getLast(), formatEntity(table));
    // Concurrent batches would deadlock on the nodes that they share.
    RowBatches.loadRows(
        query,
        batch -> {
          synchronized (this) {
            sendBatch(batch, clauses);
          }
        });
  }

  private void sendRows(String query, String clauses) throws SQLException {
    RowBatches.loadRows(query, batch -> sendBatch(batch, clauses));
  }

  private void sendBatch(List<@Nullable Object[]> batch, String clauses) {
    executeQuery(createBatchQuery(batch, clauses));
  }

  private static Query createBatchQuery(List<@Nullable Object[]> batch, String clauses) {
    List<?> rows =
        batch.stream()
            .map(row -> Arrays.stream(row).map(GraphLoader::convertValue).toList())
            .toList();
    return new Query("UNWIND $rows AS row " + clauses, Map.of("rows", rows));
  }

  private static Value convertValue(@Nullable Object value) {
    if (value instanceof BigDecimal decimal) {
      return decimal.precision() <= MAXIMUM_FLOAT_PRECISION
          ? Values.value(decimal.doubleValue())
          : Values.value(decimal.toPlainString());
    }
    return value == null ? Values.NULL : Values.value(value);
  }

  private void createIndex(String pattern, List<String> properties, boolean isUnique) {
    String key =
        properties.stream()
            .map(name -> "entity." + quoteName(name))
            .collect(Collectors.joining(", "));
    executeQuery(
        new Query(
            isUnique
                ? "CREATE CONSTRAINT IF NOT EXISTS FOR "
                    + pattern
                    + " REQUIRE ("
                    + key
                    + ") IS UNIQUE"
                : "CREATE INDEX IF NOT EXISTS FOR " + pattern + " ON (" + key + ")"));
  }

  private void executeQuery(Query query) {
    try (Session session = driver.session()) {
      session.executeWrite(transaction -> transaction.run(query).consume());
    }
  }

  /** Formats the label or type, and the properties that are not those of an endpoint. */
  private static String formatEntity(TableDefinition table) {
    List<String> properties = new ArrayList<>();
    for (ColumnDefinition column : table.columns()) {
      if (table.graphMapping().endpoints().stream()
          .noneMatch(endpoint -> endpoint.column().equals(column.name()))) {
        properties.add(quoteName(column.name()) + ": row[" + table.columns().indexOf(column) + "]");
      }
    }
    return quoteName(table.graphMapping().name()) + " {" + String.join(", ", properties) + "}";
  }

  /** The schema's names consist of word characters. */
  private static String quoteName(String name) {
    return "`" + name + "`";
  }
}
