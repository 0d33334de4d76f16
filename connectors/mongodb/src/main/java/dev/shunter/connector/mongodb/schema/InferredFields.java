package dev.shunter.connector.mongodb.schema;

import dev.shunter.connector.mongodb.schema.TableDeclaration.ColumnDeclaration;
import dev.shunter.core.connector.InferredNames;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredTypes;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.bson.BsonValue;

/**
 * The columns of one undeclared collection, as a function of its facts. A path's attributes are its
 * position, its first type, and the wider types that later values needed. A value of any other type
 * adds no fact, so it raises an error instead of changing the column. Not thread-safe.
 */
public final class InferredFields {
  private static final String ID_PATH = "_id";
  private static final String POSITION_PREFIX = "#";
  private static final String NULLABLE = "null";

  private final InferredSchema schema;
  private final String schemaKey;
  private final SortedMap<String, Set<String>> attributesByPath;

  /** {@code schemaKey} identifies the collection among the facts of {@code schema}. */
  public InferredFields(InferredSchema schema, String schemaKey) {
    this.schema = schema;
    this.schemaKey = schemaKey;
    attributesByPath = schema.getAttributes(schemaKey);
    attributesByPath.putAll(schema.getAttributes(formatLiteralKey(schemaKey)));
  }

  /** Fields with literal names have their own key, because an older planner would query them. */
  public static String formatLiteralKey(String schemaKey) {
    return "literal:" + schemaKey;
  }

  /** Widens the column at {@code path}, if a wider type holds {@code value}. */
  public void addValue(String path, BsonValue value) {
    if (value.isNull()) {
      addAttribute(path, NULLABLE);
    }
    widenColumn(path, Shape.describeValue(value));
  }

  /** Returns an empty sample that records the paths of all columns, and {@code otherPaths}. */
  Shape createSample(List<String> otherPaths) {
    List<String> paths = new ArrayList<>(otherPaths);
    paths.addAll(attributesByPath.keySet());
    return new Shape(paths);
  }

  public String getSchemaKey() {
    return schemaKey;
  }

  public boolean isEmpty() {
    return attributesByPath.isEmpty();
  }

  /** Returns the paths of the columns that are jsonb only because no value of them was seen. */
  Set<String> findUntypedPaths() {
    return getPaths().stream()
        .filter(path -> getTypeName(path).equals(Shape.UNKNOWN_TYPE))
        .collect(Collectors.toUnmodifiableSet());
  }

  Set<String> getPaths() {
    return isEmpty() ? Set.of(ID_PATH) : attributesByPath.keySet();
  }

  List<String> listIntegerPaths() {
    return attributesByPath.keySet().stream()
        .filter(path -> getTypeName(path).startsWith("bigint"))
        .toList();
  }

  void addSample(Shape documents) {
    documents
        .listLeaves()
        .forEach(
            (path, shape) -> {
              if (!isCovered(path)) {
                addColumn(path, shape);
              }
            });
    documents.listPaths().forEach(this::widenColumn);
  }

  /** Returns the paths for which {@link #addSample} would add a column. */
  List<String> listNewPaths(Shape documents) {
    return documents.listLeaves().keySet().stream()
        .filter(path -> !attributesByPath.containsKey(path) && !isCovered(path))
        .limit(Math.max(0, Shape.MAXIMUM_COLUMN_COUNT - attributesByPath.size()))
        .toList();
  }

  /** Adds the column {@code name}, even if another column holds its parent or its children. */
  void addNamedColumn(Shape documents, String name) {
    documents.listPaths().entrySet().stream()
        .filter(entry -> formatName(entry.getKey()).equals(name))
        .findFirst()
        .ifPresent(entry -> addColumn(entry.getKey(), entry.getValue()));
  }

