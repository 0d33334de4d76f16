package dev.shunter.sql.rewrite;

import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.VectorBuilder;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first or last date or time that satisfies a monotonic condition, by evaluating the
 * condition itself, so that no function needs an inverse. The result is NULL if no value does.
 */
final class TimeBound implements ScalarFunction {
  /** The search starts among likely values, since functions can overflow on extreme ones. */
  private static final long START_DAY = LocalDate.of(2025, 1, 1).toEpochDay();

  private static final long FIRST_STEP_DAYS = 1024;

  /** Reaches the years 590 to 3460. */
  private static final long LAST_STEP_DAYS = 512 * FIRST_STEP_DAYS;

  private final CompiledExpression condition;
  private final Type type;
  private final long unitsPerDay;
  private final long marginDays;

  /** 1 if later values satisfy the condition, and -1 if earlier ones do. */
  private final int direction;

  private TimeBound(Expression condition, MonotonicTime time, boolean isLower) {
    this.condition = ExpressionCompiler.compile(condition, List.of(time.column()));
    type = time.column().type();
    unitsPerDay = type.kind() == TypeKind.DATE ? 1 : DateTimes.MICROSECONDS_PER_DAY;
    marginDays = time.marginDays();
    direction = isLower ? 1 : -1;
  }

  /**
   * Returns a constant expression for the inclusive bound of the values that satisfy {@code
   * condition}.
   */
  static Expression createCall(Expression condition, MonotonicTime time, boolean isLower) {
    List<Expression> arguments = new ArrayList<>();
    TimeBound function = new TimeBound(extractParameters(condition, arguments), time, isLower);
    return new Call(function, arguments, function.type.withoutModifiers());
  }

  private static Expression extractParameters(Expression node, List<Expression> arguments) {
    if (node instanceof Parameter) {
      arguments.add(node);
      return new Parameter(arguments.size() - 1, node.type());
    }
    return Expressions.mapChildren(node, child -> extractParameters(child, arguments));
  }

  @Override
  public String getName() {
    return "shunter.time_bound";
  }

  @Override
  public boolean isStrict() {
    return false;
  }

  @Override
  public Volatility getVolatility() {
    return Volatility.STABLE;
  }

  @Override
  public FailureMode getFailureMode() {
    return FailureMode.OVERFLOW;
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    EvaluationContext bound = context.withParameters(Arrays.asList(arguments));
    LongPredicate isSatisfied =
        value -> {
          VectorBuilder builder = new VectorBuilder(type, 1);
          builder.appendValue(value);
          return Boolean.TRUE.equals(
              condition.evaluate(new Batch(List.of(builder.build()), 1), bound).getValue(0));
        };
    // The first value of a day in the direction of the search; most bounds are one of those.
    LongUnaryOperator dayEdge = day -> day * unitsPerDay + (direction > 0 ? 0 : unitsPerDay - 1);
    LongPredicate isDaySatisfied = day -> isSatisfied.test(dayEdge.applyAsLong(day));
    boolean startsInside = isDaySatisfied.test(START_DAY);
    int stepSign = startsInside ? -direction : direction;
    for (long stepDays = FIRST_STEP_DAYS; stepDays <= LAST_STEP_DAYS; stepDays *= 2) {
      long otherDay = START_DAY + stepSign * stepDays;
      if (isDaySatisfied.test(otherDay) != startsInside) {
        long day =
            startsInside
                ? bisectRange(START_DAY, otherDay, isDaySatisfied)
                : bisectRange(otherDay, START_DAY, isDaySatisfied);
        long value = dayEdge.applyAsLong(day);
        if (isSatisfied.test(value - direction)) {
          value = bisectRange(value, dayEdge.applyAsLong(day - direction), isSatisfied);
        }
        return value - direction * marginDays * unitsPerDay;
      }
    }
    long infinity = stepSign > 0 ? DateTimes.INFINITY : DateTimes.NEGATIVE_INFINITY;
    try {
      if (isSatisfied.test(infinity) == startsInside) {
        return startsInside ? infinity : null;
      }
    } catch (SqlException error) {
      // This is the overflow of an infinite number that is cast to an integer.
      if (error.getState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw error;
      }
    }
    // As after any derived constant's overflow, the query is analyzed again without the rewrite.
    throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
  }

  /**
   * Returns a value that passes {@code test} and whose neighbour toward {@code outside} does not.
   */
  private static long bisectRange(long inside, long outside, LongPredicate test) {
    while (Math.abs(inside - outside) > 1) {
      long middle = inside + (outside - inside) / 2;
      if (test.test(middle)) {
        inside = middle;
      } else {
        outside = middle;
      }
    }
    return inside;
  }
}
