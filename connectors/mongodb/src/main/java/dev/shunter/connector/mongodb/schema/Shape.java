package dev.shunter.connector.mongodb.schema;

import dev.shunter.core.inference.InferredTypes;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.bson.BsonBinarySubType;
import org.bson.BsonDocument;
import org.bson.BsonDocumentReader;
import org.bson.BsonReader;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/** The types and nested fields that sampled values have at one path. */
final class Shape {
  static final int MAXIMUM_DEPTH = 4;

  /** A subdocument with more distinct field names is a map, and becomes one jsonb column. */
  static final int MAXIMUM_FLATTENED_FIELD_COUNT = 64;

  /** PostgreSQL's limit. */
  static final int MAXIMUM_COLUMN_COUNT = 1600;

  /** The literal names that reads of all columns can add. The other half is for ordinary names. */
  static final int MAXIMUM_LITERAL_COLUMN_COUNT = MAXIMUM_COLUMN_COUNT / 2;

  /** Bounds the memory of a sample. A subdocument that needs further shapes becomes a map. */
  private static final int MAXIMUM_SHAPE_COUNT = 20_000;

  /** A field with a longer path is treated as not addressable, which bounds a shape's size. */
  private static final int MAXIMUM_PATH_LENGTH = 1000;

  /** What the shapes of one sample share. */
  private static final class Tree {
    final NavigableSet<String> retainedPaths;
    int shapeCount;
    int literalFieldCount;
    boolean hasOmittedRootField;

    Tree(Collection<String> retainedPaths) {
      this.retainedPaths = new TreeSet<>(retainedPaths);
    }

    /** Tests whether {@code path} is a retained path or an ancestor of one. */
    boolean isRetained(String path) {
      return retainedPaths.contains(path)
          || (retainedPaths.ceiling(path + '.') instanceof String next
              && next.startsWith(path + '.'));
    }
  }

  private final Tree tree;
  private final String path;
  private final Set<BsonType> types = EnumSet.noneOf(BsonType.class);
  private final Map<String, Shape> fields = new LinkedHashMap<>();
  private final Set<String> widerTypeNames = new TreeSet<>();
  private @Nullable Shape elements;

  /** Whether this subdocument is one jsonb column. It then has only its retained fields. */
  private boolean isMap;

  /** Creates an empty sample, which records {@code retainedPaths} even inside a map. */
  Shape(Collection<String> retainedPaths) {
    this(new Tree(retainedPaths), "");
  }

  private Shape(Tree tree, String path) {
    this.tree = tree;
    this.path = path;
  }

  /** Returns the shape of {@code value} without its nested fields. */
  static Shape describeValue(BsonValue value) {
    Shape shape = new Shape(Set.of());
    try (BsonReader reader = new BsonDocumentReader(new BsonDocument("value", value))) {
      reader.readStartDocument();
      reader.readBsonType();
      reader.skipName();
      shape.addValue(reader, MAXIMUM_DEPTH);
    }
    return shape;
  }

  /** Tests whether a field name can be part of a path in a query. */
  static boolean isAddressable(String name) {
    return !name.isEmpty() && !name.startsWith("$") && !name.contains(".") && !name.contains("\0");
  }

  static String formatTopLevelPath(String name) {
    return isAddressable(name) ? name : Field.encodeLiteralName(name);
  }

  /** Reads the bytes of {@code document}, whose decoded form could be many times as large. */
  void addDocument(RawBsonDocument document) {
    try (BsonReader reader = document.asBsonReader()) {
      addFields(reader, 0);
    }
  }

  /** Returns the types that some value needs because bigint or uuid cannot hold it. */
  List<String> listWiderTypeNames() {
    return elements == null || !widerTypeNames.isEmpty()
        ? List.copyOf(widerTypeNames)
        : elements.listWiderTypeNames().stream().map(name -> name + "[]").toList();
  }

  /** Returns the name of the type that holds all values, as a declaration would spell it. */
  String inferTypeName() {
    if (types.isEmpty()) {
      return InferredTypes.UNKNOWN;
    } else if (isOnly(BsonType.INT32, BsonType.INT64)) {
      return "bigint";
    } else if (isOnly(BsonType.INT32, BsonType.INT64, BsonType.DOUBLE)) {
      return "float8";
    } else if (isOnly(BsonType.INT32, BsonType.INT64, BsonType.DECIMAL128)) {
      return "numeric";
    } else if (types.size() > 1) {
      return "jsonb";
    } else if (elements != null) {
      String name = elements.inferTypeName();
      return name.endsWith("[]")
          ? "jsonb"
          : name.equals("jsonb") || name.equals(InferredTypes.UNKNOWN) ? name : name + "[]";
    }
    return switch (types.iterator().next()) {
      case STRING -> "text";
      case OBJECT_ID -> "objectid";
      case BOOLEAN -> "boolean";
      case DATE_TIME -> "timestamptz";
      case BINARY -> widerTypeNames.isEmpty() ? "uuid" : "bytea";
      default -> "jsonb";
    };
  }

  /** Tests whether this is a subdocument whose field names cannot all become columns. */
  boolean isMap() {
    return isMap;
  }

