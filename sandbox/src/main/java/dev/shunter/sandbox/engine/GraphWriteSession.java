package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.GraphMapping;
import dev.shunter.sandbox.data.GraphMapping.Endpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Query;
import org.neo4j.driver.Session;

/** Commits each list of changes as one Neo4j transaction. */
record GraphWriteSession(Driver driver, DatasetSchema schema) implements WriteSession {
  private static final List<String> ENDPOINT_VARIABLES = List.of("start", "end");

  @Override
  public void commitChanges(List<Change> changes, Acknowledgement acknowledgement) {
    List<Query> queries = changes.stream().map(this::createQuery).toList();
    try (Session session = driver.session()) {
      session.executeWriteWithoutResult(
          transaction -> queries.forEach(query -> transaction.run(query).consume()));
    }
  }

  @Override
  public void close() {
    driver.close();
  }

  private Query createQuery(Change change) {
    return switch (change) {
      case Change.Insert insert -> new GraphLoader(driver, schema).createInsert(insert.rows());
      case Change.Update update ->
          createMatch(update.filter(), formatUpdate(update), update.values());
      case Change.Delete delete -> createMatch(delete.filter(), "DELETE entity", new HashMap<>());
    };
  }

  /** Binds {@code entity} and its endpoints to each selected row, and then runs {@code clauses}. */
  private static Query createMatch(
      RowFilter filter, String clauses, Map<String, @Nullable Object> values) {
    GraphMapping mapping = filter.table().graphMapping();
    Map<String, Object> parameters = new HashMap<>(Map.of("values", values));
    List<String> conditions = new ArrayList<>();
    for (RowFilter.Range range : filter.ranges()) {
      parameters.put("low_" + range.columnName(), range.low());
      parameters.put("high_" + range.columnName(), range.high());
      conditions.add(
          (range.isEquality() ? "%s = $low_%s" : "$low_%2$s <= %1$s <= $high_%2$s")
              .formatted(formatProperty(mapping, range.columnName()), range.columnName()));
    }
    List<Endpoint> endpoints = mapping.endpoints();
    String pattern =
        endpoints.isEmpty()
            ? "(entity:`%s`)".formatted(mapping.name())
            : "(start:`%s`)-[entity:`%s`]->(end:`%s`)"
                .formatted(
                    endpoints.getFirst().label(), mapping.name(), endpoints.getLast().label());
    return new Query(
        "MATCH %s WHERE %s %s".formatted(pattern, String.join(" AND ", conditions), clauses),
        parameters);
  }

  /** A relationship cannot change its endpoints, so such an update replaces it with a copy. */
  private static String formatUpdate(Change.Update update) {
    GraphMapping mapping = update.getTable().graphMapping();
    List<String> variables = new ArrayList<>(ENDPOINT_VARIABLES);
    Deque<String> clauses = new ArrayDeque<>();
    for (String name : update.values().keySet()) {
      int index = findEndpointIndex(mapping, name);
      if (index < 0) {
        clauses.addLast("SET %s = $values.%s".formatted(formatProperty(mapping, name), name));
      } else {
        Endpoint endpoint = mapping.endpoints().get(index);
        variables.set(index, name);
        clauses.addFirst(
            "MATCH (%1$s:`%2$s` {`%3$s`: $values.%1$s})"
                .formatted(name, endpoint.label(), endpoint.property()));
      }
    }
    if (!variables.equals(ENDPOINT_VARIABLES)) {
      clauses.addLast(
          "WITH *, properties(entity) AS kept DELETE entity CREATE (%s)-[moved:`%s`]->(%s) SET moved = kept"
              .formatted(variables.getFirst(), mapping.name(), variables.getLast()));
    }
    return String.join(" ", clauses);
  }

  private static String formatProperty(GraphMapping mapping, String columnName) {
    int index = findEndpointIndex(mapping, columnName);
    return index < 0
        ? "entity.`" + columnName + "`"
        : "%s.`%s`"
            .formatted(ENDPOINT_VARIABLES.get(index), mapping.endpoints().get(index).property());
  }

  private static int findEndpointIndex(GraphMapping mapping, String columnName) {
    return mapping.endpoints().stream().map(Endpoint::column).toList().indexOf(columnName);
  }
}
