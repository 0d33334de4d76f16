package dev.shunter.connector.mongodb.schema;

import dev.shunter.connector.mongodb.schema.TableDeclaration.ColumnDeclaration;
import dev.shunter.core.connector.InferredNames;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredTypes;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
import java.util.stream.Stream;
import org.bson.BsonValue;

/**
 * The columns of one undeclared collection, as a function of its facts. A path's attributes are its
 * position, its first type, and the wider types that later values needed. A value of any other type
 * adds no fact, so it raises an error instead of changing the column. Not thread-safe.
 */
public final class InferredFields {
  private static final String ID_PATH = "_id";
  private static final String POSITION_PREFIX = "#";
  private static final String NAME_PREFIX = "=";
  private static final String NULLABLE = "null";

  private final InferredSchema schema;
  private final String schemaKey;
  private final SortedMap<String, Set<String>> attributesByPath;

  /** The column names of a replaced collection, by path. */
  private final Map<String, String> inheritedNames = new HashMap<>();

  /** {@code schemaKey} identifies the collection among the facts of {@code schema}. */
  public InferredFields(InferredSchema schema, String schemaKey) {
    this.schema = schema;
    this.schemaKey = schemaKey;
    attributesByPath = schema.getAttributes(schemaKey);
    attributesByPath.putAll(schema.getAttributes(formatLiteralKey(schemaKey)));
    schema
        .getAttributes(formatInheritedKey(schemaKey))
        .forEach(
            (path, names) ->
                inheritedNames.put(path, Collections.min(names).substring(NAME_PREFIX.length())));
  }

  /** Inherited names have their own key, because an older planner would read them as types. */
  public static String formatInheritedKey(String schemaKey) {
    return "inherited:" + schemaKey;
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

  /**
   * Returns the paths without a column that would get the column name {@code name}.
   *
   * @param candidatePaths the paths that flatten to {@code name}
   */
  List<String> listMissingPaths(String name, List<String> candidatePaths) {
    List<String> paths =
        Stream.concat(candidatePaths.stream(), inheritedNames.keySet().stream())
            .filter(path -> getPreferredName(path).equals(name))
            .distinct()
            .toList();
    return paths.stream().anyMatch(attributesByPath::containsKey) ? List.of() : paths;
  }

  /** Adds the first of {@code paths}, even if another column holds its parent or its children. */
  void addNamedColumn(Shape documents, List<String> paths) {
    documents.listPaths().entrySet().stream()
        .filter(entry -> paths.contains(entry.getKey()))
        .findFirst()
        .ifPresent(entry -> addColumn(entry.getKey(), entry.getValue()));
  }

  /**
   * Keeps those column names of the replaced table that a new assignment could change. A name with
   * a suffix is kept even while its field is absent. An empty {@code former} keeps all names.
   */
  void inheritNames(InferredFields former) {
    Map<String, String> names = new HashMap<>(former.inheritedNames);
    List<Field> formerFields = former.listDiscoveredFields();
    if (formerFields.stream().anyMatch(field -> !field.path().equals(ID_PATH))) {
      names.entrySet().removeIf(entry -> entry.getValue().equals(formatName(entry.getKey())));
    }
    for (Field field : formerFields) {
      if (!field.name().equals(field.path()) || field.name().endsWith("_")) {
        names.put(field.path(), field.name());
      }
    }
    names.forEach(
        (path, name) ->
            schema.addAttribute(formatInheritedKey(schemaKey), path, NAME_PREFIX + name));
    inheritedNames.putAll(names);
  }

  /** Omits the paths that no discovery has named: a query may have read them in a replacement. */
  private List<Field> listDiscoveredFields() {
    Set<String> paths = new TreeSet<>(getPaths());
    paths.retainAll(new InferredNames(schema, schemaKey).listKeys());
    return createFields(paths, "", false);
  }

  /** Returns the columns in order of first occurrence. Only a collection guarantees an id. */
  public List<Field> listFields(String table, boolean isView) {
    return createFields(getPaths(), table, isView);
  }

  int getColumnCount() {
    return Math.min(getPaths().size(), Shape.MAXIMUM_COLUMN_COUNT);
  }

  private List<Field> createFields(Set<String> selectedPaths, String table, boolean isView) {
    List<String> paths = new ArrayList<>(selectedPaths);
    paths.sort(Comparator.comparingInt(this::getPosition));
    paths = paths.subList(0, Math.min(paths.size(), Shape.MAXIMUM_COLUMN_COUNT));
    // Of fields that appear together, one with an inherited name has precedence, then a top-level
    // one.
    SequencedMap<String, String> preferredNames = new LinkedHashMap<>();
    paths.stream()
        .sorted(
            Comparator.comparing((String path) -> !inheritedNames.containsKey(path))
                .thenComparing(path -> path.contains(".")))
        .forEachOrdered(path -> preferredNames.put(path, getPreferredName(path)));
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

  private String getPreferredName(String path) {
    return inheritedNames.getOrDefault(path, formatName(path));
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
