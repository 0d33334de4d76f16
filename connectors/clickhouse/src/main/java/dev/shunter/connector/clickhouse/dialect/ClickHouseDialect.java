package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.format.ExternalTable;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.http.Query;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.sql.Aggregation;
import dev.shunter.connector.sql.SqlDialect.Relation;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.connector.sql.compensation.CalendarSyntax;
import dev.shunter.connector.sql.compensation.CompensatingDialect;
import dev.shunter.connector.sql.compensation.OffsetTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.BatchSink;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * ClickHouse's SQL, under its default settings. Analysis costs ClickHouse time for every function
 * in a statement, so an integer stays in whichever type holds it.
 */
public final class ClickHouseDialect extends CompensatingDialect {
  private static final Pattern INTEGER_LITERAL = Pattern.compile("\\(*-?\\d+\\)*|true|false|FALSE");

  /** The cheapest form of a key list depends on its length (journal/clickhouse-statements.md). */
  private static final int MAXIMUM_TUPLE_KEY_COUNT = 200;

  private static final int MINIMUM_STRING_KEY_COUNT = 20;
  private static final int MAXIMUM_STRING_KEY_COUNT = 2000;

  private static final CalendarSyntax CALENDAR = new ClickHouseCalendar();
  private final ScanTranslator scans;
  private final Map<OffsetTable, String> offsetTableNames = new LinkedHashMap<>();
  private final List<ExternalTable> externalTables = new ArrayList<>();

  /** By the text of a column, the type that its stored values may exceed. */
  private final Map<String, Type> declaredDecimalTypes = new HashMap<>();

  public ClickHouseDialect(@Nullable FragmentArguments arguments, ScanTranslator scans) {
    super(arguments, ClickHouseFunctions.TEMPLATES, CALENDAR);
    this.scans = scans;
  }

  /** Generates the statement of {@code plan}, and passes its rows to {@code sink}. */
  public static void runPlan(
      PlanNode plan,
      FragmentArguments arguments,
      ScanTranslator translator,
      QueryRunner runner,
      BatchSink sink) {
    ClickHouseDialect dialect = new ClickHouseDialect(arguments, translator);
    SqlStatement statement =
        StatementGenerator.generateOrReject(plan, dialect, runner.getBackendName());
    runner.runQuery(
        new Query(
            dialect.completeStatement(statement),
            dialect.getExternalTables(),
            statement.resultTypes(),
            arguments.splitCount(),
            !(plan instanceof PlanNode.Scan)),
        statement.adaptSink(sink));
  }

  /** Returns the text to send for a statement that this dialect has generated. */
  public String completeStatement(SqlStatement statement) {
    StringJoiner constants = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    offsetTableNames.forEach(
        (table, name) ->
            constants.add(
                "CAST('%2$s', 'Array(Int64)') AS %1$s_bounds, arrayPushBack(CAST('%3$s', 'Array(Int64)'), toInt64(1e12)) AS %1$s_offsets"
                    .formatted(name, table.bounds(), table.offsetSeconds())));
    return constants + statement.text() + scans.formatSettingsClause();
  }

  /** Returns the tables that the generated statement reads from its request. */
  public List<ExternalTable> getExternalTables() {
    return externalTables;
  }

  @Override
  protected SqlExpression readColumn(String text, String storageType, Type type) {
    if (type.kind() == TypeKind.NUMERIC && NativeType.parse(storageType).name().equals("Decimal")) {
      declaredDecimalTypes.put(text, type);
    }
    return storageType.equals(TIMESTAMP_DIFFERENCE)
        ? new SqlExpression(text, type).withStored(text, storageType)
        : ClickHouseValues.readColumn(text, storageType, type);
  }

  @Override
  protected String formatConstant(Constant constant, Type type) {
    return ClickHouseValues.formatLiteral(constant.value(), type);
  }

  @Override
  protected String formatCast(String text, Type type) {
    return switch (type.kind()) {
      case SMALLINT -> "accurateCast(" + text + ", 'Nullable(Int16)')";
      case INTEGER -> "accurateCast(" + text + ", 'Nullable(Int32)')";
      case BIGINT -> "accurateCast(" + text + ", 'Nullable(Int64)')";
      case NUMERIC -> ClickHouseValues.formatDecimal(text, type);
      case DOUBLE -> "toFloat64(" + text + ")";
      default -> "toString(" + text + ")";
    };
  }

  @Override
  protected SqlExpression widenInteger(SqlExpression value, Type type) {
    return value.withType(type);
  }

  @Override
  protected String formatCount(String text) {
    return "toInt64(" + text + ")";
  }

  /** Subtraction, unlike addition, keeps the sign of a zero. */
  @Override
  protected String formatGuard(String failureCondition, String value) {
    return "(" + value + " - " + ClickHouseValues.formatFailure(failureCondition) + ")";
  }

