package dev.shunter.connector.sql.compensation;

import static dev.shunter.connector.sql.SqlExpression.createPredicate;
import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.Aggregation;
import dev.shunter.connector.sql.IntegerRange;
import dev.shunter.connector.sql.SqlDialect;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The base of engines whose semantics differ from PostgreSQL's: numerics have a fixed scale, and
 * errors are not PostgreSQL's. Their statements are generated once without values, to answer the
 * planner, and again for each execution, when scales, ranges and patterns are known.
 *
 * <p>Where PostgreSQL would raise an error, the generated SQL raises some error. The connector
 * turns that into a rejection, and Shunter's own evaluation then finds the right one, if any.
 *
 * <p>An interval exists only as an operand, represented by its length in microseconds.
 */
public abstract class CompensatingDialect extends SqlDialect {
  /** The storage type of the difference between two timestamps, which has no months. */
  protected static final String TIMESTAMP_DIFFERENCE = "timestamp difference";

  /** DuckDB's optimizer recurses per conjunct, and 5,000 of them can crash its process. */
  private static final int MAXIMUM_CONJUNCT_COUNT = 256;

  private final @Nullable FragmentArguments arguments;
  private final Map<String, String> templates;
  private final CalendarSyntax calendar;

  /**
   * @param arguments the values of one execution, or null to test a fragment without them
   * @param templates by signature, the functions that need no special handling
   */
  protected CompensatingDialect(
      @Nullable FragmentArguments arguments,
      Map<String, String> templates,
      CalendarSyntax calendar) {
    this.templates = templates;
    this.calendar = calendar;
    this.arguments = arguments;
  }

  /** Formats a conversion that does not round, and that fails if the value does not fit. */
  protected abstract String formatCast(String text, Type type);

  /** Formats a known value, possibly NULL, of a supported type other than an interval. */
  protected abstract String formatConstant(Constant constant, Type type);

  /** Formats {@code value}, such that the statement fails on a row where the condition is true. */
  protected abstract String formatGuard(String failureCondition, String value);

  /** Formats {@code + - * / %} with truncating division, and failure on overflow. */
  protected abstract String formatIntegerOperation(
      String symbol, String left, String right, Type type);

  /** Formats an IN test. {@code keys} is not empty, and holds values of {@code value}'s type. */
  protected abstract String formatMembership(SqlExpression value, List<Object> keys);

  /** Formats LIKE for a constant pattern in which only {@code % _ \} are escaped. */
  protected abstract String formatLike(String value, String pattern);

  /** Returns the precision to use for a result that may need {@code precision} digits. */
  protected abstract int limitPrecision(int precision);

  /** Returns the engine's name for sum, avg, min or max that yields NULL for no rows. */
  protected String getAggregateName(String name) {
    return name;
  }

  /** Converts the engine's type of a count, or of a sum of small integers, to bigint. */
  protected String formatCount(String text) {
    return formatCast(text, Type.BIGINT);
  }

  /** Formats the offset, in microseconds, of the period of {@code table} that contains a time. */
  protected String formatOffset(String microseconds, OffsetTable table) {
    throw new UnsupportedPushdownException("a time zone with several offsets");
  }

  /** Formats {@code value = ANY (array)} for an array that is not constant. */
  protected String formatAnyEquals(SqlExpression value, SqlExpression array) {
    throw new UnsupportedPushdownException("a search in an array that is not constant");
  }

  protected SqlExpression convertToNumeric(SqlExpression integer) {
    return getDecimals().convertInteger(integer.text(), integer.type());
  }

  @Override
  protected boolean isLateralSupported() {
    return false;
  }

  @Override
  protected final @Nullable SqlExpression translateNestedCall(
      Expression expression, Function<Expression, SqlExpression> translator) {
    return expression instanceof Expression.Call call
        ? new NestedCalls(this, translator).findTranslation(call)
        : null;
  }

  /**
   * Translates the division of numerics.
   *
   * @param truncatedScale if not null, the result is PostgreSQL's truncated to this scale
   */
  protected SqlExpression divideNumerics(
      SqlExpression dividend, SqlExpression divisor, @Nullable Integer truncatedScale) {
    throw new UnsupportedPushdownException("a division of numerics");
  }

  /**
   * Formats the display scale of the rows that have the minimum or maximum of {@code value}.
   *
   * @param aggregator formats the call of a named aggregate on its arguments
   */
  protected String formatExtremumScale(
      String name, String value, String scale, BinaryOperator<String> aggregator) {
    throw new UnsupportedPushdownException("an extremum of several scales");
  }

  protected SqlExpression widenInteger(SqlExpression value, Type type) {
    return new SqlExpression(formatCast(value.text(), type), type);
  }

  /**
   * Translates min or max.
   *
   * @param aggregator formats the call of a named aggregate on an argument
   */
  protected SqlExpression translateExtremum(
      String name, SqlExpression argument, BinaryOperator<String> aggregator) {
    return new SqlExpression(aggregator.apply(name, argument.text()), argument.type());
  }