  /** Tests whether the documents have more top-level names than can become columns. */
  boolean hasOmittedRootField() {
    return tree.hasOmittedRootField;
  }

  /** Returns the shapes that become columns, by path and in order of first occurrence. */
  Map<String, Shape> listLeaves() {
    Map<String, Shape> leaves = new LinkedHashMap<>();
    collectPaths(leaves, false);
    return leaves;
  }

  /** Returns the shapes of all fields and subdocuments, by path. */
  Map<String, Shape> listPaths() {
    Map<String, Shape> paths = new LinkedHashMap<>();
    collectPaths(paths, true);
    return paths;
  }

  private void addValue(BsonReader reader, int depth) {
    BsonType type = reader.getCurrentBsonType();
    if (type != BsonType.NULL) {
      types.add(type);
    }
    if (type == BsonType.DOCUMENT && depth < MAXIMUM_DEPTH) {
      addFields(reader, depth);
    } else if (type == BsonType.ARRAY) {
      addElements(reader);
    } else if (type == BsonType.DOUBLE) {
      addWiderType("float8", !isBigint(reader.readDouble()));
    } else if (type == BsonType.DECIMAL128) {
      addWiderType("numeric", !isBigint(reader.readDecimal128()));
    } else {
      addWiderType(
          "bytea",
          type == BsonType.BINARY
              && reader.peekBinarySubType() != BsonBinarySubType.UUID_STANDARD.getValue());
      reader.skipValue();
    }
  }

  private void addWiderType(String typeName, boolean isNeeded) {
    if (isNeeded) {
      widerTypeNames.add(typeName);
    }
  }

  private void addElements(BsonReader reader) {
    Shape elementShape = elements == null ? new Shape(tree, path) : elements;
    elements = elementShape;
    reader.readStartArray();
    while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
      elementShape.addValue(reader, MAXIMUM_DEPTH);
    }
    reader.readEndArray();
  }

  private void addFields(BsonReader reader, int depth) {
    reader.readStartDocument();
    while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
      String name = reader.readName();
      Shape field = fields.containsKey(name) ? fields.get(name) : createField(name);
      if (field == null) {
        reader.skipValue();
      } else {
        field.addValue(reader, Field.isLiteral(field.path) ? MAXIMUM_DEPTH : depth + 1);
      }
    }
    reader.readEndDocument();
  }

  /** Returns null for a field that the sample omits. */
  private @Nullable Shape createField(String name) {
    boolean isRoot = path.isEmpty();
    boolean hasPath = isRoot ? !name.isEmpty() : isAddressable(name);
    String fieldPath = isRoot ? formatTopLevelPath(name) : path + '.' + name;
    boolean isLiteral = isRoot && Field.isLiteral(fieldPath);
    boolean isRecorded =
        hasPath
            && fieldPath.length() <= MAXIMUM_PATH_LENGTH
            && (isRoot
                ? hasRootCapacity(isLiteral)
                : !isMap
                    && fields.size() < MAXIMUM_FLATTENED_FIELD_COUNT
                    && tree.shapeCount < MAXIMUM_SHAPE_COUNT);
    if (!isRecorded && !isRoot && !isMap) {
      convertToMap();
    }
    if (!isRecorded && !(hasPath && tree.isRetained(fieldPath))) {
      tree.hasOmittedRootField |= isRoot && !hasRootCapacity(isLiteral);
      return null;
    }
    Shape field = new Shape(tree, fieldPath);
    fields.put(name, field);
    tree.shapeCount++;
    tree.literalFieldCount += isLiteral ? 1 : 0;
    return field;
  }

  private boolean hasRootCapacity(boolean isLiteral) {
    return isLiteral
        ? tree.literalFieldCount < MAXIMUM_LITERAL_COLUMN_COUNT
        : fields.size() - tree.literalFieldCount < MAXIMUM_COLUMN_COUNT;
  }

  private void convertToMap() {
    isMap = true;
    for (Iterator<Shape> iterator = fields.values().iterator(); iterator.hasNext(); ) {
      Shape field = iterator.next();
      if (!tree.isRetained(field.path)) {
        field.convertToMap();
        iterator.remove();
        tree.shapeCount--;
      }
    }
  }

  private static boolean isBigint(double number) {
    return Math.rint(number) == number && Math.abs(number) < 0x1p63;
  }

  private static boolean isBigint(Decimal128 number) {
    return number.isFinite()
        && new BigDecimal(number.toString()).stripTrailingZeros().scale() <= 0
        && isBigint(number.doubleValue());
  }

  private boolean isOnly(BsonType... allowedTypes) {
    return List.of(allowedTypes).containsAll(types);
  }

  private boolean isFlattenable() {
    return isOnly(BsonType.DOCUMENT) && !fields.isEmpty() && !isMap;
  }

  private void collectPaths(Map<String, Shape> paths, boolean includesAll) {
    for (Shape field : fields.values()) {
      if (includesAll || !field.isFlattenable()) {
        paths.put(field.path, field);
      }
      if (includesAll || field.isFlattenable()) {
        field.collectPaths(paths, includesAll);
      }
    }
  }
}