  /** ClickHouse's integers wrap around, so results are computed in a wider type. */
  @Override
  protected String formatIntegerOperation(String symbol, String left, String right, Type type) {
    boolean isLong = type.kind() == TypeKind.BIGINT;
    if (isLong && symbol.equals("/") && !right.matches("\\d+")) {
      // With a constant divisor of -1, intDiv negates the lowest Int64 to itself.
      return formatCast("intDiv(toInt128(" + left + "), " + right + ")", type);
    }
    if (symbol.equals("/") || symbol.equals("%")) {
      String function = symbol.equals("/") ? "intDiv" : "modulo";
      String result = function + "(toInt64(" + left + "), toInt64(" + right + "))";
      return isLong || symbol.equals("%") ? result : formatCast(result, type);
    }
    return formatCast(
        (isLong ? "toInt128(" : "toInt64(") + left + ") " + symbol + " " + right, type);
  }

  @Override
  protected SqlExpression compareValues(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    return SqlExpression.createPredicate(
        ClickHouseComparisons.formatComparison(operator, left, right));
  }

  @Override
  protected SqlExpression restrictToDeclaredType(SqlExpression value) {
    if (!(declaredDecimalTypes.get(value.text()) instanceof Type type)) {
      return value;
    }
    BigDecimal maximum = new BigDecimal("9".repeat(type.precision())).movePointLeft(type.scale());
    String isOutside =
        "%s NOT BETWEEN %s AND %s"
            .formatted(
                value.text(), formatValue(maximum.negate(), type), formatValue(maximum, type));
    return new SqlExpression(formatGuard(isOutside, value.text()), type);
  }

  /** The integer that stores a decimal can have one digit more than its width's precision. */
  @Override
  protected boolean mayExceedPrecision(Type type) {
    return type.precision() == ClickHouseValues.getWidthPrecision(type.precision());
  }

  @Override
  protected SqlExpression widenForKeys(SqlExpression value, List<?> keys) {
    Type type = value.type();
    boolean needsDigit =
        type.kind() == TypeKind.NUMERIC
            && value.stored() == null
            && mayExceedPrecision(type)
            && keys.stream()
                .anyMatch(
                    key ->
                        key instanceof BigDecimal decimal
                            && decimal.precision() - decimal.scale()
                                == type.precision() - type.scale() + 1);
    if (!needsDigit) {
      return value;
    }
    Type widerType = Type.createNumeric(limitPrecision(type.precision() + 1), type.scale());
    return new SqlExpression(formatCast(value.text(), widerType), widerType);
  }

  @Override
  protected String formatMembership(SqlExpression value, List<Object> keys) {
    if (value.stored() != null && value.getKind() == TypeKind.NUMERIC) {
      String storageType = value.stored().storageType();
      return keys.stream()
          .map(key -> ClickHouseValues.formatStoredInteger(storageType, (BigDecimal) key))
          .filter(Objects::nonNull)
          .collect(
              joining(
                  ",",
                  "(" + value.stored().text() + " IN CAST('[",
                  "]', 'Array(" + storageType + ")'))"));
    }
    if (value.stored() != null && keys.size() <= MAXIMUM_STRING_KEY_COUNT) {
      List<@Nullable String> literals = new ArrayList<>(keys.size());
      keys.forEach(key -> literals.add(ClickHouseValues.formatStoredKey(value, key)));
      if (!literals.contains(null)) {
        return "(" + value.stored().text() + " IN (" + String.join(", ", literals) + "))";
      }
    }
    if (keys.size() == 1) {
      return "(" + value.text() + " = " + formatValue(keys.getFirst(), value.type()) + ")";
    }
    String list;
    if (keys.getFirst() instanceof Long
        && keys.size() >= MINIMUM_STRING_KEY_COUNT
        && keys.size() <= MAXIMUM_STRING_KEY_COUNT) {
      list =
          keys.stream()
              .map(Object::toString)
              .collect(joining(",", "CAST('[", "]', 'Array(Int64)')"));
    } else if (keys.size() <= MAXIMUM_TUPLE_KEY_COUNT) {
      list =
          keys.stream()
              .map(key -> key instanceof Long ? key.toString() : formatValue(key, value.type()))
              .collect(joining(", ", "(", ")"));
    } else {
      list = addExternalTable(List.of(value.type()), List.of(keys));
    }
    return "(" + value.text() + " IN " + list + ")";
  }

