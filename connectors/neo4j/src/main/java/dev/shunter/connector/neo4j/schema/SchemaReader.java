package dev.shunter.connector.neo4j.schema;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.InferredNames;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the declared tables, and a sampled table for every other label and relationship type. */
public final class SchemaReader {
  /** Queries wait for discoveries, so after this time further surveys are left to the next one. */
  private static final long SURVEY_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** The types in which distinct stored values stay distinct. */
  private static final Set<Type> KEY_TYPES =
      Set.of(Type.BOOLEAN, Type.SMALLINT, Type.INTEGER, Type.BIGINT, Type.TEXT, Type.DATE);

  private static final String INDEX_QUERY =
      """
      SHOW RANGE INDEXES YIELD entityType, labelsOrTypes, properties, owningConstraint, state
      WHERE state = 'ONLINE' AND size(properties) = 1
      RETURN entityType = 'NODE', labelsOrTypes[0], properties[0], owningConstraint IS NOT NULL
      """;

  private static final String NAME_QUERY =
      """
      CALL db.labels() YIELD label AS name RETURN name, true AS isLabel
      UNION ALL
      CALL db.relationshipTypes() YIELD relationshipType AS name
      RETURN name, false AS isLabel
      """;

  private static final String LABEL_PREFIX = "label:";
  private static final String TYPE_PREFIX = "type:";
  private static final String PROPERTY_PREFIX = "property:";

  /** The failures that the data of one table can cause. */
  private static final Set<SqlState> TABLE_FAILURE_STATES =
      Set.of(SqlState.FDW_ERROR, SqlState.OUT_OF_MEMORY);

  private record IndexKey(boolean isNode, String name, String property) {}

  private final String backendName;
  private final GraphQueries queries;
  private final PropertySampler sampler;
  private final Map<IndexKey, Boolean> uniquenessByIndex = new HashMap<>();
  private final List<UniqueKey> uniqueKeys;
  private final String databaseId;
  private final long startNanos;

  public SchemaReader(String backendName, GraphQueries queries, PropertySampler sampler) {
    this.backendName = backendName;
    this.queries = queries;
    this.sampler = sampler;
    uniqueKeys = queries.queryRows(UniqueKey.QUERY).stream().map(UniqueKey::parseRow).toList();
    databaseId = (String) queries.queryRows("CALL db.info() YIELD id").getFirst().getFirst();
    startNanos = System.nanoTime();
  }

  public Discovery readRelations(Map<String, TableDeclaration> declared, RelationFilter filter) {
    for (List<?> row : queries.queryRows(INDEX_QUERY)) {
      uniquenessByIndex.put(
          new IndexKey((Boolean) row.get(0), (String) row.get(1), (String) row.get(2)),
          (Boolean) row.get(3));
    }
    Set<@Nullable String> mentionedLabels = collectLabels(declared);
    Set<@Nullable String> mentionedTypes = collectTypes(declared);
    InferredNames names = new InferredNames(sampler.getSchema(), databaseId);
    SequencedMap<String, String> preferredNames = new LinkedHashMap<>();
    for (String label : listNames("CALL db.labels()", names, LABEL_PREFIX, mentionedLabels)) {
      preferredNames.put(LABEL_PREFIX + label, label);
    }
    for (String type :
        listNames("CALL db.relationshipTypes()", names, TYPE_PREFIX, mentionedTypes)) {
      preferredNames.put(TYPE_PREFIX + type, type);
    }
    Map<String, TableDeclaration> declarations = new TreeMap<>(declared);
    names
        .assignNames(preferredNames, declared.keySet())
        .forEach(
            (key, tableName) -> {
              String name = requireNonNull(preferredNames.get(key));
              // A filter may name a table by its full name, which is truncated here.
              if (tableName.startsWith(name) || filter.isIncluded(backendName, name)) {
                declarations.put(
                    tableName,
                    key.startsWith(LABEL_PREFIX)
                        ? TableDeclaration.createUndeclared(name, null)
                        : TableDeclaration.createUndeclared(null, name));
              }
            });
    declarations.keySet().removeIf(name -> !filter.isIncluded(backendName, name));
    List<Table> tables = new ArrayList<>();
    List<UnservedRelation> unservedRelations = new ArrayList<>();
    declarations.forEach(
        (name, declaration) -> {
          try {
            tables.add(createTable(name, declaration));
          } catch (SqlException exception) {
            if (!TABLE_FAILURE_STATES.contains(exception.getState())) {
              throw exception;
            }
            unservedRelations.add(
                new UnservedRelation(
                    backendName, name, "it cannot be read: " + exception.getMessage()));
          }
        });
    return new Discovery(tables, unservedRelations);
  }

  /** Returns the table names of the labels and types that {@code declared} omits. */
  public static Set<String> listUndeclaredTables(
      GraphQueries queries, Map<String, TableDeclaration> declared) {
    Set<@Nullable String> labels = collectLabels(declared);
    Set<@Nullable String> types = collectTypes(declared);
    return queries.queryRows(NAME_QUERY, Map.of(), Connector.HEALTH_TIMEOUT).stream()
        .filter(row -> !((Boolean) row.getLast() ? labels : types).contains(row.getFirst()))
        .map(row -> Texts.truncateName((String) row.getFirst()))
        .collect(Collectors.toSet());
  }

  private static Set<@Nullable String> collectLabels(Map<String, TableDeclaration> declared) {
    Set<@Nullable String> labels = new HashSet<>();
    for (TableDeclaration table : declared.values()) {
      labels.add(table.label());
      labels.add(table.excludedLabel());
      labels.add(table.startLabel());
      labels.add(table.endLabel());
    }
    return labels;
  }

