package dev.shunter.sql.rewrite;

import static dev.shunter.core.expression.ComparisonOperator.EQUAL;
import static dev.shunter.core.expression.ComparisonOperator.GREATER;
import static dev.shunter.core.expression.ComparisonOperator.GREATER_OR_EQUAL;
import static dev.shunter.core.expression.ComparisonOperator.LESS;
import static dev.shunter.core.expression.ComparisonOperator.LESS_OR_EQUAL;

import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code CAST(column) operator constant} to comparisons of the bare column with derived
 * constants, so that backends can use their indexes, sort keys and partitions.
 */
final class CastUnwrapper {
  private static final Set<ComparisonOperator> RANGE_OPERATORS =
      Set.of(EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL);
  private static final Literal ONE_DAY = new Literal(1L, Type.INTEGER);
  private static final Literal REST_OF_DAY =
      new Literal(new Interval(0, 0, TimeUnit.DAYS.toMicros(1) - 1), Type.INTERVAL);

  /** More than any change of a time zone's offset. */
  private static final Literal OFFSET_MARGIN =
      new Literal(new Interval(0, 0, TimeUnit.HOURS.toMicros(25)), Type.INTERVAL);

  private final PlanFactory factory;
  private final boolean hasFixedOffset;
  private final boolean removesZoneCasts;
  private final boolean derivesIntegerBounds;

  /** The scanned columns whose types are not inferred. */
  private final Set<Column> declaredColumns = new HashSet<>();