  @Override
  protected Relation translateSentTable(SentTable table, String alias) {
    FragmentArguments arguments = getArguments();
    List<Type> types = new ArrayList<>();
    List<List<@Nullable Object>> columnValues = new ArrayList<>();
    List<SqlExpression> columns = new ArrayList<>();
    for (int index = 0; index < table.columns().size(); index++) {
      columnValues.add(
          arguments == null ? List.of() : readSentColumn(arguments, table.tableIndex(), index));
      types.add(checkSentColumn(table.columns().get(index).type(), columnValues.getLast()));
      columns.add(new SqlExpression(alias + ".c" + index, types.getLast()));
    }
    return new Relation(addExternalTable(types, columnValues) + " AS " + alias, columns);
  }

  /**
   * ClickHouse hashes a float's bits, which tells 0 from -0 and one NaN from another, so those fail
   * the statement.
   */
  @Override
  protected SqlExpression prepareGroupKey(SqlExpression key) {
    if (key.getKind() == TypeKind.DOUBLE && key.constant() == null) {
      return new SqlExpression(
          formatGuard("isNaN(%1$s) OR 1 / %1$s = -inf".formatted(key.text()), key.text()),
          key.type());
    }
    checkJoinKey(key);
    super.prepareGroupKey(key);
    return key.stored() != null
        ? key
        : new SqlExpression(avoidPosition(key.text()), key.type(), null, key.constant(), null);
  }

  /** ClickHouse reads an integer literal in GROUP BY or ORDER BY as a position. */
  private static String avoidPosition(String key) {
    return INTEGER_LITERAL.matcher(key).matches() ? "assumeNotNull(" + key + ")" : key;
  }

  @Override
  protected void checkJoinKey(SqlExpression key) {
    requireSupport(!Types.isFloat(key.type()), "hashing a floating-point value");
  }

  /** ClickHouse pads with a type's default value, and its arrays cannot be NULL. */
  @Override
  protected SqlExpression prepareNullPadding(SqlExpression value) {
    requireSupport(value.getKind() != TypeKind.ARRAY, "an outer join of an array");
    if (value.stored() == null || value.getKind() == TypeKind.JSON) {
      return new SqlExpression("toNullable(" + value.text() + ")", value.type())
          .withDisplayScale(value.displayScale());
    }
    return readColumn(
        "toNullable(" + value.stored().text() + ")", value.stored().storageType(), value.type());
  }

  @Override
  protected SqlExpression translateCall(String name, List<SqlExpression> operands, Type type) {
    return ClickHouseFunctions.findCall(name, operands) instanceof String call
        ? new SqlExpression(call, type)
        : super.translateCall(name, operands, type);
  }

  @Override
  protected String formatAnyEquals(SqlExpression value, SqlExpression array) {
    return ClickHouseFunctions.formatAnyEquals(value, array);
  }

  /** Keeps the integer as the stored form, so that numeric keys can search its index. */
  @Override
  protected SqlExpression convertToNumeric(SqlExpression integer) {
    return super.convertToNumeric(integer).withStored(integer.text(), ClickHouseValues.SIGNED_LONG);
  }

  /** After the table's last period, the offset does not fit its type. */
  @Override
  protected String formatOffset(String microseconds, OffsetTable table) {
    String name = offsetTableNames.computeIfAbsent(table, _ -> "_zone" + offsetTableNames.size());
    return "(%s * toInt64(1000000))"
        .formatted(
            formatCast(
                "transform(roundDown(%1$s, %2$s_bounds), %2$s_bounds, %2$s_offsets, toInt64(0))"
                    .formatted(microseconds, name),
                Type.INTEGER));
  }

  @Override
  protected boolean isScalar(Type type) {
    return super.isScalar(type) || ClickHouseValues.isOrderedByStoredForm(type);
  }

  @Override
  protected SqlExpression divideNumerics(
      SqlExpression dividend, SqlExpression divisor, @Nullable Integer truncatedScale) {
    ClickHouseDivision division =
        ClickHouseDivision.create(assumeDeclaredType(dividend), assumeDeclaredType(divisor));
    return truncatedScale == null
        ? division.translateQuotient()
        : division.translateTruncatedQuotient(truncatedScale);
  }

  /** A division fails the statement for an operand that exceeds its type. */
  private SqlExpression assumeDeclaredType(SqlExpression value) {
    return declaredDecimalTypes.get(value.text()) instanceof Type type
        ? new SqlExpression(value.text(), type).withDisplayScale(value.displayScale())
        : value;
  }

  /** Fails if equal extrema have different scales, among which PostgreSQL's input order decides. */
  @Override
  protected String formatExtremumScale(
      String name, String value, String scale, BinaryOperator<String> aggregator) {
    UnaryOperator<String> selector =
        sign ->
            aggregator.apply(
                name.equals("min") ? "argMinIf" : "argMaxIf",
                "%1$s, (assumeNotNull(%2$s), %3$sassumeNotNull(%1$s)), %2$s IS NOT NULL"
                    .formatted(scale, value, sign));
    return formatGuard(selector.apply("") + " <> " + selector.apply("-"), selector.apply(""));
  }