  private static Set<@Nullable String> collectTypes(Map<String, TableDeclaration> declared) {
    Set<@Nullable String> types = new HashSet<>();
    declared.values().forEach(table -> types.add(table.relationship()));
    return types;
  }

  /** {@code query} lists only the names in use, but a table outlasts its last element. */
  private List<String> listNames(
      String query, InferredNames names, String keyPrefix, Set<@Nullable String> excludedNames) {
    return Stream.concat(
            queries.queryRows(query).stream().map(row -> (String) row.getFirst()),
            names.listKeys().stream()
                .filter(key -> key.startsWith(keyPrefix))
                .map(key -> key.substring(keyPrefix.length())))
        .distinct()
        .filter(name -> !excludedNames.contains(name))
        .sorted()
        .toList();
  }

  private Table createTable(String name, TableDeclaration declaration) {
    String schemaKey = declaration.columns().isEmpty() ? computeSchemaKey(declaration) : null;
    UniqueKey uniqueKey = findUniqueKey(declaration);
    boolean hasKey =
        uniqueKey != null || listKeyProperties(declaration).contains(ColumnDeclaration.ELEMENT_ID);
    List<String> keyNames = hasKey ? declaration.primaryKey() : List.of();
    List<TableColumn> columns = new ArrayList<>();
    List<StoredColumn> storedColumns = new ArrayList<>();
    for (ColumnDeclaration column :
        schemaKey != null ? sampleColumns(schemaKey, declaration) : declaration.columns()) {
      Type type = GraphTypes.parseType(column.type());
      StoredColumn stored =
          new StoredColumn(
              String.join(".", backendName, name, column.name()),
              column.getSource(),
              column.getProperty(),
              findIndex(declaration, column, type),
              keyNames.contains(column.name()),
              schemaKey);
      storedColumns.add(stored);
      columns.add(new TableColumn(column.name(), type, !stored.isElementId()));
    }
    List<String> columnNames = columns.stream().map(TableColumn::name).toList();
    List<Integer> primaryKey =
        schemaKey != null ? List.of(0) : keyNames.stream().map(columnNames::indexOf).toList();
    List<List<Integer>> accessPaths =
        IntStream.range(0, columns.size())
            .filter(
                index ->
                    storedColumns.get(index).isElementId()
                        || storedColumns.get(index).index() != null)
            .mapToObj(List::of)
            .toList();
    return new Table(
        backendName,
        backendName,
        name,
        List.copyOf(columns),
        primaryKey,
        accessPaths,
        new GraphTable(declaration, List.copyOf(storedColumns), schemaKey, uniqueKey));
  }

  private String computeSchemaKey(TableDeclaration table) {
    return UUID.nameUUIDFromBytes(
            (databaseId + table.formatPattern("", "", "")).getBytes(StandardCharsets.UTF_8))
        .toString();
  }

  /** Returns a constraint that makes the declared primary key unique. */
  private @Nullable UniqueKey findUniqueKey(TableDeclaration table) {
    return uniqueKeys.stream()
        .filter(key -> key.isNode() == table.isNode(Source.ENTITY))
        .filter(key -> key.name().equals(table.getName(Source.ENTITY)))
        .filter(key -> listKeyProperties(table).containsAll(key.properties()))
        .findFirst()
        .orElse(null);
  }

  private static List<String> listKeyProperties(TableDeclaration table) {
    return table.columns().stream()
        .filter(
            column ->
                table.primaryKey().contains(column.name()) && column.getSource() == Source.ENTITY)
        .filter(column -> KEY_TYPES.contains(GraphTypes.parseType(column.type())))
        .map(ColumnDeclaration::getProperty)
        .toList();
  }

  private @Nullable GraphIndex findIndex(
      TableDeclaration table, ColumnDeclaration column, Type type) {
    String name = table.getName(column.getSource());
    if (name == null) {
      return null;
    }
    IndexKey key = new IndexKey(table.isNode(column.getSource()), name, column.getProperty());
    Boolean isUnique = uniquenessByIndex.get(key);
    return isUnique == null ? null : new GraphIndex(key.isNode, name, key.property, isUnique, type);
  }

  /** Returns the element ids, and then the sampled properties in alphabetical order. */
  private List<ColumnDeclaration> sampleColumns(String schemaKey, TableDeclaration table) {
    try {
      sampler.sampleTable(schemaKey, table, System.nanoTime() - startNanos < SURVEY_TIMEOUT_NANOS);
    } catch (SnapshotChangedException _) {
      // A sampled element was deleted meanwhile; the known properties stay.
    }
    Map<String, Type> types = sampler.getTypes(schemaKey);
    List<Source> sources =
        table.label() == null ? List.of(Source.values()) : List.of(Source.ENTITY);
    SequencedMap<String, String> preferredNames = new LinkedHashMap<>();
    types.keySet().forEach(property -> preferredNames.put(PROPERTY_PREFIX + property, property));
    sources.forEach(source -> preferredNames.put(source.name(), getIdColumnName(source)));
    Map<String, String> names =
        new InferredNames(sampler.getSchema(), schemaKey).assignNames(preferredNames, Set.of());
    List<ColumnDeclaration> columns = new ArrayList<>();
    for (Source source : sources) {
      String name = requireNonNull(names.get(source.name()));
      columns.add(new ColumnDeclaration(name, "text", ColumnDeclaration.ELEMENT_ID, source));
    }
    types.forEach(
        (property, type) -> {
          String name = requireNonNull(names.get(PROPERTY_PREFIX + property));
          columns.add(new ColumnDeclaration(name, type.toString(), property, null));
        });
    return columns;
  }

  private static String getIdColumnName(Source source) {
    return switch (source) {
      case ENTITY -> "element_id";
      case START -> "start_element_id";
      case END -> "end_element_id";
    };
  }
}