  /** Returns the columns in order of first occurrence. Only a collection guarantees an id. */
  public List<Field> listFields(String table, boolean isView) {
    List<String> paths = new ArrayList<>(getPaths());
    paths.sort(Comparator.comparingInt(this::getPosition));
    paths = paths.subList(0, Math.min(paths.size(), Shape.MAXIMUM_COLUMN_COUNT));
    // Of fields that appear together, a top-level one keeps its name, and a nested one gets a
    // suffix.
    SequencedMap<String, String> preferredNames = new LinkedHashMap<>();
    paths.stream()
        .sorted(Comparator.comparing(path -> path.contains(".")))
        .forEachOrdered(path -> preferredNames.put(path, formatName(path)));
    Map<String, String> names =
        new InferredNames(schema, schemaKey).assignNames(preferredNames, Set.of());
    List<Field> fields = new ArrayList<>();
    for (String path : paths) {
      String name = Objects.requireNonNull(names.get(path));
      String type = getTypeName(path);
      boolean isId = path.equals(ID_PATH) && !isView && !type.equals("jsonb");
      boolean isNullable = !isId || getAttributes(path).contains(NULLABLE);
      fields.add(
          getTypeName(path).equals(Shape.UNKNOWN_TYPE)
              ? new Field(table, name, path, Type.JSONB, Field.Encoding.UNTYPED, true)
              : new ColumnDeclaration(name, type, ID_PATH, isNullable)
                  .createField(table, false)
                  .withPath(path));
    }
    return List.copyOf(fields);
  }

  private static String formatName(String path) {
    return Field.isLiteral(path) ? Field.decodeLiteralName(path) : path.replace('.', '_');
  }

  /**
   * Tests whether columns hold a parent or children of {@code path}, or its parent is a map. Many
   * literal names, such as host names, are keys of a map too, and would exhaust the column limit.
   */
  private boolean isCovered(String path) {
    if (Field.isLiteral(path)) {
      return attributesByPath.keySet().stream().filter(Field::isLiteral).count()
          >= Shape.MAXIMUM_FLATTENED_FIELD_COUNT;
    }
    for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
      if (!getTypeName(path.substring(0, end)).equals(Shape.UNKNOWN_TYPE)) {
        return true;
      }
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

  private Set<String> listDescendants(String path) {
    return attributesByPath.subMap(path + '.', path + (char) ('.' + 1)).keySet();
  }

  private void addColumn(String path, Shape shape) {
    if (!attributesByPath.containsKey(path)
        && attributesByPath.size() < Shape.MAXIMUM_COLUMN_COUNT) {
      addAttribute(path, POSITION_PREFIX + attributesByPath.size());
      widenColumn(path, shape);
    }
  }

  void widenColumn(String path, Shape shape) {
    if (!attributesByPath.containsKey(path)) {
      return;
    }
    String typeName = getTypeName(path);
    if (typeName.equals(Shape.UNKNOWN_TYPE) && !typeName.equals(shape.inferTypeName())) {
      addAttribute(path, shape.inferTypeName());
    }
    shape.listWiderTypeNames().stream()
        .filter(wider -> typeName.equals(InferredTypes.findNarrowerName(wider)))
        .findFirst()
        .ifPresent(wider -> addAttribute(path, wider));
  }

  /** Several types remain only in facts that were stored in a model format below 4. */
  private String getTypeName(String path) {
    Set<String> names = new HashSet<>(getAttributes(path));
    names.removeIf(name -> name.startsWith(POSITION_PREFIX) || name.equals(NULLABLE));
    getAttributes(path).forEach(name -> names.remove(InferredTypes.findNarrowerName(name)));
    return names.size() > 1 ? "jsonb" : names.stream().findFirst().orElse(Shape.UNKNOWN_TYPE);
  }

  private int getPosition(String path) {
    return getAttributes(path).stream()
        .filter(attribute -> attribute.startsWith(POSITION_PREFIX))
        .mapToInt(attribute -> Integer.parseInt(attribute.substring(POSITION_PREFIX.length())))
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  private Set<String> getAttributes(String path) {
    return attributesByPath.getOrDefault(path, Set.of());
  }

  private void addAttribute(String path, String attribute) {
    schema.addAttribute(
        Field.isLiteral(path) ? formatLiteralKey(schemaKey) : schemaKey, path, attribute);
    attributesByPath.computeIfAbsent(path, _ -> new TreeSet<>()).add(attribute);
  }
}
