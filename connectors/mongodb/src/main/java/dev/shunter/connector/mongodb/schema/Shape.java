package dev.shunter.connector.mongodb.schema;

import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.bson.BsonBinarySubType;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/** The types and nested fields that sampled values have at one path. */
final class Shape {
  /** The type name of a path at which only nulls or empty arrays were seen. */
  static final String UNKNOWN_TYPE = "unknown";

  static final int MAXIMUM_DEPTH = 4;

  /** A subdocument with more distinct field names is a map, and becomes one jsonb column. */
  static final int MAXIMUM_FLATTENED_FIELD_COUNT = 64;

  /** PostgreSQL's limit. */
  static final int MAXIMUM_COLUMN_COUNT = 1600;

  private final Set<BsonType> types = EnumSet.noneOf(BsonType.class);
  private final Map<String, Shape> fields = new LinkedHashMap<>();
  private final Set<String> widerTypeNames = new TreeSet<>();
  private @Nullable Shape elements;

  /** Tests whether a field name can be part of a path in a query. */
  static boolean isAddressable(String name) {
    return !name.isEmpty() && !name.startsWith("$") && !name.contains(".") && !name.contains("\0");
  }

  void addValue(BsonValue value) {
    addValue(value, 0);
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
      return UNKNOWN_TYPE;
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
          : name.equals("jsonb") || name.equals(UNKNOWN_TYPE) ? name : name + "[]";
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

  /** Returns the shapes that become columns, by path and in order of first occurrence. */
  Map<String, Shape> listLeaves() {
    Map<String, Shape> leaves = new LinkedHashMap<>();
    collectPaths("", leaves, false);
    return leaves;
  }

  /** Returns the shapes of all fields and subdocuments, by path. */
  Map<String, Shape> listPaths() {
    Map<String, Shape> paths = new LinkedHashMap<>();
    collectPaths("", paths, true);
    return paths;
  }

  private void addValue(BsonValue value, int depth) {
    if (!value.isNull()) {
      types.add(value.getBsonType());
    }
    if (value.isDocument() && depth < MAXIMUM_DEPTH) {
      for (Map.Entry<String, BsonValue> field : value.asDocument().entrySet()) {
        if (fields.size() < MAXIMUM_COLUMN_COUNT || fields.containsKey(field.getKey())) {
          fields
              .computeIfAbsent(field.getKey(), _ -> new Shape())
              .addValue(field.getValue(), depth + 1);
        }
      }
    } else if (value.isArray()) {
      Shape elementShape = elements == null ? new Shape() : elements;
      elements = elementShape;
      value.asArray().forEach(element -> elementShape.addValue(element, MAXIMUM_DEPTH));
    } else if (value.isBinary()
        && value.asBinary().getType() != BsonBinarySubType.UUID_STANDARD.getValue()) {
      widerTypeNames.add("bytea");
    } else if (value.isDouble() && !isBigint(value.asDouble().getValue())) {
      widerTypeNames.add("float8");
    } else if (value.isDecimal128() && !isBigint(value.asDecimal128().getValue())) {
      widerTypeNames.add("numeric");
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
    return isOnly(BsonType.DOCUMENT)
        && !fields.isEmpty()
        && fields.size() <= MAXIMUM_FLATTENED_FIELD_COUNT
        && fields.keySet().stream().allMatch(Shape::isAddressable);
  }

  private void collectPaths(String prefix, Map<String, Shape> paths, boolean includesAll) {
    fields.forEach(
        (name, shape) -> {
          if (isAddressable(name) && (includesAll || !shape.isFlattenable())) {
            paths.put(prefix + name, shape);
          }
          if (isAddressable(name) && (includesAll || shape.isFlattenable())) {
            shape.collectPaths(prefix + name + ".", paths, includesAll);
          }
        });
  }
}
