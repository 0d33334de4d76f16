package dev.shunter.connector.mongodb.schema;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.mongodb.schema.TableDeclaration.ColumnDeclaration;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.InferredColumns.InferredColumn;
import dev.shunter.core.inference.InferredTypes;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bson.BsonValue;

/**
 * Proposes the columns of one undeclared collection: a path's first type, and the wider types that
 * later values need. A value of any other type proposes nothing, so it raises an error instead of
 * changing the column. Not thread-safe.
 */
public final class InferredFields {
  private static final String ID_PATH = "_id";

  private final InferredCatalog catalog;
  private final SchemaKey schemaKey;
  private final SortedMap<String, String> typesByPath;

  InferredFields(InferredCatalog catalog, SchemaKey schemaKey) {
    this.catalog = catalog;
    this.schemaKey = schemaKey;
    typesByPath = new TreeMap<>(catalog.getProposedTypes(schemaKey));
    typesByPath.replaceAll((_, typeName) -> InferredTypes.removeNullableSuffix(typeName));
  }

  /** Returns the fields of {@code inferred}; without columns, an untyped id. */
  public static List<Field> createFields(InferredColumns inferred, String table, boolean isView) {
    List<InferredColumn> columns =
        inferred.columns().isEmpty()
            ? List.of(new InferredColumn(ID_PATH, ID_PATH, InferredTypes.UNKNOWN))
            : inferred.columns();
    return columns.stream()
        .limit(Shape.MAXIMUM_COLUMN_COUNT)
        .map(column -> createField(column, table, isView))
        .toList();
  }

  /** Only a collection guarantees an id. */
  private static Field createField(InferredColumn column, String table, boolean isView) {
    String type = InferredTypes.removeNullableSuffix(column.typeName());
    boolean isId = column.path().equals(ID_PATH) && !isView && !type.equals("jsonb");
    boolean isNullable = !isId || !type.equals(column.typeName());
    return type.equals(InferredTypes.UNKNOWN)
        ? new Field(table, column.name(), column.path(), Type.JSONB, Field.Encoding.UNTYPED, true)
        : new ColumnDeclaration(column.name(), type, ID_PATH, isNullable)
            .createField(table, false)
            .withPath(column.path());
  }

  /** Widens the column at {@code path}, if a wider type holds {@code value}. */
  void addValue(String path, BsonValue value) {
    if (value.isNull()) {
      catalog.proposeType(schemaKey, path, getTypeName(path) + InferredTypes.NULLABLE_SUFFIX);
    }
    widenColumn(path, Shape.describeValue(value));
  }

  /** Returns an empty sample that records the paths of all columns, and {@code otherPaths}. */
  Shape createSample(List<String> otherPaths) {
    List<String> paths = new ArrayList<>(otherPaths);
    paths.addAll(typesByPath.keySet());
    return new Shape(paths);
  }

  SchemaKey getSchemaKey() {
    return schemaKey;
  }

  boolean isEmpty() {
    return typesByPath.isEmpty();
  }

  /** Returns the paths of the columns that are jsonb only because no value of them was seen. */
  Set<String> findUntypedPaths() {
    return getPaths().stream()
        .filter(path -> getTypeName(path).equals(InferredTypes.UNKNOWN))
        .collect(Collectors.toUnmodifiableSet());
  }

  Set<String> getPaths() {
    return isEmpty() ? Set.of(ID_PATH) : typesByPath.keySet();
  }

  List<String> listIntegerPaths() {
    return typesByPath.keySet().stream()
        .filter(path -> getTypeName(path).startsWith("bigint"))
        .toList();
  }

  void addSample(Shape documents) {
    documents
        .listLeaves()
        .forEach(
            (path, shape) -> {
              if (!isCovered(path)) {
                addColumn(path, shape.inferTypeName());
              }
            });
    documents.listPaths().forEach(this::widenColumn);
  }

  /** Returns the leaves of {@code documents} of which no column holds any part. */
  List<String> listOmittedPaths(Shape documents) {
    return documents.listLeaves().keySet().stream().filter(this::lacksColumn).toList();
  }

  /** Tests whether each literal name among {@code omittedPaths} can become a column. */
  boolean hasLiteralCapacity(List<String> omittedPaths) {
    long newCount = omittedPaths.stream().filter(Field::isLiteral).count();
    return newCount == 0
        || (countLiteralColumns() + newCount <= Shape.MAXIMUM_LITERAL_COLUMN_COUNT
            && typesByPath.size() + newCount <= Shape.MAXIMUM_COLUMN_COUNT);
  }

  /** Adds a column for each of {@code paths}, which are among those of {@code documents}. */
  void addColumns(Shape documents, List<String> paths) {
    Map<String, Shape> shapes = documents.listPaths();
    paths.forEach(path -> addColumn(path, requireNonNull(shapes.get(path)).inferTypeName()));
  }

  /** Tests whether the column limit has left one of {@code paths} without a column. */
  boolean exceedsColumnLimit(List<String> paths) {
    return typesByPath.size() >= Shape.MAXIMUM_COLUMN_COUNT
        && paths.stream().anyMatch(this::lacksColumn);
  }