  private static void requireOrder(SqlExpression value) {
    requireSupport(
        value.stored() != null || !ClickHouseValues.isOrderedByStoredForm(value.type()),
        "the order of computed enums or addresses");
  }

  @Override
  protected SqlExpression translateAggregation(Aggregation call) {
    if (ClickHouseAggregates.findAggregate(call) instanceof SqlExpression aggregate) {
      return aggregate;
    }
    if (new ClickHouseWindows(call, values -> unifyValues(values, call.type())).findFunction()
        instanceof SqlExpression function) {
      return function;
    }
    if (!scans.getSettings().rewritesConditionalAggregates()) {
      return super.translateAggregation(call);
    }
    List<SqlExpression> arguments =
        call.arguments().stream()
            .map(
                argument ->
                    argument.text().startsWith("(CASE")
                        ? new SqlExpression("identity" + argument.text(), argument.type())
                            .withDisplayScale(argument.displayScale())
                        : argument)
            .toList();
    return super.translateAggregation(call.withArguments(arguments));
  }

  @Override
  protected void checkFrame(WindowCall.Frame frame) {
    requireSupport(
        frame.unit() != WindowCall.Unit.GROUPS
            && frame.exclusion() == WindowCall.Exclusion.NO_OTHERS,
        "this window frame");
  }

  /**
   * ClickHouse sorts NaN next to NULL, and its top-N filter drops NaN, so a first key places it.
   */
  @Override
  protected String formatSortKey(SqlExpression key, boolean isDescending, boolean isNullsFirst) {
    if (key.getKind() != TypeKind.INTERVAL) {
      requireScalar(key.type());
    }
    requireOrder(key);
    if (Types.isFloat(key.type())) {
      return formatOrdering("isNaN(" + key.text() + ")", isDescending, isNullsFirst)
          + ", "
          + formatOrdering(key.text(), isDescending, isDescending);
    }
    String text =
        key.getKind() == TypeKind.UUID ? "toString(" + key.text() + ")" : key.getStoredText();
    return formatOrdering(avoidPosition(text), isDescending, isNullsFirst);
  }

  @Override
  protected SqlExpression translateExtremum(
      String name, SqlExpression argument, BinaryOperator<String> aggregator) {
    requireSupport(argument.getKind() != TypeKind.UUID, "the order of UUIDs");
    requireOrder(argument);
    String value = argument.getStoredText();
    if (argument.stored() != null) {
      return readColumn(
          aggregator.apply(name, value), argument.stored().storageType(), argument.type());
    }
    if (!Types.isFloat(argument.type())) {
      return super.translateExtremum(name, argument, aggregator);
    }
    // The maximum is NaN if any value is, and the minimum only if all are.
    String isNan = aggregator.apply(name, "isNaN(" + value + ")");
    String extremum = aggregator.apply(name, "if(isNaN(%1$s), inf, %1$s)".formatted(value));
    return new SqlExpression("if(" + isNan + ", nan, " + extremum + ")", argument.type());
  }

  @Override
  protected String formatOutput(SqlExpression value) {
    requireDeliverable(value);
    return ClickHouseValues.formatOutput(value);
  }

  @Override
  protected SqlTable getSqlTable(Table table) {
    return ClickHouseTable.getSqlTable(table);
  }

  @Override
  protected String formatScan(Scan scan, SqlTable table, String alias) {
    return scans.formatFromItem(scan, alias);
  }

  @Override
  protected List<String> getScanConditions(Scan scan, String alias) {
    return getArguments() == null ? List.of() : scans.getOuterConditions(alias);
  }

  @Override
  protected String getAggregateName(String name) {
    return name + "OrNull";
  }

  @Override
  protected String formatLike(String value, String pattern) {
    return "(" + value + " LIKE " + pattern + ")";
  }

  @Override
  protected String quoteIdentifier(String name) {
    return quoteName(name);
  }

  /** A plain IN can be pushed to the shards of a Distributed table, and read their own tables. */
  @Override
  protected String formatMembershipOperator(Type type) {
    return "GLOBAL IN";
  }

  @Override
  protected boolean isCorrelationSupported() {
    return false;
  }

  /** ClickHouse does not detect the overflow of its wide decimals. */
  @Override
  protected int limitPrecision(int precision) {
    requireSupport(
        precision <= ClickHouseValues.MAXIMUM_PRECISION, "a numeric of more than 76 digits");
    return precision;
  }

  private String addExternalTable(
      List<Type> types, List<? extends List<? extends @Nullable Object>> columns) {
    String name = "_sent" + externalTables.size();
    externalTables.add(ExternalTable.encodeColumns(name, types, columns));
    return name;
  }
}
