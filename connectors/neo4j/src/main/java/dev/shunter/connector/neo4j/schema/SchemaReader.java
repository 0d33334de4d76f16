package dev.shunter.connector.neo4j.schema;

import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the declared tables, and a sampled table for every other label and relationship type. */
public final class SchemaReader {
  private static final int SAMPLE_SIZE = 1000;
  private static final String INDEX_QUERY =
      """
      SHOW RANGE INDEXES YIELD entityType, labelsOrTypes, properties, owningConstraint, state
      WHERE state = 'ONLINE' AND size(properties) = 1
      RETURN entityType = 'NODE', labelsOrTypes[0], properties[0], owningConstraint IS NOT NULL
      """;

  private record IndexKey(boolean isNode, String name, String property) {}

  private final String backendName;
  private final Function<String, List<List<?>>> database;
  private final Map<IndexKey, Boolean> uniquenessByIndex = new HashMap<>();

  /** {@code database} returns the rows of a Cypher query. */
  public SchemaReader(String backendName, Function<String, List<List<?>>> database) {
    this.backendName = backendName;
    this.database = database;
  }

  public List<Table> readTables(Map<String, TableDeclaration> declared) {
    for (List<?> row : database.apply(INDEX_QUERY)) {
      uniquenessByIndex.put(
          new IndexKey((Boolean) row.get(0), (String) row.get(1), (String) row.get(2)),
          (Boolean) row.get(3));
    }
    Set<@Nullable String> mentionedLabels = new HashSet<>();
    Set<@Nullable String> mentionedTypes = new HashSet<>();
    for (TableDeclaration table : declared.values()) {
      mentionedLabels.add(table.label());
      mentionedLabels.add(table.excludedLabel());
      mentionedLabels.add(table.startLabel());
      mentionedLabels.add(table.endLabel());
      mentionedTypes.add(table.relationship());
    }
    Map<String, TableDeclaration> declarations = new TreeMap<>(declared);
    for (String label : listNames("CALL db.labels()", mentionedLabels)) {
      declarations.put(
          chooseUnusedName(label, declarations.keySet()),
          TableDeclaration.createUndeclared(label, null));
    }
    for (String type : listNames("CALL db.relationshipTypes()", mentionedTypes)) {
      declarations.put(
          chooseUnusedName(type, declarations.keySet()),
          TableDeclaration.createUndeclared(null, type));
    }
    return declarations.entrySet().stream()
        .map(entry -> createTable(entry.getKey(), entry.getValue()))
        .toList();
  }

  private List<String> listNames(String query, Set<@Nullable String> excludedNames) {
    return database.apply(query).stream()
        .map(row -> (String) row.getFirst())
        .filter(name -> !excludedNames.contains(name))
        .sorted()
        .toList();
  }

  private Table createTable(String name, TableDeclaration declaration) {
    boolean isSampled = declaration.columns().isEmpty();
    List<TableColumn> columns = new ArrayList<>();
    List<StoredColumn> storedColumns = new ArrayList<>();
    for (ColumnDeclaration column :
        isSampled ? sampleColumns(declaration) : declaration.columns()) {
      Type type = GraphTypes.parseType(column.type());
      StoredColumn stored =
          new StoredColumn(
              column.getSource(), column.getProperty(), findIndex(declaration, column, type));
      storedColumns.add(stored);
      columns.add(new TableColumn(column.name(), type, !stored.isElementId()));
    }
    List<String> columnNames = columns.stream().map(TableColumn::name).toList();
    List<Integer> primaryKey =
        isSampled
            ? List.of(0)
            : declaration.primaryKey().stream().map(columnNames::indexOf).toList();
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
        new GraphTable(declaration, List.copyOf(storedColumns)));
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
  private List<ColumnDeclaration> sampleColumns(TableDeclaration table) {
    Map<String, List<Object>> samples = new TreeMap<>();
    String query =
        "MATCH "
            + table.formatPattern("entity", "", "")
            + " RETURN properties(entity) LIMIT "
            + SAMPLE_SIZE;
    for (List<?> row : database.apply(query)) {
      ((Map<?, ?>) row.getFirst())
          .forEach(
              (key, value) ->
                  samples.computeIfAbsent((String) key, _ -> new ArrayList<>()).add(value));
    }
    List<ColumnDeclaration> columns = new ArrayList<>();
    for (Source source :
        table.label() == null ? List.of(Source.values()) : List.of(Source.ENTITY)) {
      String name =
          switch (source) {
            case ENTITY -> "element_id";
            case START -> "start_element_id";
            case END -> "end_element_id";
          };
      columns.add(
          new ColumnDeclaration(
              chooseUnusedName(name, samples.keySet()),
              "text",
              ColumnDeclaration.ELEMENT_ID,
              source));
    }
    samples.forEach(
        (property, values) -> {
          Type type = GraphTypes.inferType(values);
          if (type != null && !property.equals(ColumnDeclaration.ELEMENT_ID)) {
            columns.add(new ColumnDeclaration(property, type.toString(), null, null));
          }
        });
    return columns;
  }

  private static String chooseUnusedName(String name, Set<String> usedNames) {
    return usedNames.contains(name) ? chooseUnusedName(name + "_", usedNames) : name;
  }
}
