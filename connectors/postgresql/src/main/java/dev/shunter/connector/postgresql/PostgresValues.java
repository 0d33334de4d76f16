package dev.shunter.connector.postgresql;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.Set;
import java.util.StringJoiner;

/**
 * The canonical form of each type in a statement. Text has a bytewise collation, an opaque value is
 * text, and a record is its binary form, on which no operator applies. A deterministic collation
 * has bytewise equality, so equality uses the stored column and with it the column's indexes.
 */
record PostgresValues(DatabaseProfile profile) {
  /** The storage type of a column that needs no conversion. */
  static final String NATIVE = "native";

  /** Any other storage type names a deterministic collation; this one the database's default. */
  static final String DEFAULT_COLLATION = "collation 100";

  /** Precedes the storage type of a domain, a composite type or an opaque type. */
  static final String CONVERSION_PREFIX = "converted ";

  private static final String COLLATION_C = "pg_catalog.\"C\"";

  /** The storage types of pg_c_utf8, POSIX and ucs_basic, which order by bytes as "C" does. */
  private static final Set<String> BYTEWISE_COLLATIONS =
      Set.of("collation 811", "collation 951", "collation 962");

  SqlExpression readColumn(String text, String storageType, Type type) {
    if (storageType.equals(NATIVE)) {
      return new SqlExpression(text, type);
    }
    if (!storageType.startsWith(CONVERSION_PREFIX)) {
      return new SqlExpression(collateBytewise(text), type).withStored(text, storageType);
    }
    if (type.containsKind(TypeKind.RECORD)) {
      String function = type.kind() == TypeKind.ARRAY ? "array_send" : "record_send";
      return new SqlExpression(
          "pg_catalog." + function + "(" + convertOpaqueParts(text, type) + ")", type);
    }
    if (type.containsKind(TypeKind.OPAQUE)) {
      return new SqlExpression(collateBytewise(convertOpaqueParts(text, type)), type)
          .withStored(text, storageType);
    }
    // CASE yields the base type of a domain without naming it, which needs a privilege. Unlike
    // COALESCE, it is folded before PostgreSQL matches indexes.
    String baseValue =
        isBackendType(type)
            ? "(CASE WHEN true THEN " + text + " END)"
            : text + "::" + formatType(type.withoutModifiers());
    return readColumn(
        type.kind() == TypeKind.CITEXT ? text : baseValue,
        storageType.substring(CONVERSION_PREFIX.length()),
        type);
  }

  /** Creates a value that, if it is text, PostgreSQL may give the database's default collation. */
  SqlExpression createValue(String text, Type type) {
    return readColumn(
        text, profile.isBytewise() || !isCollatable(type) ? NATIVE : DEFAULT_COLLATION, type);
  }

  /** Prefers the default collation, since indexes on expressions have it. */
  String collateBytewise(String text) {
    return collate(text, profile.isBytewise() ? "pg_catalog.\"default\"" : COLLATION_C);
  }

  /** Applies a collation with the reference's case mappings and character classes. */
  String collateAsReference(String text) {
    requireSupport(profile.hasBuiltinCollation(), "Unicode case without the collation pg_c_utf8");
    return profile.isReferenceLocale()
        ? collateBytewise(text)
        : collate(text, "pg_catalog.pg_c_utf8");
  }

  /** Applies the collation under which only ASCII characters have a case and a class. */
  static String collateAsAscii(String text) {
    return collate(text, COLLATION_C);
  }

  /** Tests whether the stored forms of two values can be compared without a collation conflict. */
  static boolean hasCommonCollation(SqlExpression left, SqlExpression right) {
    String leftCollation = getCollation(left);
    String rightCollation = getCollation(right);
    return leftCollation.equals(rightCollation)
        || leftCollation.equals(DEFAULT_COLLATION)
        || rightCollation.equals(DEFAULT_COLLATION);
  }

  /** Tests whether the stored form of {@code value} has the database's collation, or none. */
  static boolean hasDefaultCollation(SqlExpression value) {
    return value.stored() == null || value.stored().storageType().equals(DEFAULT_COLLATION);
  }

  /** Tests whether the stored form of {@code value} has the order of its canonical form. */
  static boolean hasBytewiseCollation(SqlExpression value) {
    return value.stored() != null && BYTEWISE_COLLATIONS.contains(value.stored().storageType());
  }

  /**
   * Returns the form to sort by, which is the stored one if an index on that has the same order.
   */
  static String getOrderedText(SqlExpression value) {
    return hasBytewiseCollation(value) ? value.getStoredText() : value.text();
  }

