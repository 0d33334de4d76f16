package dev.shunter.connector.mysql;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Map.entry;

import dev.shunter.connector.sql.Aggregation;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.SqlExpression.Stored;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.connector.sql.compensation.CompensatingDialect;
import dev.shunter.connector.sql.jdbc.JdbcTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * MySQL and MariaDB, with the settings of {@link MySqlEngine}. Text is a binary string of UTF-8, so
 * that no collation applies. A timestamp with time zone is a DATETIME in UTC.
 */
final class MySqlDialect extends CompensatingDialect {
  /** The server computes in 9 words of 9 digits, of which a product can leave 4 partly empty. */
  private static final int MAXIMUM_PRECISION = 56;

  private static final int MAXIMUM_SCALE = 30;

  private static final MySqlCalendar CALENDAR = new MySqlCalendar();
  private static final String CHARACTERS = "CONVERT(#0 USING utf8mb4)";

  /** These differ in NULL handling, in their name, or in yielding a negative zero. */
  private static final Set<String> INEXACT_NUMERIC_FUNCTIONS =
      Set.of("%", "mod", "trunc", "ceil", "ceiling");

  private static final Map<String, String> TEMPLATES =
      Map.ofEntries(
          entry("length(text)", "char_length(" + CHARACTERS + ")"),
          entry("char_length(text)", "char_length(" + CHARACTERS + ")"),
          entry("octet_length(text)", "length(#0)"),
          entry("btrim(text)", "trim(#0)"),
          entry("ltrim(text)", "ltrim(#0)"),
          entry("rtrim(text)", "rtrim(#0)"),
          entry("starts_with(text,text)", "(left(#0, length(#1)) = #1)"),
          entry(
              "substring_in_range(text,int)", "CAST(substring(" + CHARACTERS + ", #1) AS BINARY)"),
          entry(
              "substring_in_range(text,int,int)",
              "CAST(substring(" + CHARACTERS + ", #1, #2) AS BINARY)"));

  private final IndexConditions indexConditions = new IndexConditions(getPlaceholders());
  private final Map<Table, SqlTable> narrowedTables;
  private boolean hasOuterJoin;

  MySqlDialect(@Nullable FragmentArguments arguments, Map<Table, SqlTable> narrowedTables) {
    super(arguments, TEMPLATES, CALENDAR);
    this.narrowedTables = narrowedTables;
  }

  /** The server has no function that raises an error, but an overflow of exp does. */
  static String formatFailure(String failureCondition, String value) {
    return "(CASE WHEN exp(1000 * ((%s) IS TRUE)) > 0 THEN %s END)"
        .formatted(failureCondition, value);
  }

  @Override
  protected SqlExpression readColumn(String text, String storageType, Type type) {
    if (storageType.equals(TIMESTAMP_DIFFERENCE)) {
      return new SqlExpression(text, type).withStored(text, storageType);
    }
    StorageType storage = StorageType.parseText(storageType);
    String canonicalText = formatCanonical(text, storage, type);
    if (storage.isSearchable() && !canonicalText.equals(text)) {
      indexConditions.addColumn(canonicalText, new Stored(text, storageType));
    }
    SqlExpression value = new SqlExpression(canonicalText, type);
    // A stored form must be NULL exactly where the value is.
    return storage.hasInvalidDates() ? value : value.withStored(text, storageType);
  }

  @Override
  protected @Nullable String findIndexCondition(
      Expression conjunct, Function<Expression, SqlExpression> translator) {
    return indexConditions.findCondition(conjunct, translator);
  }

  @Override
  protected SqlExpression translateCall(String name, List<SqlExpression> operands, Type type) {
    requireSupport(!name.equals("greatest") && !name.equals("least"), name);
    requireSupport(!Types.isFloat(type) || name.equals("date_part"), "floating-point arithmetic");
    requireSupport(
        type.kind() != TypeKind.NUMERIC || !INEXACT_NUMERIC_FUNCTIONS.contains(name), name);
    operands.forEach(MySqlDialect::rejectStoredInterval);
    SqlExpression result = super.translateCall(name, operands, type);
    checkScale(result.type());
    return result;
  }

