package dev.shunter.core.type;

import static dev.shunter.core.error.SqlState.CANNOT_COERCE;
import static dev.shunter.core.error.SqlState.DATATYPE_MISMATCH;
import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static dev.shunter.core.error.SqlState.INVALID_TEXT_REPRESENTATION;
import static dev.shunter.core.error.SqlState.SYNTAX_ERROR;
import static dev.shunter.core.error.SqlState.UNDEFINED_FUNCTION;

import dev.shunter.core.error.OpaqueTypeException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.TypeKind.Storage;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Type names, modifiers and coercion rules. */
public final class Types {
  private static final int MODIFIER_HEADER = 4;
  private static final int MAXIMUM_NUMERIC_PRECISION = 1000;
  private static final int MAXIMUM_STRING_LENGTH = 10_485_760;
  private static final int MAXIMUM_TIME_PRECISION = 6;
  private static final int INTERVAL_FULL_RANGE = 0x7fff << 16;

  /** The kinds of numbers, each of which converts implicitly to the later ones. */
  public static final List<TypeKind> NUMBER_WIDENING_ORDER =
      List.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE);

  private static final Map<String, Type> TYPES_BY_NAME = new HashMap<>();
  private static final Map<Integer, Type> TYPES_BY_OID = new HashMap<>();

  static {
    for (TypeKind kind : TypeKind.values()) {
      if (kind.isCompleteType()) {
        Type type = Type.of(kind);
        TYPES_BY_NAME.put(kind.getSqlName(), type);
        TYPES_BY_NAME.put(kind.getCatalogName(), type);
        TYPES_BY_OID.put(type.getCatalogOid(), type);
        if (kind.getArrayOid() != 0) {
          TYPES_BY_NAME.put("_" + kind.getCatalogName(), Type.createArray(type));
          TYPES_BY_OID.put(Type.createArray(type).getCatalogOid(), Type.createArray(type));
        }
      }
    }
    TYPES_BY_NAME.putAll(
        Map.of(
            "int",
            Type.INTEGER,
            "decimal",
            Type.NUMERIC,
            "dec",
            Type.NUMERIC,
            "float",
            Type.DOUBLE));
  }

  private Types() {}

  /** Looks up a lower-case catalog or SQL name. {@code char} is the single-byte type. */
  public static @Nullable Type findByName(String name) {
    return TYPES_BY_NAME.get(name);
  }

  public static @Nullable Type findByOid(int oid) {
    return TYPES_BY_OID.get(oid);
  }

  /** Looks up a type and applies an {@code atttypmod}, where -1 means none. */
  public static @Nullable Type findByOid(int oid, int typeModifier) {
    Type type = findByOid(oid);
    return type == null || typeModifier < 0 ? type : decodeModifier(type, typeModifier);
  }

  private static Type decodeModifier(Type type, int typeModifier) {
    int payload = typeModifier - MODIFIER_HEADER;
    return switch (type.kind()) {
      case ARRAY -> Type.createArray(decodeModifier(type.getElementType(), typeModifier));
      case NUMERIC -> {
        boolean hasNegativeScale = (payload & 0x400) != 0;
        yield hasNegativeScale ? type : Type.createNumeric(payload >> 16, payload & 0x3ff);
      }
      case VARCHAR, BPCHAR -> withPrecision(type, payload);
      case TIME, TIMESTAMP, TIMESTAMPTZ -> withPrecision(type, typeModifier);
      case INTERVAL -> withPrecision(type, (short) typeModifier);
      default -> type;
    };
  }

  /** Applies the parenthesized numbers of a type name, such as 12 and 2 of numeric(12,2). */
  public static Type applyModifiers(Type type, List<Integer> modifiers) {
    if (modifiers.isEmpty()) {
      return type;
    }
    int precision = modifiers.getFirst();
    if (modifiers.size() > (type.kind() == TypeKind.NUMERIC ? 2 : 1)
        && type.kind() != TypeKind.ARRAY) {
      throw new SqlException(INVALID_PARAMETER_VALUE, "invalid type modifier");
    }
    return switch (type.kind()) {
      case ARRAY -> Type.createArray(applyModifiers(type.getElementType(), modifiers));
      case NUMERIC -> {
        int scale = modifiers.size() > 1 ? modifiers.get(1) : 0;
        checkModifier("NUMERIC precision", precision, 1, MAXIMUM_NUMERIC_PRECISION);
        checkModifier(
            "NUMERIC scale", scale, -MAXIMUM_NUMERIC_PRECISION, MAXIMUM_NUMERIC_PRECISION);
        if (scale < 0) {
          throw SqlException.createUnsupported("a negative numeric scale");
        }
        yield Type.createNumeric(precision, scale);
      }
      case VARCHAR, BPCHAR -> {
        checkModifier("length for type " + type, precision, 1, MAXIMUM_STRING_LENGTH);
        yield withPrecision(type, precision);
      }
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> {
        checkModifier("precision for type " + type, precision, 0, Integer.MAX_VALUE);
        yield withPrecision(type, Math.min(precision, MAXIMUM_TIME_PRECISION));
      }
      default ->
          throw new SqlException(
              SYNTAX_ERROR, "type modifier is not allowed for type \"" + type + "\"");
    };
  }

  private static void checkModifier(String description, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new SqlException(
          INVALID_PARAMETER_VALUE,
          "%s %d must be between %d and %d".formatted(description, value, minimum, maximum));
    }
  }

  private static Type withPrecision(Type type, int precision) {
    return new Type(type.kind(), precision, Type.UNCONSTRAINED, List.of());
  }

  /** Returns the {@code atttypmod} of {@code type}, or -1. */
  public static int getTypeModifier(Type type) {
    if (type.kind() == TypeKind.ARRAY) {
      return getTypeModifier(type.getElementType());
    }
    if (type.precision() == Type.UNCONSTRAINED) {
      return -1;
    }
    return switch (type.kind()) {
      case NUMERIC -> ((type.precision() << 16) | type.scale()) + MODIFIER_HEADER;
      case VARCHAR, BPCHAR -> type.precision() + MODIFIER_HEADER;
      case INTERVAL -> INTERVAL_FULL_RANGE | type.precision();
      default -> type.precision();
    };
  }

  /** Returns {@code pg_type.typlen}: a size in bytes, or a negative number if it varies. */
  public static int getLength(Type type) {
    return switch (type.kind()) {
      case BOOLEAN, CHAR -> 1;
      case SMALLINT -> 2;
      case INTEGER, REAL, DATE, OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> 4;
      case BIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ, MONEY -> 8;
      case INTERVAL, UUID -> 16;
      case NAME -> 64;
      case UNKNOWN -> -2;
      case NUMERIC, TEXT, VARCHAR, BPCHAR, BYTEA, JSON, JSONB, ARRAY, RECORD -> -1;
      case CITEXT, ENUM, OPAQUE, INET, CIDR -> -1;
      case INT4RANGE, INT8RANGE, NUMRANGE, DATERANGE, TSRANGE, TSTZRANGE -> -1;
    };
  }

  /** Returns the name with its modifiers, which PostgreSQL parses back to the same type. */
  public static String formatName(Type type) {
    if (type.kind() == TypeKind.ARRAY) {
      return formatName(type.getElementType()) + "[]";
    }
    String name = type.toString();
    if (type.precision() == Type.UNCONSTRAINED) {
      return type.kind() == TypeKind.BPCHAR ? "bpchar" : name;
    }
    return switch (type.kind()) {
      case NUMERIC -> name + "(" + type.precision() + "," + type.scale() + ")";
      case TIME, TIMESTAMP, TIMESTAMPTZ -> name.replaceFirst(" ", "(" + type.precision() + ") ");
      default -> name + "(" + type.precision() + ")";
    };
  }

  /** Returns the type of the ranges of {@code boundType}, or null if it has none. */
  public static @Nullable Type findRangeType(Type boundType) {
    for (TypeKind kind : TypeKind.values()) {
      if (kind.findBoundKind() == boundType.kind()) {
        return Type.of(kind);
      }
    }
    return null;
  }

  public static boolean isInteger(Type type) {
    return type.kind() == TypeKind.SMALLINT
        || type.kind() == TypeKind.INTEGER
        || type.kind() == TypeKind.BIGINT;
  }

  public static boolean isFloat(Type type) {
    return type.kind().getStorage() == Storage.DOUBLE;
  }

  /** Tests for text, varchar, bpchar and name. */
  public static boolean isString(Type type) {
    return TypeCategory.classify(type) == TypeCategory.STRING && type.kind() != TypeKind.CITEXT;
  }

  /** Tests for oid and its aliases. */
  public static boolean isObjectIdentifier(Type type) {
    return switch (type.kind()) {
      case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> true;
      default -> false;
    };
  }

  public static boolean canCoerce(Type from, Type to, CoercionContext context) {
    CoercionContext required = findRequiredContext(from, to);
    return required != null && required.compareTo(context) <= 0;
  }

  private static @Nullable CoercionContext findRequiredContext(Type from, Type to) {
    TypeKind source = from.kind();
    TypeKind target = to.kind();
    if (source == TypeKind.ARRAY && target == TypeKind.ARRAY) {
      return findRequiredContext(from.getElementType(), to.getElementType());
    }
    if (source == target && !source.isCompleteType() && !from.equals(to)) {
      return null;
    }
    if (source == target || source == TypeKind.UNKNOWN) {
      return CoercionContext.IMPLICIT;
    }
    if (target == TypeKind.CITEXT) {
      return CoercionContext.ASSIGNMENT;
    }
    int sourceRank = NUMBER_WIDENING_ORDER.indexOf(source);
    int targetRank = NUMBER_WIDENING_ORDER.indexOf(target);
    if (sourceRank >= 0 && targetRank >= 0) {
      return sourceRank < targetRank ? CoercionContext.IMPLICIT : CoercionContext.ASSIGNMENT;
    }
    if (isObjectIdentifier(to) && (isInteger(from) || source == TypeKind.OID)) {
      return CoercionContext.IMPLICIT;
    }
    if (isObjectIdentifier(from) && (target == TypeKind.INTEGER || target == TypeKind.BIGINT)) {
      return CoercionContext.ASSIGNMENT;
    }
    if (isString(from) && isString(to)) {
      boolean isImplicit = source != TypeKind.NAME || target == TypeKind.TEXT;
      return isImplicit ? CoercionContext.IMPLICIT : CoercionContext.ASSIGNMENT;
    }
    return switch (source.getCatalogName() + ">" + target.getCatalogName()) {
      case "date>timestamp",
          "date>timestamptz",
          "timestamp>timestamptz",
          "time>interval",
          "char>text",
          "citext>text",
          "citext>varchar",
          "cidr>inet",
          "text>regclass",
          "varchar>regclass",
          "regclass>oid",
          "regtype>oid",
          "regproc>oid",
          "regnamespace>oid" ->
          CoercionContext.IMPLICIT;
      case "timestamp>date",
          "timestamp>time",
          "timestamptz>date",
          "timestamptz>time",
          "timestamptz>timestamp",
          "interval>time",
          "json>jsonb",
          "inet>cidr",
          "money>numeric",
          "numeric>money",
          "int4>money",
          "int8>money",
          "jsonb>json",
          "text>char",
          "varchar>char",
          "bpchar>char" ->
          CoercionContext.ASSIGNMENT;
      case "bool>int4", "int4>bool", "char>int4", "int4>char", "jsonb>bool" ->
          CoercionContext.EXPLICIT;
      default -> {
        if (isString(to)) {
          yield CoercionContext.ASSIGNMENT;
        }
        yield isString(from)
                || source == TypeKind.CITEXT
                || (source == TypeKind.JSONB && targetRank >= 0)
            ? CoercionContext.EXPLICIT
            : null;
      }
    };
  }

  /**
   * Chooses the result type of UNION, CASE, VALUES and the like. Modifiers are kept only if all
   * inputs have the same ones.
   *
   * @param construct names the construct in the 42804 error
   */
  public static Type findCommonType(List<Type> types, String construct) {
    if (isTextOfSeveralCollations(types)) {
      return Type.TEXT;
    }
    Type common = Type.UNKNOWN;
    for (Type type : types) {
      if (type.kind() == TypeKind.UNKNOWN) {
        continue;
      }
      if (common.kind() == TypeKind.UNKNOWN) {
        common = type;
      } else if (TypeCategory.classify(common) != TypeCategory.classify(type)) {
        throw addCastHint(
            new SqlException(
                DATATYPE_MISMATCH,
                "%s types %s and %s cannot be matched".formatted(construct, common, type)),
            types);
      } else if (common.kind() == TypeKind.RECORD) {
        boolean isMixed =
            common.hasMixedFieldNames()
                || type.hasMixedFieldNames()
                || (common.definition() == null
                    && !common.getFieldNames().equals(type.getFieldNames()));
        common = mergeRecords(common, type, construct);
        common = isMixed ? common.withMixedFieldNames() : common;
      } else if (isRecordArray(common) && isRecordArray(type)) {
        common =
            Type.createArray(
                findCommonType(List.of(common.getElementType(), type.getElementType()), construct));
      } else if (common.equals(Type.CITEXT) && type.kind() == TypeKind.CITEXT) {
        common = type;
      } else if (!TypeCategory.isPreferred(common)
          && canCoerce(common, type, CoercionContext.IMPLICIT)
          && !canCoerce(type, common, CoercionContext.IMPLICIT)) {
        common = type;
      }
    }
    for (Type type : types) {
      if (!canCoerce(type, common, CoercionContext.IMPLICIT)) {
        throw addCastHint(
            new SqlException(
                CANNOT_COERCE,
                "%s could not convert type %s to %s".formatted(construct, type, common)),
            types);
      }
    }
    if (common.kind() == TypeKind.UNKNOWN) {
      return Type.TEXT;
    }
    return types.stream().allMatch(common::equals) ? common : common.withoutModifiers();
  }

  /** Tests for text of which only a part has, or has the same, nondeterministic collation. */
  private static boolean isTextOfSeveralCollations(List<Type> types) {
    if (types.stream().noneMatch(type -> type.kind() == TypeKind.OPAQUE)) {
      return false;
    }
    List<Type> known =
        types.stream().filter(type -> type.kind() != TypeKind.UNKNOWN).distinct().toList();
    return known.size() > 1
        && known.stream().allMatch(type -> type.toString().matches("text( COLLATE .*)?"));
  }

  private static boolean isRecordArray(Type type) {
    return type.kind() == TypeKind.ARRAY && type.getElementType().kind() == TypeKind.RECORD;
  }

  private static Type mergeRecords(Type left, Type right, String construct) {
    if (left.components().size() != right.components().size()) {
      throw new SqlException(
          DATATYPE_MISMATCH, construct + " records have different numbers of columns");
    }
    Type merged =
        Type.createRecord(
            IntStream.range(0, left.components().size())
                .mapToObj(
                    index ->
                        findCommonType(
                            List.of(left.components().get(index), right.components().get(index)),
                            construct))
                .toList(),
            left.fieldNames());
    return left.definition() instanceof TypeDefinition.RelationRow relation
        ? merged.withRelation(relation)
        : merged;
  }

  /**
   * Returns the types that the two operands of a comparison are cast to. An operand that needs no
   * cast keeps its type, modifiers included.
   */
  public static List<Type> resolveComparison(String symbol, Type left, Type right) {
    Type common = findComparisonType(left, right);
    if (common == null
        && (symbol.equals("=") || symbol.equals("<>"))
        && isLabel(left)
        && isLabel(right)) {
      // Drivers declare string parameters as varchar, and other backends store labels as text.
      common = Type.TEXT;
    }
    if (common == null || !Types.isOrderable(common)) {
      throw addCastHint(
          new SqlException(
                  UNDEFINED_FUNCTION,
                  "operator does not exist: " + left + " " + symbol + " " + right)
              .withHint(
                  "No operator matches the given name and argument types. You might need to add explicit type casts."),
          List.of(left, right));
    }
    return List.of(
        isComparableAs(left, common) ? left : common,
        isComparableAs(right, common) ? right : common);
  }

  /**
   * Adapts the {@code error} of an operation that does not apply to {@code operandTypes}. The
   * source of an opaque type may well have the operation, so that becomes 0A000.
   */
  public static SqlException addCastHint(SqlException error, List<Type> operandTypes) {
    for (Type type : operandTypes) {
      if (type.containsKind(TypeKind.OPAQUE)) {
        return createOpaqueError(type, "this operation");
      }
    }
    return operandTypes.stream().anyMatch(type -> type.kind() == TypeKind.ENUM)
        ? error.withHint("Cast the enum value with ::text to use its label.")
        : error;
  }

  /**
   * Tests for {@code char(n)} with a nondeterministic collation, whose values keep their padding.
   */
  public static boolean isPaddedOpaque(Type type) {
    return type.kind() == TypeKind.OPAQUE && type.toString().startsWith("bpchar COLLATE ");
  }

  /** Creates the 0A000 error for {@code operation} on a type that is or contains an opaque type. */
  public static SqlException createOpaqueError(Type type, String operation) {
    return new OpaqueTypeException(type.toString(), operation);
  }

  private static boolean isLabel(Type type) {
    return type.kind() == TypeKind.ENUM || isString(type);
  }

  private static boolean isComparableAs(Type type, Type common) {
    return type.withoutModifiers().equals(common)
        || (isInteger(type) && isInteger(common))
        || (isFloat(type) && isFloat(common))
        || (isUnpaddedString(type) && isUnpaddedString(common));
  }

  private static boolean isUnpaddedString(Type type) {
    return isString(type) && type.kind() != TypeKind.BPCHAR;
  }

  private static @Nullable Type findComparisonType(Type left, Type right) {
    if (left.kind() == TypeKind.UNKNOWN || right.kind() == TypeKind.UNKNOWN) {
      Type known = left.kind() == TypeKind.UNKNOWN ? right : left;
      if (known.kind() == TypeKind.UNKNOWN || known.kind() == TypeKind.VARCHAR) {
        return Type.TEXT;
      }
      return known.kind() == TypeKind.CIDR ? Type.INET : known.withoutModifiers();
    }
    if (left.kind() == TypeKind.RECORD && right.kind() == TypeKind.RECORD) {
      return mergeRecords(left, right, "comparison").withoutModifiers();
    }
    if (left.withoutModifiers().equals(right.withoutModifiers())) {
      return left.withoutModifiers();
    }
    if (left.kind() == TypeKind.CITEXT && right.kind() == TypeKind.CITEXT) {
      return findCommonType(List.of(left, right), "comparison");
    }
    if (canCoerce(left, Type.TEXT, CoercionContext.IMPLICIT)
        && canCoerce(right, Type.TEXT, CoercionContext.IMPLICIT)) {
      boolean isPadded =
          EnumSet.of(left.kind(), right.kind())
              .equals(EnumSet.of(TypeKind.BPCHAR, TypeKind.VARCHAR));
      return isPadded ? Type.BPCHAR : Type.TEXT;
    }
    Type target =
        isFloat(left) || isFloat(right)
            ? Type.DOUBLE
            : isObjectIdentifier(left) || isObjectIdentifier(right) ? Type.OID : null;
    for (Type candidate : target == null ? List.of(left, right) : List.of(target)) {
      if (candidate.kind() != TypeKind.ARRAY
          && canCoerce(left, candidate, CoercionContext.IMPLICIT)
          && canCoerce(right, candidate, CoercionContext.IMPLICIT)) {
        return candidate.withoutModifiers();
      }
    }
    return null;
  }

  /** Creates the 22P02 error for {@code text}. */
  public static SqlException createSyntaxError(Type type, String text) {
    return new SqlException(
        INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type " + type + ": \"" + text + "\"");
  }

  /**
   * Tests whether {@code type} can be compared, sorted and grouped; json and opaque types cannot.
   */
  public static boolean isOrderable(Type type) {
    return type.kind() != TypeKind.JSON
        && type.kind() != TypeKind.OPAQUE
        && type.components().stream().allMatch(Types::isOrderable);
  }

  /** Tests whether equal values of {@code type} can differ, as 1.0 and 1.00 or 0 and -0 do. */
  public static boolean hasSeveralSpellings(Type type) {
    return switch (type.kind()) {
      case NUMERIC -> type.scale() == Type.UNCONSTRAINED;
      case BPCHAR -> type.precision() == Type.UNCONSTRAINED;
      case REAL, DOUBLE, INTERVAL, CITEXT, OPAQUE, JSON, JSONB, NUMRANGE -> true;
      default ->
          type.hasMixedFieldNames()
              || type.components().stream().anyMatch(Types::hasSeveralSpellings);
    };
  }
}