  static boolean isCollatable(Type type) {
    return switch (type.kind()) {
      case TEXT, VARCHAR, BPCHAR, NAME, CITEXT, OPAQUE, UNKNOWN -> true;
      case ARRAY -> isCollatable(type.getElementType());
      default -> false;
    };
  }

  /** Tests for a type that a statement cannot name, and whose values are bound by its OID. */
  static boolean isBackendType(Type type) {
    return type.containsKind(TypeKind.ENUM) || type.containsKind(TypeKind.CITEXT);
  }

  /** Names a built-in operator, which no operator of an extension can then replace. */
  static String qualifyOperator(String symbol) {
    return "OPERATOR(pg_catalog." + symbol + ")";
  }

  /**
   * Tests whether a comparison of {@code type} must name the schema of its operator. PostgreSQL
   * compares some types with polymorphic operators or with those of another type. An operator for
   * that exact type anywhere in the search path precedes them.
   */
  boolean needsQualifiedComparisons(Type type) {
    return switch (type.kind()) {
      case ARRAY, ENUM, VARCHAR, CIDR -> true;
      default -> profile.hasLateSystemSchema();
    };
  }

  /** Quotes a string independently of {@code standard_conforming_strings}. */
  static String quoteString(String value) {
    return (value.contains("\\") ? "E" : "") + SqlText.quoteString(value.replace("\\", "\\\\"));
  }

  String formatType(Type type) {
    String name =
        switch (type.kind()) {
          case ARRAY -> formatType(type.getElementType()) + "[]";
          case UNKNOWN -> formatType(Type.TEXT);
          case CHAR -> qualifyType(type.kind().getSqlName());
          // This keyword always means the built-in type, and only it takes a precision alone.
          case INTERVAL -> type.kind().getCatalogName();
          case RECORD, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, ENUM, CITEXT, OPAQUE ->
              throw new UnsupportedPushdownException("type " + type);
          default -> qualifyType(type.kind().getCatalogName());
        };
    if (type.precision() == Type.UNCONSTRAINED || type.kind() == TypeKind.ARRAY) {
      return name;
    }
    String scale = type.kind() == TypeKind.NUMERIC ? "," + type.scale() : "";
    return name + "(" + type.precision() + scale + ")";
  }

  private String qualifyType(String name) {
    return profile.hasLateSystemSchema() ? "pg_catalog." + name : name;
  }

  private String convertOpaqueParts(String text, Type type) {
    if (!type.containsKind(TypeKind.OPAQUE)) {
      return text;
    }
    // Unlike the output function, a cast of char(n) to text removes the padding.
    if (Types.isPaddedOpaque(type)) {
      return "pg_catalog.textin(pg_catalog.bpcharout(" + text + "))";
    }
    if (type.kind() == TypeKind.ARRAY && Types.isPaddedOpaque(type.getElementType())) {
      // The text form has no NULL under array_nulls = off. It remains for unsupported dimensions.
      return """
          (CASE WHEN pg_catalog.array_ndims(%1$s) %2$s 1 AND pg_catalog.array_lower(%1$s, 1) %2$s 1 \
          THEN ARRAY(SELECT %3$s FROM pg_catalog.unnest(%1$s) AS _element) ELSE %1$s::%4$s::%4$s[] END)"""
          .formatted(
              text,
              qualifyOperator("="),
              convertOpaqueParts("_element", type.getElementType()),
              formatType(Type.TEXT));
    }
    if (type.kind() != TypeKind.RECORD) {
      return text + "::" + formatType(Type.TEXT) + (type.kind() == TypeKind.ARRAY ? "[]" : "");
    }
    StringJoiner fields = new StringJoiner(", ");
    for (int index = 0; index < type.components().size(); index++) {
      fields.add(
          convertOpaqueParts(
              "(" + text + ")." + SqlText.quoteIdentifier(type.getFieldName(index)),
              type.getComponentType(index)));
    }
    return "CASE WHEN pg_catalog.num_nulls("
        + text
        + ") "
        + qualifyOperator("=")
        + " 0 THEN ROW("
        + fields
        + ") END";
  }

  private static String getCollation(SqlExpression value) {
    if (value.stored() != null) {
      return value.stored().storageType();
    }
    return value.constant() == null ? NATIVE : DEFAULT_COLLATION;
  }

  private static String collate(String text, String collation) {
    return "(" + text + " COLLATE " + collation + ")";
  }
}