  @Override
  protected SqlExpression translateAggregation(Aggregation call) {
    requireSupport(call.overClause().isEmpty(), "a window function");
    requireSupport(
        !Types.isFloat(call.type()) || call.name().equals("min") || call.name().equals("max"),
        "floating-point arithmetic");
    if ((call.name().equals("min") || call.name().equals("max"))
        && call.filter() == null
        && findOrderedStorage(call.arguments().getFirst()) instanceof StorageType storage) {
      SqlExpression argument = call.arguments().getFirst();
      String extremum = call.name() + "(" + argument.getStoredText() + ")";
      return new SqlExpression(
          formatCanonical(extremum, storage, argument.type()), argument.type());
    }
    return super.translateAggregation(call);
  }

  @Override
  protected SqlExpression compareValues(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    rejectStoredInterval(left);
    rejectStoredInterval(right);
    String equality = "(" + left.text() + " <=> " + right.text() + ")";
    return switch (operator) {
      case NOT_DISTINCT -> SqlExpression.createPredicate(equality);
      case DISTINCT -> SqlExpression.createPredicate("(NOT " + equality + ")");
      default -> super.compareValues(operator, left, right);
    };
  }

  @Override
  protected String formatCast(String text, Type type) {
    return switch (type.kind()) {
      case SMALLINT -> formatNarrowing(text, Short.SIZE);
      case INTEGER -> formatNarrowing(text, Integer.SIZE);
      case BIGINT -> "(" + formatWideInteger(text) + " DIV 1)";
      // Only integers are cast to text. The inner cast removes the padding of ZEROFILL.
      case TEXT, VARCHAR -> "CAST(CAST(" + text + " AS SIGNED) AS BINARY)";
      default -> {
        checkScale(type);
        yield formatTypeCast(text, type);
      }
    };
  }

  @Override
  protected SqlExpression widenInteger(SqlExpression value, Type type) {
    return value.withType(type);
  }

  @Override
  protected String formatCount(String text) {
    return text.startsWith("count(") ? text : super.formatCount(text);
  }