  protected final @Nullable FragmentArguments getArguments() {
    return arguments;
  }

  @Override
  protected final SqlExpression translateParameter(int index, Type type) {
    return translateConstant(
        arguments == null
            ? new Constant(null, false, index)
            : new Constant(arguments.context().parameters().get(index), true, index),
        type);
  }

  @Override
  protected final SqlExpression translateConstant(Constant constant, Type type) {
    String placeholder = "$" + (constant.parameterIndex() + 1);
    if (type.kind() == TypeKind.ARRAY) {
      // An IN test reads the value. For any other use, the engine rejects this text.
      return new SqlExpression("<array " + placeholder + ">", type).withConstant(constant);
    }
    if (type.kind() == TypeKind.INTERVAL) {
      Long length =
          constant.value() instanceof Interval interval ? Calendars.getLength(interval) : null;
      String text = constant.isKnown() ? formatValue(length, Type.BIGINT) : placeholder;
      return new SqlExpression(text, type).withConstant(constant);
    }
    requireScalar(type);
    if (Calendars.isInfinite(type, constant.value())) {
      // Only a comparison can use an infinity. For any other use, the engine rejects this text.
      return new SqlExpression("<infinity>", type).withConstant(constant);
    }
    Calendars.checkRange(type, constant.value());
    Type exactType =
        type.kind() == TypeKind.NUMERIC
            ? getDecimals().getTypeOf((BigDecimal) constant.value())
            : type;
    String text = constant.isKnown() ? formatConstant(constant, exactType) : placeholder;
    return new SqlExpression(text, exactType).withConstant(constant);
  }

  @Override
  protected SqlExpression translateCall(String name, List<SqlExpression> operands, Type type) {
    return new CallTranslator(this).translateCall(name, operands, type);
  }

  @Override
  protected final SqlExpression translateCast(SqlExpression operand, Type type) {
    return new CastTranslator(this).translateCast(operand, type);
  }

  @Override
  protected SqlExpression translateAggregation(Aggregation call) {
    return new AggregateTranslator(this).translateAggregation(call);
  }

  @Override
  protected final SqlExpression translateComparison(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    if (left.getKind() != TypeKind.INTERVAL) {
      requireScalar(left.type());
      requireScalar(right.type());
    }
    return left.constant() != null && right.constant() == null
        ? compareValues(operator.swapOperands(), right, spellInfinity(left))
        : compareValues(operator, left, spellInfinity(right));
  }

  @Override
  protected final SqlExpression compareLocalTime(
      ComparisonOperator operator, SqlExpression local, SqlExpression instant) {
    return arguments != null
            && instant.constant() != null
            && instant.constant().value() instanceof Long microseconds
        ? new CalendarTranslator(this)
            .compareLocalTime(operator, local, microseconds, arguments.context().timeZone())
        : super.compareLocalTime(operator, local, instant);
  }

  /** Compares two supported values. If only one is constant, it is {@code right}. */
  protected SqlExpression compareValues(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    return formatComparison(operator, left.text(), right.text());
  }

  @Override
  protected final SqlExpression translateArrayComparison(
      ComparisonOperator operator, boolean isAll, SqlExpression value, SqlExpression array) {
    requireSupport(
        operator == (isAll ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL),
        "a quantified comparison other than IN");
    requireScalar(value.type());
    requireScalar(array.type().getElementType());
    requireSupport(!Types.isFloat(value.type()), "a list of floating-point values");
    Constant list = array.constant();
    String membership;
    if (list == null) {
      membership = formatAnyEquals(value, array);
    } else if (!list.isKnown()) {
      membership = "(" + value.getStoredText() + " IN " + array.text() + ")";
    } else if (list.value() instanceof List<?> elements) {
      membership =
          elements.isEmpty() ? "FALSE" : testMembership(widenForKeys(value, elements), elements);
    } else {
      membership = formatValue(null, Type.BOOLEAN);
    }
    return createPredicate(isAll ? "(NOT " + membership + ")" : membership);
  }

  @Override
  protected final SqlExpression translateArray(List<SqlExpression> elements, Type type) {
    List<@Nullable Object> values = new ArrayList<>();
    boolean isKnown = true;
    for (SqlExpression element : elements) {
      Constant constant = requireConstant(element);
      values.add(constant.value());
      isKnown &= constant.isKnown();
    }
    return new SqlExpression("<" + SqlText.joinTexts(", ", elements) + ">", type)
        .withConstant(new Constant(isKnown ? values : null, isKnown, -1));
  }

  @Override
  protected final List<SqlExpression> unifyValues(List<SqlExpression> values, Type type) {
    requireScalar(type);
    values.forEach(value -> requireScalar(value.type()));
    return type.kind() == TypeKind.NUMERIC
        ? getDecimals().unifyValues(values)
        : values.stream().map(value -> new SqlExpression(value.text(), type)).toList();
  }