  private long countLiteralColumns() {
    return typesByPath.keySet().stream().filter(Field::isLiteral).count();
  }

  /** Returns the paths for which {@link #addSample} would add a column. */
  List<String> listNewPaths(Shape documents) {
    return documents.listLeaves().keySet().stream()
        .filter(path -> !typesByPath.containsKey(path) && !isCovered(path))
        .limit(Math.max(0, Shape.MAXIMUM_COLUMN_COUNT - typesByPath.size()))
        .toList();
  }

  /**
   * Adds a jsonb column for each flattened subdocument in which {@code documents} have fields that
   * {@link #addSample} has given no column.
   */
  void addOverflowingSubdocuments(Shape documents) {
    documents
        .listLeaves()
        .forEach(
            (path, shape) -> {
              if (typesByPath.containsKey(path) || hasTypedParent(path)) {
                return;
              }
              int parentEnd = path.lastIndexOf('.');
              if (!listDescendants(path).isEmpty()) {
                if (shape.isMap()
                    || shape.listPaths().keySet().stream().anyMatch(this::lacksColumn)) {
                  addColumn(path, "jsonb");
                }
              } else if (parentEnd >= 0 && !Field.isLiteral(path)) {
                addSubdocuments(List.of(path.substring(0, parentEnd)));
              }
            });
  }

  /** Returns the path of the dormant name {@code name}, or else the paths that could get it. */
  List<String> listMissingPaths(String name) {
    Map<String, String> pathsByName = catalog.getTable(schemaKey.table()).pathsByName();
    List<String> paths =
        pathsByName.get(name) instanceof String boundPath
            ? List.of(boundPath)
            : DocumentPaths.listCandidatePaths(name).stream()
                .filter(path -> !pathsByName.containsValue(path))
                .toList();
    return paths.contains("") || paths.stream().anyMatch(typesByPath::containsKey)
        ? List.of()
        : paths;
  }

  /**
   * Adds the first of {@code paths}, even if another column holds its parent or its children.
   * Returns false if {@code documents} has none of them.
   */
  boolean addNamedColumn(Shape documents, List<String> paths) {
    var match =
        documents.listPaths().entrySet().stream()
            .filter(entry -> paths.contains(entry.getKey()))
            .findFirst();
    match.ifPresent(entry -> addColumn(entry.getKey(), entry.getValue().inferTypeName()));
    return match.isPresent();
  }

  /** Adds a jsonb column for each of {@code paths} that is a flattened subdocument. */
  void addSubdocuments(List<String> paths) {
    paths.stream()
        .filter(path -> !listDescendants(path).isEmpty())
        .forEach(path -> addColumn(path, "jsonb"));
  }

  /**
   * Tests whether columns hold a parent or children of {@code path}, or its parent is a map. Many
   * literal names, such as host names, are keys of a map too, and would exhaust the column limit.
   */
  private boolean isCovered(String path) {
    if (Field.isLiteral(path)) {
      return countLiteralColumns() >= Shape.MAXIMUM_FLATTENED_FIELD_COUNT;
    }
    if (hasTypedParent(path)) {
      return true;
    }
    int parentEnd = path.lastIndexOf('.');
    long siblingCount =
        parentEnd < 0
            ? 0
            : listDescendants(path.substring(0, parentEnd)).stream()
                .filter(other -> other.lastIndexOf('.') == parentEnd)
                .count();
    return siblingCount >= Shape.MAXIMUM_FLATTENED_FIELD_COUNT || !listDescendants(path).isEmpty();
  }

  /** Tests whether no column holds {@code path}, a parent or a child of it. */
  private boolean lacksColumn(String path) {
    return !typesByPath.containsKey(path)
        && !hasTypedParent(path)
        && listDescendants(path).isEmpty();
  }

  private boolean hasTypedParent(String path) {
    return DocumentPaths.SYNTAX.listParents(path).stream()
        .anyMatch(parent -> !getTypeName(parent).equals(InferredTypes.UNKNOWN));
  }

  private Set<String> listDescendants(String path) {
    return typesByPath.subMap(path + '.', path + (char) ('.' + 1)).keySet();
  }

  private void addColumn(String path, String typeName) {
    if (!typesByPath.containsKey(path) && typesByPath.size() < Shape.MAXIMUM_COLUMN_COUNT) {
      proposeType(path, typeName);
    }
  }

  void widenColumn(String path, Shape shape) {
    String typeName = typesByPath.get(path);
    if (InferredTypes.UNKNOWN.equals(typeName)) {
      proposeType(path, shape.inferTypeName());
    } else if (typeName != null) {
      shape.listWiderTypeNames().stream()
          .filter(wider -> typeName.equals(InferredTypes.findNarrowerName(wider)))
          .findFirst()
          .ifPresent(wider -> proposeType(path, wider));
    }
  }

  private String getTypeName(String path) {
    return typesByPath.getOrDefault(path, InferredTypes.UNKNOWN);
  }

  private void proposeType(String path, String typeName) {
    catalog.proposeType(schemaKey, path, typeName);
    typesByPath.put(path, typeName);
  }
}