  /** A number has a cast, since it would be a position in GROUP BY. */
  @Override
  protected String formatConstant(Constant constant, Type type) {
    checkScale(type);
    if (constant.value() == null) {
      return formatTypeCast("NULL", type);
    }
    String literal = Literals.formatLiteral(constant.value(), type);
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
          formatTypeCast(literal, type);
      default -> literal;
    };
  }

  @Override
  protected String formatGuard(String failureCondition, String value) {
    return formatFailure(failureCondition, value);
  }

  /** Computes in DECIMAL, since BIGINT has unsigned results and misses some overflows. */
  @Override
  protected String formatIntegerOperation(String symbol, String left, String right, Type type) {
    boolean isDivision = symbol.equals("/") || symbol.equals("%");
    return formatCast(
        "(%s %s %s)"
            .formatted(
                formatWideInteger(left),
                symbol.equals("/") ? "DIV" : symbol,
                formatWideInteger(isDivision ? formatFailure(right + " = 0", right) : right)),
        type);
  }

  @Override
  protected String formatMembership(SqlExpression value, List<Object> keys) {
    StringJoiner list = new StringJoiner(", ");
    keys.forEach(key -> list.add(Literals.formatLiteral(key, value.type())));
    return "(" + value.text() + " IN (" + getPlaceholders().addLiteral(list.toString()) + "))";
  }

  /**
   * LIKE ignores the PAD SPACE attribute of a collation. The comparison keeps MariaDB from merging
   * a NOT into the LIKE, since its optimizer takes NOT LIKE and LIKE for the same expression.
   */
  @Override
  protected String formatLike(String value, String pattern) {
    return "((CONVERT(%s USING utf8mb4) COLLATE utf8mb4_bin LIKE CONVERT(%s USING utf8mb4) ESCAPE '\\') <> 0)"
        .formatted(value, pattern);
  }

  @Override
  protected Relation translateSentTable(SentTable table, String alias) {
    throw new UnsupportedPushdownException("a sent table");
  }

  @Override
  protected SqlExpression prepareGroupKey(SqlExpression key) {
    checkJoinKey(key);
    return new SqlExpression(formatKey(super.prepareGroupKey(key)), key.type());
  }

  /** A hash table of the server may tell 0 from -0. */
  @Override
  protected void checkJoinKey(SqlExpression key) {
    requireSupport(!Types.isFloat(key.type()), "a floating-point key");
  }

  /** MySQL 8.0 can lose the subquery's filter where it looks up a key in a derived table. */
  @Override
  protected String formatMembershipOperator(Type type) {
    throw new UnsupportedPushdownException("the value of an IN subquery");
  }

  @Override
  protected SqlExpression prepareNullPadding(SqlExpression value) {
    hasOuterJoin = true;
    return value;
  }

  /** MySQL does not replace a computed date, or an expression that it folds to a constant. */
  @Override
  protected boolean isPaddedWhenMerged(SqlExpression value) {
    return indexConditions.hasColumn(value.text())
        || (value.stored() instanceof Stored stored
            && !stored.storageType().equals(TIMESTAMP_DIFFERENCE));
  }

  /** NULL is the server's smallest value. A test for it keeps MariaDB from using an index. */
  @Override
  protected String formatSortKey(SqlExpression key, boolean isDescending, boolean isNullsFirst) {
    requireScalar(key.type());
    String direction = isDescending ? " DESC" : "";
    String nullTest = "(" + key.getStoredText() + " IS NULL)" + direction + ", ";
    boolean isNullable =
        hasOuterJoin
            || key.stored() == null
            || StorageType.parseText(key.stored().storageType()).isNullable();
    return (isNullable && isDescending == isNullsFirst ? nullTest : "")
        + (findOrderedStorage(key) == null ? formatKey(key) : key.getStoredText())
        + direction;
  }

  @Override
  protected String formatOutput(SqlExpression value) {
    if (value.stored() instanceof Stored stored
        && !stored.storageType().equals(TIMESTAMP_DIFFERENCE)
        && (Types.isString(value.type()) || !isScalar(value.type()))) {
      return "CONVERT(" + stored.text() + " USING utf8mb4)";
    }
    if (value.stored() instanceof Stored stored
        && value.getKind() == TypeKind.BYTEA
        && StorageType.parseText(stored.storageType()).isSearchable()) {
      return stored.text();
    }
    requireScalar(value.type());
    return switch (value.getKind()) {
      case DATE -> CALENDAR.formatEpochDays(value);
      case TIMESTAMP, TIMESTAMPTZ -> CALENDAR.formatEpochMicroseconds(value);
      case NUMERIC -> formatTypeCast(value.text(), value.type());
      default -> value.text();
    };
  }

  @Override
  protected boolean isScalar(Type type) {
    return type.kind() == TypeKind.BYTEA || (type.kind() != TypeKind.UUID && super.isScalar(type));
  }

  @Override
  protected int limitPrecision(int precision) {
    requireSupport(precision <= MAXIMUM_PRECISION, "this numeric precision");
    return precision;
  }

  @Override
  protected SqlTable getSqlTable(Table table) {
    return narrowedTables.getOrDefault(table, JdbcTable.getSqlTable(table));
  }

  @Override
  protected String quoteIdentifier(String name) {
    return Literals.quoteIdentifier(name);
  }

  @Override
  protected boolean isHavingSupported() {
    return false;
  }

  @Override
  protected boolean isFullJoinSupported() {
    return false;
  }

  @Override
  protected boolean isCorrelatedInExact() {
    return false;
  }

  private static String formatCanonical(String column, StorageType storage, Type type) {
    String value = storage.name().equals("bit") ? "(" + column + " + 0)" : column;
    return switch (type.kind()) {
      case BOOLEAN -> "(" + value + " <> 0)";
      // A YEAR would compare 24 as 2024.
      case SMALLINT, INTEGER, BIGINT -> storage.isInteger() ? column : formatTypeCast(value, type);
      case NUMERIC ->
          storage.name().equals("decimal") && !storage.isUnsigned()
              ? column
              : formatTypeCast(value, type);
      // The server prints a FLOAT with 6 digits, and compares a DOUBLE(M, D) with a tolerance.
      case REAL, DOUBLE -> formatTypeCast(column, type);
      case TEXT -> formatBytes(column, "CONVERT(" + column + " USING utf8mb4)", storage);
      case BYTEA -> formatBytes(column, column, storage);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          storage.hasInvalidDates()
              ? MySqlCalendar.formatValidTime(
                  column, type.kind() == TypeKind.DATE ? column : formatTypeCast(column, type))
              : formatTypeCast(column, type);
      default -> column;
    };
  }

  /**
   * MariaDB casts a value over {@code max_allowed_packet} to NULL. Its warning follows the last
   * row, which a query may never read.
   */
  private static String formatBytes(String column, String value, StorageType storage) {
    String bytes = formatTypeCast(value, Type.BYTEA);
    return storage.isUnbounded()
        ? "coalesce(" + bytes + ", " + formatFailure("length(" + column + ") >= 0", "NULL") + ")"
        : bytes;
  }

  /** Returns the type of a column that the server can sort as it is stored, or null. */
  private static @Nullable StorageType findOrderedStorage(SqlExpression value) {
    if (value.stored() instanceof Stored stored
        && !stored.storageType().equals(TIMESTAMP_DIFFERENCE)) {
      StorageType storage = StorageType.parseText(stored.storageType());
      return storage.isOrdered() ? storage : null;
    }
    return null;
  }

  private static String formatKey(SqlExpression key) {
    return Types.isString(key.type()) || key.getKind() == TypeKind.BYTEA
        ? formatFailure(
            "length(" + key.text() + ") > " + StorageType.MAXIMUM_KEY_LENGTH, key.text())
        : key.text();
  }

  /** DIV fails outside the range of BIGINT, to which the factor scales that of the narrow type. */
  private static String formatNarrowing(String text, int bitCount) {
    return "((%1$s * %2$s) DIV 1 DIV %2$s)"
        .formatted(formatWideInteger(text), 1L << (Long.SIZE - bitCount));
  }

  private static String formatWideInteger(String text) {
    return "CAST(" + text + " AS DECIMAL(" + MAXIMUM_PRECISION + ",0))";
  }

  /** Formats the server's own cast, which does not fail if the value is out of range. */
  private static String formatTypeCast(String text, Type type) {
    String typeName =
        switch (type.kind()) {
          case BOOLEAN, SMALLINT, INTEGER, BIGINT -> "SIGNED";
          case NUMERIC -> "DECIMAL(" + type.precision() + "," + type.scale() + ")";
          case REAL, DOUBLE -> "DOUBLE";
          case TEXT, VARCHAR, BYTEA -> "BINARY";
          case DATE -> "DATE";
          case TIMESTAMP, TIMESTAMPTZ -> "DATETIME(6)";
          default -> throw new UnsupportedPushdownException("type " + type);
        };
    return "CAST(" + text + " AS " + typeName + ")";
  }

  private static void checkScale(Type type) {
    requireSupport(
        type.kind() != TypeKind.NUMERIC || type.scale() <= MAXIMUM_SCALE, "this numeric scale");
  }

  /** A TIME column does not have the canonical form of an interval. */
  private static void rejectStoredInterval(SqlExpression value) {
    requireSupport(
        value.getKind() != TypeKind.INTERVAL
            || value.stored() == null
            || value.stored().storageType().equals(TIMESTAMP_DIFFERENCE),
        "an operation on a TIME column");
  }
}
