package dev.shunter.connector.mysql;

import dev.shunter.core.type.Type;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a column is stored.
 *
 * @param name the {@code data_type} of {@code information_schema.columns}
 * @param collation empty unless the column holds characters
 * @param declaration the {@code column_type}, such as {@code int(6) unsigned} or {@code enum('a')}
 */
record StorageType(
    String name,
    String collation,
    boolean isNullable,
    InvalidDates invalidDates,
    String declaration) {
  /** The dates that a column can hold and the calendar lacks. Shunter reads them as NULL. */
  enum InvalidDates {
    NONE,
    /** Only those that precede all valid dates, such as 0000-00-00. */
    ZERO,
    ANY
  }

  /** In these character sets, different ASCII texts have different Unicode forms. */
  private static final Set<String> INDEXED_CHARACTER_SETS =
      Set.of("utf8mb4", "utf8mb3", "utf8", "latin1", "ascii");

  /** These compare UTF-8 text by its code points, without padding. */
  private static final Set<String> BYTEWISE_COLLATIONS =
      Set.of("utf8mb4_0900_bin", "utf8mb4_nopad_bin");

  private static final Pattern LABEL = Pattern.compile("'((?:[^']++|'')*+)'");

  /** A sort compares only {@code max_sort_length} bytes, some of which hold the length. */
  static final int MAXIMUM_KEY_LENGTH = 1000;

  static StorageType createDeclared(
      String name, String collation, boolean isNullable, String declaration) {
    InvalidDates invalidDates =
        switch (name) {
          case "date", "datetime" -> InvalidDates.ANY;
          case "timestamp" -> InvalidDates.ZERO;
          default -> InvalidDates.NONE;
        };
    return new StorageType(name, collation, isNullable, invalidDates, declaration);
  }

  static StorageType parseText(String text) {
    String[] parts = text.split(":", 5);
    return new StorageType(
        parts[0],
        parts[1],
        Boolean.parseBoolean(parts[2]),
        InvalidDates.valueOf(parts[3]),
        parts[4]);
  }

  /** Tests whether {@code text}, the storage type of any expression, is an integer or a DECIMAL. */
  static boolean isExactNumber(String text) {
    return text.startsWith("decimal:") || (text.contains(":") && parseText(text).isInteger());
  }

  String formatText() {
    return name + ":" + collation + ":" + isNullable + ":" + invalidDates + ":" + declaration;
  }

  boolean isUnsigned() {
    return collation.isEmpty() && declaration.contains(" unsigned");
  }

  boolean isInteger() {
    return switch (name) {
      case "tinyint", "smallint", "mediumint", "int", "bigint" -> true;
      default -> false;
    };
  }

  /** Tests whether a value can exceed {@code max_allowed_packet}. */
  boolean isUnbounded() {
    return switch (name) {
      case "char", "varchar", "tinytext", "text", "enum", "set", "uuid", "inet4", "inet6" -> false;
      case "binary", "varbinary", "tinyblob", "blob" -> false;
      default -> true;
    };
  }

  boolean isCharacterString() {
    return name.endsWith("char") || name.endsWith("text");
  }

  boolean hasLabels() {
    return name.equals("enum") || name.equals("set");
  }

  /** Returns the labels of an ENUM or SET. */
  List<String> parseLabels() {
    return LABEL
        .matcher(declaration)
        .results()
        .map(label -> label.group(1).replace("''", "'"))
        .toList();
  }

  /** Returns the type that holds every value, or null if the storage type is unknown. */
  @Nullable Type findType(int precision, int scale) {
    return switch (name) {
      // BOOLEAN is an alias of TINYINT(1), which holds any value from -128 to 127.
      case "tinyint", "year" -> Type.SMALLINT;
      case "smallint" -> isUnsigned() ? Type.INTEGER : Type.SMALLINT;
      case "mediumint" -> Type.INTEGER;
      case "int" -> isUnsigned() ? Type.BIGINT : Type.INTEGER;
      case "bigint" -> isUnsigned() ? Type.createNumeric(20, 0) : Type.BIGINT;
      case "bit" ->
          precision == 1
              ? Type.BOOLEAN
              : precision < Long.SIZE ? Type.BIGINT : Type.createNumeric(20, 0);
      case "decimal" -> Type.createNumeric(precision, scale);
      case "float" -> Type.REAL;
      case "double" -> Type.DOUBLE;
      case "char", "varchar", "tinytext", "text", "mediumtext", "longtext" -> Type.TEXT;
      case "enum", "set", "uuid", "inet4", "inet6" -> Type.TEXT;
      case "binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob" -> Type.BYTEA;
      case "geometry", "point", "linestring", "polygon", "multipoint", "multilinestring" ->
          Type.BYTEA;
      case "multipolygon", "geomcollection", "geometrycollection", "vector" -> Type.BYTEA;
      case "date" -> Type.DATE;
      case "datetime" -> Type.TIMESTAMP;
      case "timestamp" -> Type.TIMESTAMPTZ;
      case "time" -> Type.INTERVAL;
      case "json" -> Type.JSONB;
      default -> null;
    };
  }

  /** Returns the type of this column in a snapshot that has only some kinds of values. */
  StorageType narrowValues(boolean hasNull, InvalidDates presentDates) {
    return new StorageType(name, collation, hasNull, presentDates, declaration);
  }

  boolean hasInvalidDates() {
    return invalidDates != InvalidDates.NONE;
  }

  boolean isTemporal() {
    return name.equals("date") || name.equals("datetime") || name.equals("timestamp");
  }

  /** Formats the test for {@link InvalidDates#ZERO}. */
  String formatZeroTest(String column) {
    return column
        + (name.equals("timestamp") ? " < TIMESTAMP'1970-01-01 00:00:01'" : " < DATE'0001-01-01'");
  }

  /** Tests whether the server finds equal values, and possibly more, through an index. */
  boolean isSearchable() {
    return switch (name) {
      case "tinyint", "smallint", "mediumint", "int", "bigint", "decimal" -> true;
      case "date", "datetime", "timestamp", "year", "bit", "uuid", "inet4", "inet6" -> true;
      case "binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob" -> true;
      // An index of a DOUBLE(M, D) rounds the key.
      case "float", "double" -> !declaration.contains(",");
      case "enum", "set" -> hasIndexedCharacterSet() && hasExactLabels();
      // MariaDB compares the padded value of a CHAR in an index, and the trimmed one elsewhere.
      case "char" -> !collation.contains("nopad") && hasIndexedCharacterSet();
      case "varchar", "tinytext", "text", "mediumtext", "longtext" -> hasIndexedCharacterSet();
      default -> false;
    };
  }

  /** Tests whether the stored values have the order and the NULLs of the values that are read. */
  boolean isOrdered() {
    return switch (name) {
      case "decimal", "year", "bit", "float", "double" -> true;
      case "date", "datetime", "timestamp" -> !hasInvalidDates();
      case "binary", "varbinary" -> getDeclaredLength() <= MAXIMUM_KEY_LENGTH;
      case "varchar" ->
          BYTEWISE_COLLATIONS.contains(collation) && 4 * getDeclaredLength() <= MAXIMUM_KEY_LENGTH;
      default -> isInteger();
    };
  }

  /** Tests whether the server can compare {@code text} in the column's character set. */
  boolean canRepresent(String text) {
    return collation.startsWith("utf8mb4_")
        // A stored byte that has no Unicode form is read as a question mark.
        || text.chars().allMatch(character -> character < 0x80 && character != '?');
  }

  private int getDeclaredLength() {
    return Integer.parseInt(
        declaration, declaration.indexOf('(') + 1, declaration.indexOf(')'), 10);
  }

  /** A declaration escapes some characters, and has a question mark for one outside the BMP. */
  private boolean hasExactLabels() {
    List<String> labels = parseLabels();
    return !declaration.contains("\\")
        && !declaration.contains("?")
        && !labels.contains("")
        && Set.copyOf(labels).size() == labels.size()
        && (name.equals("enum") || labels.size() < Long.SIZE);
  }

  private boolean hasIndexedCharacterSet() {
    return INDEXED_CHARACTER_SETS.contains(collation.replaceFirst("_.*", ""));
  }
}