  @Override
  protected final void checkConjunctCount(int conjunctCount) {
    requireSupport(conjunctCount <= MAXIMUM_CONJUNCT_COUNT, "a very long conjunction");
  }

  @Override
  protected SqlExpression prepareGroupKey(SqlExpression key) {
    requireScalar(key.type());
    requireSupport(key.displayScale() == null, "grouping by numerics of several scales");
    return key;
  }

  @Override
  protected final String formatLimit(SqlExpression count, SqlExpression offset) {
    String limit = count.isNullConstant() ? Long.toString(1L << 61) : formatRowCount(count);
    return " LIMIT " + limit + (offset.isNullConstant() ? "" : " OFFSET " + formatRowCount(offset));
  }

  @Override
  protected final String formatRowCount(SqlExpression rowCount) {
    Constant constant = requireConstant(rowCount);
    if (!constant.isKnown()) {
      return rowCount.text();
    }
    if (constant.value() instanceof Long count && count >= 0 && count <= Integer.MAX_VALUE) {
      return count.toString();
    }
    throw new UnsupportedPushdownException("the row count " + constant.value());
  }

  protected final String formatValue(@Nullable Object value, Type type) {
    return formatConstant(Constant.createLiteral(value), type);
  }

  /** Returns the exact type of a sent column with these values, which must be supported. */
  protected final Type checkSentColumn(Type type, List<@Nullable Object> values) {
    requireScalar(type);
    values.forEach(value -> Calendars.checkRange(type, value));
    return type.kind() == TypeKind.NUMERIC ? getDecimals().getCommonType(values) : type;
  }

  /** Throws unless a value of {@code type} can be delivered. */
  protected static void requireDeliverable(SqlExpression value) {
    requireSupport(
        value.getKind() != TypeKind.INTERVAL
            && (value.getKind() != TypeKind.ARRAY || value.constant() == null),
        "a result of this type");
  }

  /** Throws unless both engines compare, group and compute values of {@code type}. */
  protected final void requireScalar(Type type) {
    if (!isScalar(type)) {
      throw new UnsupportedPushdownException("type " + type);
    }
  }

  protected boolean isScalar(Type type) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, TEXT, VARCHAR -> true;
      case DATE, TIMESTAMP, TIMESTAMPTZ, UUID -> true;
      default -> false;
    };
  }

  static Constant requireConstant(SqlExpression operand) {
    if (operand.constant() == null) {
      throw new UnsupportedPushdownException("an operand that is not constant");
    }
    return operand.constant();
  }

  /** Throws if calendar operations on {@code type} would need the session's time zone. */
  final void requireUtc(Type type) {
    requireSupport(
        type.kind() != TypeKind.TIMESTAMPTZ
            || arguments == null
            || arguments.context().timeZone().normalized().equals(ZoneOffset.UTC),
        "a time zone other than UTC");
  }

  /** Returns the conversions of the session's time zone, which is UTC while it is unknown. */
  final ZoneTranslator getSessionZone() {
    return new ZoneTranslator(
        this, arguments == null ? ZoneOffset.UTC : arguments.context().timeZone());
  }

  final @Nullable String findTemplate(String signature) {
    return templates.get(signature);
  }

  final CalendarSyntax getCalendar() {
    return calendar;
  }

  final Decimals getDecimals() {
    return new Decimals(this);
  }

  /** Tests whether a value of {@code type} can have one integer digit more than its precision. */
  protected boolean mayExceedPrecision(Type type) {
    return false;
  }

  /** Returns a stored numeric in its declared type. The statement fails for a value outside it. */
  protected SqlExpression restrictToDeclaredType(SqlExpression value) {
    return value;
  }

  /** Returns {@code value} in a type that holds each of {@code keys} which it can equal. */
  protected SqlExpression widenForKeys(SqlExpression value, List<?> keys) {
    return value;
  }

  /** Drops the elements that no value of the tested type equals, and keeps NULL's effect. */
  private String testMembership(SqlExpression value, List<?> elements) {
    List<Object> keys = new ArrayList<>(elements.size());
    boolean hasNull = false;
    for (Object element : elements) {
      hasNull |= element == null;
      Calendars.checkRange(value.type(), element);
      Object key =
          switch (element) {
            case Long integer when !IntegerRange.contains(value.type(), integer) -> null;
            case BigDecimal decimal -> Decimals.rescaleExactly(decimal, value.type());
            case null, default -> element;
          };
      if (key != null) {
        keys.add(key);
      }
    }
    String unknown = formatValue(null, Type.BOOLEAN);
    String membership =
        keys.isEmpty()
            ? "(" + value.getStoredText() + " IS NULL AND " + unknown + ")"
            : formatMembership(value, keys);
    return hasNull ? "(" + membership + " OR " + unknown + ")" : membership;
  }

  private SqlExpression spellInfinity(SqlExpression value) {
    return value.constant() != null && Calendars.isInfinite(value.type(), value.constant().value())
        ? new SqlExpression(formatConstant(value.constant(), value.type()), value.type())
        : value;
  }
}
