package dev.shunter.connector.mongodb.schema;

import dev.shunter.core.inference.InferredTypes;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;

/**
 * Where a column lies in a document, and how it is stored there.
 *
 * @param path field names separated by dots, or the result of {@link #encodeLiteralName}
 * @param type the SQL type; a numeric scale is that of the returned values
 * @param isNullable false if a null or missing field is an error
 */
public record Field(
    String table, String name, String path, Type type, Encoding encoding, boolean isNullable) {
  /** The relation between a BSON value and the SQL value. */
  public enum Encoding {
    /** The BSON counterpart of the SQL type. */
    NATIVE,
    /** An ObjectId, as 24 lower-case hexadecimal digits. */
    OBJECT_ID,
    /** An array of a sum of the field's type and a count, as their numeric quotient. */
    AVERAGE,
    /** Null or an empty array, as jsonb. Any other value is a mismatch, which types the column. */
    UNTYPED,

    /** The two integers that identify a document in a copy, from its {@code _id}. */
    ROW_ID_LOW,
    ROW_ID_HIGH
  }

  /** Describes a value that a pipeline computes. */
  public static Field createComputed(Type type, boolean isNullable) {
    return new Field("", "", "", type, Encoding.NATIVE, isNullable);
  }

  public boolean isComputed() {
    return table.isEmpty();
  }

  public boolean isRowId() {
    return encoding == Encoding.ROW_ID_LOW || encoding == Encoding.ROW_ID_HIGH;
  }

  public Field withPath(String newPath) {
    return new Field(table, name, newPath, type, encoding, isNullable);
  }

  public Field withType(Type newType) {
    return new Field(table, name, path, newType, encoding, isNullable);
  }

  /** Tests whether {@code value} gives this field its first type. */
  public boolean isTypedBy(BsonValue value) {
    return encoding == Encoding.UNTYPED
        && !Shape.describeValue(value).inferTypeName().equals(InferredTypes.UNKNOWN);
  }

  public Field withNulls() {
    return new Field(table, name, path, type, encoding, true);
  }

  public List<String> splitPath() {
    return isLiteral(path) ? List.of(decodeLiteralName(path)) : List.of(path.split("\\.", -1));
  }

  /**
   * Returns the stand-in for the path of a top-level field whose {@code name} has a dot or a
   * leading dollar sign. It has no dot, and no query can use it.
   */
  static String encodeLiteralName(String name) {
    return "$" + name.replace("%", "%25").replace(".", "%2E");
  }

  static String decodeLiteralName(String path) {
    return path.substring(1).replace("%2E", ".").replace("%25", "%");
  }

  /** Returns the aggregation expression of the value at {@code path}. */
  public static BsonValue createExpression(String path) {
    return isLiteral(path)
        ? new BsonDocument(
            "$getField", new BsonDocument("$literal", new BsonString(decodeLiteralName(path))))
        : new BsonString("$" + path);
  }

  static boolean isLiteral(String path) {
    return path.startsWith("$");
  }

  /**
   * Tests whether only an aggregation expression, and no query or projection, can name the field.
   */
  public boolean hasLiteralName() {
    return isLiteral(path);
  }

  /** Tests whether MongoDB can compare the values; the others only pass through a pipeline. */
  public boolean isComparable() {
    return encoding != Encoding.AVERAGE && !isRowId() && !getAcceptedTypes().isEmpty();
  }

  /** Returns the BSON types of which some values fit, for a comparable field. */
  public Set<BsonType> getAcceptedTypes() {
    if (encoding == Encoding.OBJECT_ID) {
      return Set.of(BsonType.OBJECT_ID);
    }
    return switch (type.kind()) {
      case BOOLEAN -> Set.of(BsonType.BOOLEAN);
      case SMALLINT, INTEGER, BIGINT ->
          Set.of(BsonType.INT32, BsonType.INT64, BsonType.DOUBLE, BsonType.DECIMAL128);
      case DOUBLE -> Set.of(BsonType.INT32, BsonType.INT64, BsonType.DOUBLE);
      case NUMERIC -> Set.of(BsonType.INT32, BsonType.INT64, BsonType.DECIMAL128);
      case TEXT, VARCHAR -> Set.of(BsonType.STRING);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Set.of(BsonType.DATE_TIME);
      default -> Set.of();
    };
  }

  /** Returns the BSON types of which all values fit, for a comparable field. */
  public Set<BsonType> getExactTypes() {
    return switch (type.kind()) {
      case SMALLINT, DATE -> Set.of();
      case NUMERIC -> type.precision() == Type.UNCONSTRAINED ? getAcceptedTypes() : Set.of();
      case INTEGER -> Set.of(BsonType.INT32);
      case BIGINT -> Set.of(BsonType.INT32, BsonType.INT64);
      case DOUBLE -> Set.of(BsonType.INT32, BsonType.DOUBLE);
      default -> getAcceptedTypes();
    };
  }

  /** Returns a query for the values of a wrong BSON type that an index can find. */
  public BsonDocument selectWrongTypes() {
    // An index cannot be searched for arrays, and it files the two obsolete types under others.
    Set<BsonType> skippedTypes =
        EnumSet.of(
            BsonType.ARRAY,
            BsonType.SYMBOL,
            BsonType.UNDEFINED,
            BsonType.MIN_KEY,
            BsonType.MAX_KEY);
    skippedTypes.addAll(getAcceptedTypes());
    if (skippedTypes.contains(BsonType.INT32)) {
      skippedTypes.addAll(List.of(BsonType.DOUBLE, BsonType.DECIMAL128));
    }
    return new BsonDocument(
        path, new BsonDocument("$type", BsonTypes.listOtherNames(skippedTypes)));
  }

  public boolean isTemporal() {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  /** Returns the largest value of an integer type; the smallest is its complement. */
  public long getMaximumInteger() {
    return switch (type.kind()) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }
}
