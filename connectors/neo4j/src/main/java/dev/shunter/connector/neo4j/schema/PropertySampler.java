package dev.shunter.connector.neo4j.schema;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Infers the properties of tables without declared columns. A property's facts are its first type,
 * and the float type that later values needed instead of an integer one. A value of any other type
 * adds no fact, so it raises an error instead of changing the column. Thread-safe.
 */
public final class PropertySampler implements InferredSchema.ColumnSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(PropertySampler.class);
  private static final int SAMPLE_SIZE = 1000;
  private static final long SURVEY_SIZE = 50_000;
  private static final long SURVEY_RANGE = 2_000_000;
  private static final double SURVEY_GROWTH_FACTOR = 1.1;
  private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(5);

  /** PostgreSQL's limit, less the element ids. */
  private static final int MAXIMUM_PROPERTY_COUNT = 1597;

  private final GraphQueries queries;
  private final InferredSchema schema = new InferredSchema(this);
  private final Map<String, Long> sampledCounts = new ConcurrentHashMap<>();
  private final Map<String, Long> surveyedCounts = new ConcurrentHashMap<>();

  public PropertySampler(GraphQueries queries) {
    this.queries = queries;
  }

  public InferredSchema getSchema() {
    return schema;
  }

  /** Adds new properties with their most frequent type, and widens known ones. */
  public void addValues(String schemaKey, Map<String, List<Object>> valuesByProperty) {
    Map<String, Type> types = getTypes(schemaKey);
    valuesByProperty.forEach(
        (property, values) -> {
          Type knownType = types.get(property);
          Type type =
              knownType == null
                  ? GraphTypes.inferType(values)
                  : GraphTypes.findWiderType(knownType, values);
          if (type != null
              && !property.equals(ColumnDeclaration.ELEMENT_ID)
              && (knownType != null || types.size() < MAXIMUM_PROPERTY_COUNT)) {
            schema.addAttribute(schemaKey, property, type.toString());
            types.put(property, type);
          }
        });
  }

  /** Unrelated types compete only if planners saw different ones first at the same time. */
  SortedMap<String, Type> getTypes(String schemaKey) {
    SortedMap<String, Type> types = new TreeMap<>();
    schema
        .getAttributes(schemaKey)
        .forEach(
            (property, typeNames) ->
                typeNames.stream()
                    // "double precision" follows "bigint".
                    .max(Comparator.naturalOrder())
                    .ifPresent(name -> types.put(property, GraphTypes.parseType(name))));
    return types;
  }

  /**
   * Reads the first elements, and if {@code maySurvey}, surveys a table that is new or has grown.
   */
  void sampleTable(String schemaKey, TableDeclaration table, boolean maySurvey) {
    if (schema.getAttributes(schemaKey).isEmpty()) {
      surveyedCounts.remove(schemaKey);
    }
    String match = "MATCH " + table.formatPattern("entity", "", "");
    String unwind = " UNWIND keys(entity) AS name WITH name, entity[name] AS value RETURN name, ";
    long count = countElements(table);
    addRows(
        schemaKey,
        queries.queryRows(
            match + " WITH entity LIMIT " + SAMPLE_SIZE + unwind + shortenText("value")));
    sampledCounts.put(schemaKey, count);
    if (maySurvey && needsSurvey(schemaKey, count)) {
      surveyedCounts.put(schemaKey, count);
      tryAddRows(
          schemaKey,
          "%s WITH entity LIMIT %d WHERE rand() < $share%smax(value), valueType(value), toIntegerOrNull(value) = value"
              .formatted(match, SURVEY_RANGE, unwind),
          Map.of("share", (double) SURVEY_SIZE / count),
          SURVEY_TIMEOUT);
      if (count > SURVEY_SIZE) {
        searchFractions(
            schemaKey,
            match + " WITH entity LIMIT " + SURVEY_RANGE,
            listIntegerProperties(schemaKey),
            SURVEY_TIMEOUT);
      }
    }
  }

  @Override
  public void sampleNewRows(Table table) {
    GraphTable handle = getHandle(table);
    String schemaKey = requireNonNull(handle.schemaKey());
    long count = countElements(handle.declaration());
    long sampledCount = sampledCounts.getOrDefault(schemaKey, 0L);
    if ((count != sampledCount && Math.min(count, sampledCount) < SAMPLE_SIZE)
        || needsSurvey(schemaKey, count)) {
      sampleTable(schemaKey, handle.declaration(), true);
    }
  }

  @Override
  public boolean isOutdated(Table table) {
    return getTypes(requireNonNull(getHandle(table).schemaKey())).entrySet().stream()
        .map(property -> new TableColumn(property.getKey(), property.getValue(), true))
        .anyMatch(Predicate.not(Set.copyOf(table.columns())::contains));
  }

  private static GraphTable getHandle(Table table) {
    return (GraphTable) requireNonNull(table.handle());
  }

  private long countElements(TableDeclaration table) {
    return Math.min(SURVEY_RANGE, queries.countElements(table));
  }

  private boolean needsSurvey(String schemaKey, long elementCount) {
    return elementCount > SAMPLE_SIZE
        && elementCount > SURVEY_GROWTH_FACTOR * surveyedCounts.getOrDefault(schemaKey, 0L);
  }

  private List<String> listIntegerProperties(String schemaKey) {
    return getTypes(schemaKey).entrySet().stream()
        .filter(entry -> entry.getValue().equals(Type.BIGINT))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public boolean searchFractions(Table table, Set<Integer> columnIndexes, Duration timeout) {
    GraphTable handle = getHandle(table);
    return searchFractions(
        requireNonNull(handle.schemaKey()),
        "MATCH " + handle.declaration().formatPattern("entity", "", ""),
        columnIndexes.stream().map(index -> handle.columns().get(index).property()).toList(),
        timeout);
  }

  /**
   * Widens the properties {@code names} that hold a fraction, or a list with one, in an element of
   * {@code match}. Returns false after {@code timeout}.
   */
  private boolean searchFractions(
      String schemaKey, String match, List<String> names, Duration timeout) {
    String query =
        match
            + " UNWIND [name IN $names WHERE entity[name] IS :: FLOAT NOT NULL OR entity[name] IS :: LIST<FLOAT> NOT NULL] AS name"
            + " WITH name, entity[name] AS value"
            + " WHERE any(one IN [] + value WHERE NOT coalesce(toIntegerOrNull(one) = one, false))"
            + " RETURN name, max(value), valueType(value)";
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!names.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
      try {
        Duration remainingTime = Duration.ofNanos(deadlineNanos - System.nanoTime());
        addRows(schemaKey, queries.queryRows(query, Map.of("names", names), remainingTime));
        return true;
      } catch (SnapshotChangedException _) {
        // An element was deleted during the scan, which starts again.
      } catch (SqlException exception) {
        if (exception.getState() != SqlState.QUERY_CANCELED) {
          throw exception;
        }
        return false;
      }
    }
    return names.isEmpty();
  }

  @Override
  public void searchColumn(Table table, String columnName, long deadlineNanos) {
    GraphTable handle = getHandle(table);
    if (handle.schemaKey() == null) {
      return;
    }
    String query =
        ("MATCH %1$s WHERE entity.%2$s IS NOT NULL RETURN $name, "
                + shortenText("entity.%2$s")
                + " LIMIT ")
            .formatted(
                handle.declaration().formatPattern("entity", "", ""),
                CypherNames.quoteName(columnName));
    Map<String, String> parameters = Map.of("name", columnName);
    Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
    // The first match ends the search for a rare property; more may widen its type.
    if (tryAddRows(handle.schemaKey(), query + 1, parameters, timeout)) {
      tryAddRows(handle.schemaKey(), query + SAMPLE_SIZE, parameters, Duration.ofSeconds(1));
    }
  }

  /** Only the type of a text matters. STARTS WITH is null for any other type. */
  private static String shortenText(String value) {
    return "CASE WHEN " + value + " STARTS WITH '' THEN '' ELSE " + value + " END";
  }

  /** Returns whether {@code query} completed with at least one row. */
  private boolean tryAddRows(
      String schemaKey, String query, Map<String, ?> parameters, Duration timeout) {
    try {
      List<List<?>> rows = queries.queryRows(query, parameters, timeout);
      addRows(schemaKey, rows);
      return !rows.isEmpty();
    } catch (SqlException exception) {
      LOGGER.info("A search for properties ended early: {}", exception.getMessage());
      return false;
    }
  }

  /** Each row starts with a property's name and a value. */
  private void addRows(String schemaKey, List<List<?>> rows) {
    Map<String, List<Object>> values = new TreeMap<>();
    for (List<?> row : rows) {
      values.computeIfAbsent((String) row.getFirst(), _ -> new ArrayList<>()).add(row.get(1));
    }
    addValues(schemaKey, values);
  }
}
