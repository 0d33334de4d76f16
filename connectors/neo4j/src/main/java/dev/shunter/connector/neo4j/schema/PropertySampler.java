package dev.shunter.connector.neo4j.schema;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.inference.InferredTypes;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the columns of tables without declared ones: a property's first type, and the float type
 * that later values need instead of an integer one. A value of any other type proposes nothing, so
 * it raises an error instead of changing the column. Thread-safe.
 */
public final class PropertySampler implements InferredSchema.ColumnSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(PropertySampler.class);
  private static final int SAMPLE_SIZE = 1000;
  private static final long SURVEY_SIZE = 50_000;
  private static final long SURVEY_RANGE = 2_000_000;
  private static final double SURVEY_GROWTH_FACTOR = 1.1;
  private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  /** A sample omits a longer list or byte array, which could exceed the memory of a response. */
  private static final int MAXIMUM_LIST_SIZE = 8_000_000;

  /** Continues a query of elements with one row for each of their properties. */
  private static final String PROPERTY_CLAUSES =
      " UNWIND keys(entity) AS name WITH name, " + shortenValue("entity[name]") + " AS value";

  /** Returns one value of each type, and how many have that type. */
  private static final String SUMMARY_CLAUSES =
      PROPERTY_CLAUSES
          + " RETURN name, max(value), count(*), valueType(value), toIntegerOrNull(value) = value";

  /** PostgreSQL's limit, less the element ids. */
  static final int MAXIMUM_PROPERTY_COUNT = 1597;

  private final GraphQueries queries;
  private final InferredSchema schema = new InferredSchema(this);
  private final Map<SchemaKey, TableDeclaration> declarations = new ConcurrentHashMap<>();
  private final Map<SchemaKey, Long> sampledCounts = new ConcurrentHashMap<>();
  private final Map<SchemaKey, Long> surveyedCounts = new ConcurrentHashMap<>();

  /** The number of elements of each table up to which new ones have been read. */
  private final Map<SchemaKey, Long> coveredCounts = new ConcurrentHashMap<>();

  public PropertySampler(GraphQueries queries) {
    this.queries = queries;
  }

  public InferredSchema getSchema() {
    return schema;
  }

  /** Widens the properties whose values, which a query has read, need a wider type. */
  public void addValues(SchemaKey schemaKey, Map<String, List<Object>> valuesByProperty) {
    valuesByProperty.forEach(
        (property, values) -> {
          sampleNonEmptyLists(schemaKey, property);
          addSample(
              schemaKey,
              Map.of(property, values.stream().map(SampledValue::createSingle).toList()));
        });
  }

  /** Lets the most frequent type, instead of one stray value, replace that of empty lists. */
  private void sampleNonEmptyLists(SchemaKey schemaKey, String property) {
    if (InferredTypes.EMPTY_LIST.equals(getTypeNames(schemaKey).get(property))
        && declarations.get(schemaKey) instanceof TableDeclaration table) {
      tryAddRows(
          schemaKey,
          "MATCH %s WHERE entity[$name] <> [] WITH entity LIMIT %d%s"
              .formatted(table.formatPattern("entity", "", ""), SAMPLE_SIZE, SUMMARY_CLAUSES),
          Map.of("name", property),
          SURVEY_TIMEOUT);
    }
  }

  /** Adds new properties with their most frequent type, and widens known ones. */
  private void addSample(SchemaKey schemaKey, Map<String, List<SampledValue>> valuesByProperty) {
    Map<String, String> typeNames = getTypeNames(schemaKey);
    valuesByProperty.forEach(
        (property, values) -> {
          String knownName = typeNames.get(property);
          String typeName =
              knownName == null
                  ? GraphTypes.inferTypeName(values)
                  : GraphTypes.findWiderTypeName(knownName, values);
          if (typeName != null
              && !property.equals(ColumnDeclaration.ELEMENT_ID)
              && (knownName != null || typeNames.size() < MAXIMUM_PROPERTY_COUNT)) {
            schema
                .getCatalog()
                .proposeType(schemaKey, GraphPaths.PROPERTY_PREFIX + property, typeName);
            typeNames.put(property, typeName);
          }
        });
  }

  /** Returns the committed or the proposed type name of each property. */
  private Map<String, String> getTypeNames(SchemaKey schemaKey) {
    Map<String, String> typeNames = new TreeMap<>();
    schema
        .getCatalog()
        .getProposedTypes(schemaKey)
        .forEach(
            (path, typeName) -> {
              if (GraphPaths.findProperty(path) instanceof String property) {
                typeNames.put(property, typeName);
              }
            });
    return typeNames;
  }

  /** Proposes the properties that a query has read; {@code readValues} decide if no sample does. */
  void sampleProperties(GraphTable table, Map<String, List<SampledValue>> readValues) {
    SchemaKey schemaKey = requireNonNull(table.schemaKey());
    List<List<?>> rows =
        tryQueryRows(
            "MATCH %s WHERE any(name IN $names WHERE entity[name] IS NOT NULL) WITH entity LIMIT %d%s"
                .formatted(
                    table.declaration().formatPattern("entity", "", ""),
                    SAMPLE_SIZE,
                    SUMMARY_CLAUSES),
            Map.of("names", List.copyOf(readValues.keySet())),
            SHORT_TIMEOUT);
    addRows(schemaKey, rows);
    // An empty list does not overrule sampled lists that have no SQL type.
    Map<String, List<SampledValue>> decidingValues = new TreeMap<>(readValues);
    for (List<?> row : rows) {
      decidingValues.computeIfPresent(
          (String) row.getFirst(),
          (_, values) -> GraphTypes.inferType(values) == null ? null : values);
    }
    addSample(schemaKey, decidingValues);
  }

  /**
   * Reads the first elements, and if {@code maySurvey}, surveys a table that is new or has grown.
   */
  void sampleTable(SchemaKey schemaKey, TableDeclaration table, boolean maySurvey) {
    declarations.put(schemaKey, table);
    if (getTypeNames(schemaKey).isEmpty()) {
      surveyedCounts.remove(schemaKey);
    }
    String match = "MATCH " + table.formatPattern("entity", "", "");
    long count = countElements(table);
    addRows(
        schemaKey,
        queries.queryRows(
            match
                + " WITH entity LIMIT "
                + SAMPLE_SIZE
                + PROPERTY_CLAUSES
                + " RETURN name, value, 1"));
    sampledCounts.put(schemaKey, count);
    if (maySurvey && needsSurvey(schemaKey, count)) {
      surveyedCounts.put(schemaKey, count);
      tryAddRows(
          schemaKey,
          "%s WITH entity LIMIT %d WHERE rand() < $share%s"
              .formatted(match, SURVEY_RANGE, SUMMARY_CLAUSES),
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
    if (maySurvey) {
      sampleLastElements(schemaKey, table, count);
    }
  }

  /** A scan returns elements in the order of their ids, so most new ones come last. */
  private void sampleLastElements(SchemaKey schemaKey, TableDeclaration table, long count) {
    long coveredCount = coveredCounts.getOrDefault(schemaKey, count);
    if (count > Math.max(coveredCount, SAMPLE_SIZE)) {
      tryAddRows(
          schemaKey,
          "MATCH %s WITH entity SKIP $skip LIMIT %d%s"
              .formatted(table.formatPattern("entity", "", ""), SURVEY_SIZE, SUMMARY_CLAUSES),
          Map.of("skip", Math.max(coveredCount, count - SURVEY_SIZE)),
          SHORT_TIMEOUT);
    }
    coveredCounts.put(schemaKey, count);
  }

  @Override
  public void sampleNewRows(Table table) {
    GraphTable handle = getHandle(table);
    SchemaKey schemaKey = requireNonNull(handle.schemaKey());
    long count = countElements(handle.declaration());
    long sampledCount = sampledCounts.getOrDefault(schemaKey, 0L);
    if ((count != sampledCount && Math.min(count, sampledCount) < SAMPLE_SIZE)
        || needsSurvey(schemaKey, count)) {
      sampleTable(schemaKey, handle.declaration(), true);
    } else {
      sampleLastElements(schemaKey, handle.declaration(), count);
    }
  }

  private static GraphTable getHandle(Table table) {
    return (GraphTable) requireNonNull(table.handle());
  }

  private long countElements(TableDeclaration table) {
    return Math.min(SURVEY_RANGE, queries.countElements(table));
  }

  private boolean needsSurvey(SchemaKey schemaKey, long elementCount) {
    return elementCount > SAMPLE_SIZE
        && elementCount > SURVEY_GROWTH_FACTOR * surveyedCounts.getOrDefault(schemaKey, 0L);
  }

  private List<String> listIntegerProperties(SchemaKey schemaKey) {
    return getTypeNames(schemaKey).entrySet().stream()
        .filter(entry -> GraphTypes.parseType(entry.getValue()).equals(Type.BIGINT))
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
      SchemaKey schemaKey, String match, List<String> names, Duration timeout) {
    String query =
        match
            + " UNWIND [name IN $names WHERE entity[name] IS :: FLOAT NOT NULL OR entity[name] IS :: LIST<FLOAT> NOT NULL] AS name"
            + " WITH name, entity[name] AS value"
            + " WHERE any(one IN [] + value WHERE NOT coalesce(toIntegerOrNull(one) = one, false))"
            + " RETURN name, max(value), count(*), valueType(value)";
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
    if (!(handle.schemaKey() instanceof SchemaKey schemaKey)) {
      return;
    }
    String boundPath =
        schema.getCatalog().getTable(schemaKey.table()).pathsByName().get(columnName);
    String property = boundPath == null ? columnName : GraphPaths.findProperty(boundPath);
    if (property == null) {
      return;
    }
    String query =
        ("MATCH %1$s WHERE entity.%2$s IS NOT NULL RETURN $name, "
                + shortenValue("entity.%2$s")
                + ", 1 LIMIT ")
            .formatted(
                handle.declaration().formatPattern("entity", "", ""),
                CypherNames.quoteName(property));
    Map<String, String> parameters = Map.of("name", property);
    Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
    // The first match ends the search for a rare property; further ones decide its type.
    List<List<?>> rows = new ArrayList<>(tryQueryRows(query + 1, parameters, timeout));
    if (!rows.isEmpty()) {
      rows.addAll(
          tryQueryRows(query + SAMPLE_SIZE, parameters, SHORT_TIMEOUT).stream().skip(1).toList());
      addRows(schemaKey, rows);
    }
  }

  /** Only the type of a text matters. STARTS WITH is null for any other type. */
  static String shortenValue(String value) {
    return ("CASE WHEN %1$s STARTS WITH '' THEN '' WHEN NOT %1$s IS :: LIST<ANY> THEN %1$s"
            + " WHEN %1$s[0] STARTS WITH '' THEN [''] WHEN size(%1$s) <= %2$d THEN %1$s END")
        .formatted(value, MAXIMUM_LIST_SIZE);
  }

  private void tryAddRows(
      SchemaKey schemaKey, String query, Map<String, ?> parameters, Duration timeout) {
    addRows(schemaKey, tryQueryRows(query, parameters, timeout));
  }

  /** Returns no rows after any failure but an outage. */
  private List<List<?>> tryQueryRows(String query, Map<String, ?> parameters, Duration timeout) {
    try {
      return queries.queryRows(query, parameters, timeout);
    } catch (BackendUnavailableException exception) {
      throw exception;
    } catch (SqlException exception) {
      LOGGER.info("A search for properties ended early: {}", exception.getMessage());
      return List.of();
    }
  }

  /** Each row starts with a property's name, a value, and the number of values like it. */
  private void addRows(SchemaKey schemaKey, List<List<?>> rows) {
    Map<String, List<SampledValue>> values = new TreeMap<>();
    for (List<?> row : rows) {
      values
          .computeIfAbsent((String) row.getFirst(), _ -> new ArrayList<>())
          .add(new SampledValue(row.get(1), (Long) row.get(2)));
    }
    addSample(schemaKey, values);
  }
}
