package dev.shunter.connector.neo4j.schema;

import static dev.shunter.connector.neo4j.schema.GraphPaths.LABEL_PREFIX;
import static dev.shunter.connector.neo4j.schema.GraphPaths.TYPE_PREFIX;

import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.InferredColumns.InferredColumn;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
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

  /** The entry of the tables' names. That of each table is named by its pattern. */
  private static final String TABLE_NAMES_ENTRY = "tables";

  /** The failures that the data of one table can cause. */
  private static final Set<SqlState> TABLE_FAILURE_STATES =
      Set.of(SqlState.FDW_ERROR, SqlState.OUT_OF_MEMORY);

  private record IndexKey(boolean isNode, String name, String property) {}

  private final String backendName;
  private final GraphQueries queries;
  private final PropertySampler sampler;
  private final InferredCatalog inferredCatalog;
  private final List<UnservedRelation> unservedRelations = new ArrayList<>();
  private final Map<IndexKey, Boolean> uniquenessByIndex = new HashMap<>();
  private final List<UniqueKey> uniqueKeys;
  private final String databaseId;
  private final long startNanos;

  public SchemaReader(String backendName, GraphQueries queries, PropertySampler sampler) {
    this.backendName = backendName;
    this.queries = queries;
    this.sampler = sampler;
    inferredCatalog = sampler.getSchema().getCatalog();
    uniqueKeys = queries.queryRows(UniqueKey.QUERY).stream().map(UniqueKey::parseRow).toList();
    databaseId = (String) queries.queryRows("CALL db.info() YIELD id").getFirst().getFirst();
    startNanos = System.nanoTime();
  }

  public RelationListing listRelations(
      Map<String, TableDeclaration> declared, RelationFilter filter) {
    List<ListedRelation> relations = new ArrayList<>();
    listDeclarations(declared, filter)
        .forEach(
            (name, table) ->
                relations.add(
                    new ListedRelation(
                        new ExposedName(backendName, name),
                        databaseId.hashCode(),
                        table.columns().isEmpty() || hasKey(table))));
    return new RelationListing(relations, Set.of());
  }

  /** Reads the tables that {@code filter} includes, and whose names pass {@code isSelected}. */
  public Discovery readRelations(
      Map<String, TableDeclaration> declared, RelationFilter filter, Predicate<String> isSelected) {
    for (List<?> row : queries.queryRows(INDEX_QUERY)) {
      uniquenessByIndex.put(
          new IndexKey((Boolean) row.get(0), (String) row.get(1), (String) row.get(2)),
          (Boolean) row.get(3));
    }
    Map<String, TableDeclaration> declarations = listDeclarations(declared, filter);
    declarations.keySet().removeIf(isSelected.negate());
    Map<String, SchemaKey> sampledKeys = new TreeMap<>();
    declarations.forEach(
        (name, declaration) -> {
          if (declaration.columns().isEmpty()
              && sampleTable(name, declaration) instanceof SchemaKey key) {
            sampledKeys.put(name, key);
          }
        });
    inferredCatalog.commitProposals(sampledKeys.values(), GraphPaths::formatName);
    List<Table> tables = new ArrayList<>();
    declarations.forEach(
        (name, declaration) -> {
          if (!declaration.columns().isEmpty()) {
            tables.add(createTable(name, declaration, null));
          } else if (sampledKeys.get(name) instanceof SchemaKey key) {
            if (inferredCatalog.findUnservedReason(key) instanceof String reason) {
              unservedRelations.add(new UnservedRelation(backendName, name, reason));
            } else {
              tables.add(createTable(name, declaration, inferredCatalog.getColumns(key)));
            }
          }
        });
    return new Discovery(tables, unservedRelations);
  }

  private Map<String, TableDeclaration> listDeclarations(
      Map<String, TableDeclaration> declared, RelationFilter filter) {
    Map<String, TableDeclaration> declarations = new TreeMap<>(declared);
    declarations.putAll(nameUndeclaredTables(declared, filter));
    declarations.keySet().removeIf(name -> !filter.isIncluded(backendName, name));
    return declarations;
  }

  /** Returns the table names of the labels and types that {@code declared} omits. */
  public static Set<String> listUndeclaredTables(
      GraphQueries queries, Map<String, TableDeclaration> declared) {
    return listUndeclaredPaths(queries, declared, Connector.HEALTH_TIMEOUT).stream()
        .map(path -> Texts.truncateName(GraphPaths.formatName(path)))
        .collect(Collectors.toSet());
  }

  /** Returns the labels and then the types that are in use, and that {@code declared} omits. */
  private static List<String> listUndeclaredPaths(
      GraphQueries queries, Map<String, TableDeclaration> declared, Duration timeout) {
    Set<String> declaredPaths = collectDeclaredPaths(declared);
    return queries.queryRows(NAME_QUERY, Map.of(), timeout).stream()
        .map(row -> ((Boolean) row.getLast() ? LABEL_PREFIX : TYPE_PREFIX) + row.getFirst())
        .filter(path -> !declaredPaths.contains(path))
        .sorted()
        .toList();
  }

  private static Set<String> collectDeclaredPaths(Map<String, TableDeclaration> declared) {
    Set<String> paths = new HashSet<>();
    for (TableDeclaration table : declared.values()) {
      Stream.of(table.label(), table.excludedLabel(), table.startLabel(), table.endLabel())
          .filter(Objects::nonNull)
          .forEach(label -> paths.add(LABEL_PREFIX + label));
      if (table.relationship() != null) {
        paths.add(TYPE_PREFIX + table.relationship());
      }
    }
    return paths;
  }

  /** Returns a table for each other label and type that the database has ever used, by name. */
  private Map<String, TableDeclaration> nameUndeclaredTables(
      Map<String, TableDeclaration> declared, RelationFilter filter) {
    SchemaKey key = new SchemaKey(TABLE_NAMES_ENTRY, databaseId);
    Set<String> declaredPaths = collectDeclaredPaths(declared);
    List<String> paths = listUndeclaredPaths(queries, declared, GraphQueries.DEFAULT_TIMEOUT);
    inferredCatalog.migrateTable(
        key.table(),
        facts ->
            new ReleasedGraph(facts)
                .migrateTableNames(databaseId, paths, declaredPaths, declared.keySet()));
    Map<String, String> tableNames =
        inferredCatalog.commitTableNames(key, paths, GraphPaths::formatName, declared.keySet());
    tableNames.keySet().removeAll(declaredPaths);
    if (inferredCatalog.findRefusalReason(key) instanceof String reason) {
      paths.stream()
          .filter(path -> !tableNames.containsKey(path))
          .map(path -> new UnservedRelation(backendName, GraphPaths.formatName(path), reason))
          .forEach(unservedRelations::add);
    }
    Map<String, TableDeclaration> declarations = new HashMap<>();
    tableNames.forEach(
        (path, tableName) -> {
          String name = GraphPaths.formatName(path);
          // A filter may name a table by its full name, which is truncated here.
          if (tableName.startsWith(name) || filter.isIncluded(backendName, name)) {
            declarations.put(
                tableName,
                path.startsWith(LABEL_PREFIX)
                    ? TableDeclaration.createUndeclared(name, null)
                    : TableDeclaration.createUndeclared(null, name));
          }
        });
    return declarations;
  }

  private Table createTable(
      String name, TableDeclaration declaration, @Nullable InferredColumns inferred) {
    SchemaKey schemaKey = inferred == null ? null : inferred.key();
    UniqueKey uniqueKey = findUniqueKey(declaration);
    List<String> keyNames = hasKey(declaration) ? declaration.primaryKey() : List.of();
    List<TableColumn> columns = new ArrayList<>();
    List<StoredColumn> storedColumns = new ArrayList<>();
    for (ColumnDeclaration column :
        inferred != null ? declareColumns(inferred) : declaration.columns()) {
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
        new GraphTable(declaration, List.copyOf(storedColumns), inferred, uniqueKey));
  }

  private boolean hasKey(TableDeclaration table) {
    return findUniqueKey(table) != null
        || listKeyProperties(table).contains(ColumnDeclaration.ELEMENT_ID);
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

  /** Proposes the columns of {@code table}, and returns its key, or null if it cannot be read. */
  private @Nullable SchemaKey sampleTable(String name, TableDeclaration table) {
    String pattern = table.formatPattern("", "", "");
    UUID identity = UUID.nameUUIDFromBytes((databaseId + pattern).getBytes(StandardCharsets.UTF_8));
    SchemaKey key = new SchemaKey(pattern, identity.toString());
    inferredCatalog.migrateTable(
        pattern, facts -> new ReleasedGraph(facts).migrateColumns(key.identity(), table));
    try {
      sampler.sampleTable(key, table, System.nanoTime() - startNanos < SURVEY_TIMEOUT_NANOS);
    } catch (SnapshotChangedException _) {
      // A sampled element was deleted meanwhile; the known properties stay.
    } catch (SqlException exception) {
      if (!TABLE_FAILURE_STATES.contains(exception.getState())) {
        throw exception;
      }
      unservedRelations.add(
          new UnservedRelation(backendName, name, "it cannot be read: " + exception.getMessage()));
      return null;
    }
    GraphPaths.listIdSources(table)
        .forEach(source -> inferredCatalog.proposeType(key, source.name(), "text"));
    return key;
  }

  /** Returns the element ids, and then the properties in alphabetical order. */
  private static List<ColumnDeclaration> declareColumns(InferredColumns inferred) {
    List<ColumnDeclaration> columns = new ArrayList<>();
    Map<String, ColumnDeclaration> propertyColumns = new TreeMap<>();
    for (InferredColumn column : inferred.columns()) {
      if (GraphPaths.findProperty(column.path()) instanceof String property) {
        propertyColumns.put(
            property, new ColumnDeclaration(column.name(), column.typeName(), property, null));
      } else {
        Source source = Source.valueOf(column.path());
        columns.add(
            new ColumnDeclaration(column.name(), "text", ColumnDeclaration.ELEMENT_ID, source));
      }
    }
    columns.addAll(propertyColumns.values());
    return columns;
  }
}
