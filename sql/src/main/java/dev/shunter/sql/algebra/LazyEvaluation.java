package dev.shunter.sql.algebra;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.sql.parameter.Constants;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The building blocks of a lazy template, which raises an error only for a value that some row
 * needs. They cannot be pushed into a backend, so a query uses them only after its ordinary
 * template has failed.
 */
public final class LazyEvaluation {
  private static final Expression UNLIMITED = new Literal(null, Type.BIGINT);

  private enum LazyFunction implements ScalarFunction {
    /** The identity. It counts as volatile, so that no one evaluates its argument in advance. */
    DEFER,
    /** The identity. It counts as able to fail, so that it stays above the joins of its block. */
    HOLD,
    /** The identity. No backend has it, so a join on its result runs in Shunter. */
    LOCAL,
    /** True for a row count of at most 1, and otherwise an error. */
    REQUIRE_ONE_ROW;

    @Override
    public String getName() {
      return "shunter." + name().toLowerCase(Locale.ROOT);
    }

    @Override
    public boolean isStrict() {
      return true;
    }

    @Override
    public Volatility getVolatility() {
      return this == DEFER ? Volatility.VOLATILE : Volatility.IMMUTABLE;
    }

    @Override
    public FailureMode getFailureMode() {
      return this == LOCAL ? FailureMode.NEVER : FailureMode.DOMAIN;
    }

    @Override
    public boolean wrapsJoinKey() {
      return this == LOCAL;
    }

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
      if (this != REQUIRE_ONE_ROW) {
        return arguments[0];
      }
      if (arguments[0] instanceof Long rowCount && rowCount > 1) {
        throw SqlException.createCardinalityViolation();
      }
      return true;
    }
  }

  private LazyEvaluation() {}

  /** Returns {@code constant} in a form that is evaluated for each row that needs it. */
  public static Expression deferConstant(Expression constant) {
    return new Call(LazyFunction.DEFER, List.of(constant), constant.type());
  }

  /** Makes the values in {@code expression} that can overflow see only rows that pass the joins. */
  public static Expression holdOverflows(Expression expression) {
    if (Predicates.isJoinEquality(expression)) {
      return expression;
    }
    if (expression instanceof Expression.Predicate) {
      return Expressions.mapChildren(expression, LazyEvaluation::holdOverflows);
    }
    boolean canOverflow =
        Constants.hasColumns(expression)
            && ExpressionProperties.getFailureMode(expression) == FailureMode.OVERFLOW;
    return canOverflow
        ? new Call(LazyFunction.HOLD, List.of(expression), expression.type())
        : expression;
  }

  /** Keeps {@code equality} from being a join key. */
  public static Expression holdEquality(Expression equality) {
    return new Call(LazyFunction.HOLD, List.of(equality), Type.BOOLEAN);
  }

  /**
   * Keeps the operands of {@code equality} that can fail out of the backends, whose errors do not
   * tell whether a join key has raised them.
   */
  public static Expression evaluateLocally(Expression equality) {
    return Expressions.mapChildren(
        equality,
        operand ->
            ExpressionProperties.getFailureMode(operand) == FailureMode.NEVER
                ? operand
                : new Call(LazyFunction.LOCAL, List.of(operand), operand.type()));
  }

  /** Keeps a join key that can fail from seeing rows that the joins below it reject. */
  public static PlanNode fixJoinOrder(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, LazyEvaluation::fixJoinOrder);
    if (!(node instanceof Join join) || ExpressionProperties.isSafe(join.condition())) {
      return node;
    }
    // The planner does not reorder joins across a limit.
    return Plans.mapChildren(
        join,
        input -> input instanceof Join ? new Limit(input, UNLIMITED, UNLIMITED, List.of()) : input);
  }

  public static boolean isDeferred(Expression expression) {
    return expression instanceof Call call && call.function() == LazyFunction.DEFER;
  }

  /** Returns {@code value}, or an error if the subquery that it came from had several rows. */
  public static Expression requireOneRow(Column rowCount, Column value) {
    return Predicates.createGuarded(
        new Call(
            LazyFunction.REQUIRE_ONE_ROW, List.of(new ColumnReference(rowCount)), Type.BOOLEAN),
        new ColumnReference(value));
  }

  /** Restates the join of an uncorrelated subquery so that it runs only once a row reaches it. */
  public static PlanNode deferSubquery(Join join, Expression isReached, PlanFactory factory) {
    Column column = factory.createColumn("is_reached", Type.BOOLEAN);
    Parameter parameter = factory.getParameters().createCorrelation(Type.BOOLEAN);
    Expression count = Predicates.createIf(parameter, UNLIMITED, Constants.createBigint(0));
    return new Apply(
        join.kind(),
        Nodes.addColumns(join.left(), List.of(new Assignment(column, isReached))),
        new Limit(join.right(), count, UNLIMITED, List.of()),
        List.of(new Correlation(column, parameter.index())),
        join.mark());
  }
}