  private CastUnwrapper(
      PlanNode plan, PlanFactory factory, boolean hasFixedOffset, boolean removesZoneCasts) {
    this.removesZoneCasts = removesZoneCasts;
    derivesIntegerBounds = !InferredSchema.mayHoldFractions(plan);
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof PlanNode.Scan scan && !InferredSchema.isInferred(scan.table())) {
            declaredColumns.addAll(scan.columns());
          }
        });
    this.factory = factory;
    this.hasFixedOffset = hasFixedOffset;
  }

  /**
   * Rewrites all comparisons; {@code hasFixedOffset} if the session's time zone has no transitions.
   *
   * @param removesZoneCasts whether to compare local times without a cast, which can overflow, and
   *     which a backend with other time zone rules rejects
   */
  static PlanNode unwrapCasts(
      PlanNode plan, PlanFactory factory, boolean hasFixedOffset, boolean removesZoneCasts) {
    if (factory.getLaziness() == Laziness.CONSTANTS) {
      // A constant has failed, and it may be one that this rewrite derived.
      return plan;
    }
    return PlanExpressions.mapAll(
        plan, new CastUnwrapper(plan, factory, hasFixedOffset, removesZoneCasts)::unwrap);
  }

  private Expression unwrap(Expression expression) {
    if (findRoundedColumn(expression) instanceof ColumnReference reference
        && declaredColumns.contains(reference.column())) {
      return reference;
    }
    if (expression instanceof Comparison(var operator, Cast(var operand, var type), var constant)
        && RANGE_OPERATORS.contains(operator)
        && type.precision() == Type.UNCONSTRAINED
        && Constants.isValue(constant)
        && !factory.getParameters().isCorrelation(constant)
        && !ExpressionProperties.isVolatile(operand)) {
      TypeKind source = operand.type().kind();
      if (source == TypeKind.DATE
          && (type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ)) {
        return compareDate(operator, operand, constant);
      }
      if (source == TypeKind.TIMESTAMP && type.kind() == TypeKind.DATE) {
        Expression start = new Cast(constant, Type.TIMESTAMP);
        return compareRange(operator, operand, start, factory.createCall("+", start, REST_OF_DAY));
      }
      if (source == TypeKind.TIMESTAMP && type.kind() == TypeKind.TIMESTAMPTZ) {
        return compareLocalTime(operator, operand, constant, expression);
      }
      if (findRoundedColumn(((Comparison) expression).left()) instanceof ColumnReference reference
          && !declaredColumns.contains(reference.column())) {
        Expression number = new Cast(constant, Type.NUMERIC);
        Expression one = new Literal(BigDecimal.ONE, Type.NUMERIC);
        Expression lowest = roundToBigint(factory.createCall("-", number, one));
        Expression highest = roundToBigint(factory.createCall("+", number, one));
        return Predicates.conjoin(
            compareRange(includeBound(operator), reference, lowest, highest), expression);
      }
      if (derivesIntegerBounds
          && Types.isInteger(operand.type())
          && type.kind() == TypeKind.NUMERIC) {
        return Predicates.conjoin(
            compareValue(includeBound(operator), operand, roundToBigint(constant)), expression);
      }
    }
    return Expressions.mapChildren(expression, this::unwrap);
  }

  /** Matches the binder's form of a cast to bigint of a bigint column that may be inferred. */
  private static @Nullable ColumnReference findRoundedColumn(Expression expression) {
    return expression instanceof Cast(Cast(ColumnReference reference, var innerType), var type)
            && type.equals(Type.BIGINT)
            && innerType.equals(Type.NUMERIC)
            && reference.type().equals(Type.BIGINT)
        ? reference
        : null;
  }

  private Expression compareDate(
      ComparisonOperator operator, Expression date, Expression timestamp) {
    Expression day = factory.getParameters().deriveValue(new Cast(timestamp, Type.DATE));
    Expression midnight = new Cast(day, timestamp.type().withoutModifiers());
    Expression ceiling =
        Predicates.createIf(
            new Comparison(LESS, midnight, timestamp), factory.createCall("+", day, ONE_DAY), day);
    // Where a change of offset repeats midnight, a day's midnight can be later than a time of that
    // day.
    Expression floor =
        Predicates.createIf(
            new Comparison(GREATER, midnight, timestamp),
            factory.createCall("-", day, ONE_DAY),
            day);
    return compareRange(operator, date, ceiling, floor);
  }

  /** Near a change of offset, local time is not monotonic, so a range alone is not exact. */
  private Expression compareLocalTime(
      ComparisonOperator operator, Expression operand, Expression instant, Expression original) {
    Expression localTime = new Cast(instant, Type.TIMESTAMP);
    if (hasFixedOffset) {
      return compareValue(operator, operand, localTime);
    }
    Expression earliest = factory.createCall("-", localTime, OFFSET_MARGIN);
    Expression latest = factory.createCall("+", localTime, OFFSET_MARGIN);
    Expression exact =
        removesZoneCasts ? compareAroundTransition(operator, operand, instant) : original;
    return Predicates.conjoin(
        compareRange(includeBound(operator), operand, earliest, latest), exact);
  }

  private Expression compareAroundTransition(
      ComparisonOperator operator, Expression operand, Expression instant) {
    Function<LocalTimeBound, Expression> conversion =
        bound -> new Call(bound, List.of(instant), Type.TIMESTAMP);
    Expression transition = conversion.apply(LocalTimeBound.TRANSITION);
    return new Or(
        List.of(
            Predicates.conjoin(
                compareValue(LESS, operand, transition),
                compareValue(
                    operator, operand, conversion.apply(LocalTimeBound.BEFORE_TRANSITION))),
            Predicates.conjoin(
                compareValue(GREATER_OR_EQUAL, operand, transition),
                compareValue(
                    operator, operand, conversion.apply(LocalTimeBound.AFTER_TRANSITION)))));
  }

  /** Compares with a constant that equals exactly the values from {@code first} to {@code last}. */
  private Expression compareRange(
      ComparisonOperator operator, Expression operand, Expression first, Expression last) {
    if (operator == EQUAL) {
      return Predicates.conjoin(
          compareValue(GREATER_OR_EQUAL, operand, first),
          compareValue(LESS_OR_EQUAL, operand, last));
    }
    return compareValue(
        operator, operand, operator == LESS || operator == GREATER_OR_EQUAL ? first : last);
  }

  private Expression compareValue(
      ComparisonOperator operator, Expression operand, Expression constant) {
    return new Comparison(operator, operand, factory.getParameters().deriveValue(constant));
  }

  private static ComparisonOperator includeBound(ComparisonOperator operator) {
    return operator == LESS ? LESS_OR_EQUAL : operator == GREATER ? GREATER_OR_EQUAL : operator;
  }

  private static Expression roundToBigint(Expression number) {
    return saturate(
        GREATER,
        Long.MAX_VALUE,
        number,
        saturate(LESS, Long.MIN_VALUE, number, new Cast(number, Type.BIGINT)));
  }

  private static Expression saturate(
      ComparisonOperator operator, long bound, Expression number, Expression otherwise) {
    Expression isBeyond =
        new Comparison(operator, number, new Literal(BigDecimal.valueOf(bound), Type.NUMERIC));
    return Predicates.createIf(isBeyond, Constants.createBigint(bound), otherwise);
  }
}
