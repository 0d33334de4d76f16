package dev.shunter.sql.rewrite;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.NumberBounds;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.ViewBarriers;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Postpones an overflow in the argument of a view's aggregate until the aggregate's result is used.
 * The aggregation counts the overflows of each group, and a projection raises the error. That
 * projection is lifted above the barrier, so a hidden group raises none.
 */
final class AggregateOverflows {
  static final String TRIAL_NAME = "shunter.try";

  private AggregateOverflows() {}

  /** Returns an equivalent plan, which is {@code plan} if no view has such an aggregate. */
  static PlanNode deferOverflows(PlanNode plan, PlanFactory factory) {
    if (!ViewBarriers.containsBarrier(plan)) {
      return plan;
    }
    PlanNode lifted = ProjectionLifter.liftProjections(new ColumnPruner(false).pruneColumns(plan));
    PlanNode rewritten = rewriteNode(lifted, false, NumberBounds.createFor(lifted), factory);
    return rewritten.equals(lifted) ? plan : ProjectionLifter.liftProjections(rewritten);
  }

  private static PlanNode rewriteNode(
      PlanNode plan, boolean isInView, NumberBounds bounds, PlanFactory factory) {
    PlanNode node =
        Plans.mapChildren(
            plan,
            child -> rewriteNode(child, isInView || ViewBarriers.isBarrier(plan), bounds, factory));
    return isInView && node instanceof Aggregate aggregate && aggregate.input() instanceof Project p
        ? rewriteAggregate(aggregate, Nodes.getDefinitions(p), bounds, factory)
        : node;
  }

  private static PlanNode rewriteAggregate(
      Aggregate aggregate,
      Map<Column, Expression> definitions,
      NumberBounds bounds,
      PlanFactory factory) {
    List<Assignment> arguments = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> results = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      if (!canDeferOverflow(call)
          || !(definitions.get(call.arguments().getFirst()) instanceof Expression argument)
          || ExpressionProperties.getFailureMode(argument) == FailureMode.NEVER
          || TotalExpressions.isTotalWithoutPatterns(argument, bounds)
          || ExpressionProperties.isVolatile(argument)) {
        calls.add(call);
        continue;
      }
      List<Expression> operands = new ArrayList<>();
      for (SqlState state : Laziness.OVERFLOW_STATES) {
        Column hasOverflow = factory.createColumn("has_overflow", Type.BOOLEAN);
        arguments.add(new Assignment(hasOverflow, createTrial(argument, state)));
        calls.add(factory.createAggregateCall("count", hasOverflow));
        Expression count = new ColumnReference(calls.getLast().output());
        operands.add(new Call(new OverflowCheck(state), List.of(count), call.output().type()));
      }
      Column value = factory.copyColumn(call.arguments().getFirst());
      Column output = factory.copyColumn(call.output());
      arguments.add(new Assignment(value, createTrial(argument, null)));
      calls.add(
          new AggregateCall(
              output,
              call.function(),
              List.of(value),
              call.isDistinct(),
              call.filter(),
              List.of()));
      operands.add(new ColumnReference(output));
      results.add(new Assignment(call.output(), new Coalesce(operands, output.type())));
    }
    if (results.isEmpty()) {
      return aggregate;
    }
    Project input = (Project) aggregate.input();
    Project extended =
        new Project(input.input(), Nodes.concatenate(input.assignments(), arguments));
    return Plans.selectColumns(
        Nodes.addColumns(new Aggregate(extended, aggregate.keys(), calls), results),
        aggregate.columns());
  }

  /** Tests whether {@code call} has one argument, and ignores the rows in which that is NULL. */
  private static boolean canDeferOverflow(AggregateCall call) {
    return call.arguments().size() == 1
        && call.ordering().isEmpty()
        && Set.of("sum", "avg", "min", "max", "count").contains(call.function().getName());
  }

  private static Expression createTrial(Expression expression, @Nullable SqlState testedState) {
    Set<Expression> inputs = new LinkedHashSet<>();
    Expressions.visitAll(
        expression,
        node -> {
          if (node instanceof ColumnReference || node instanceof Expression.Parameter) {
            inputs.add(node);
          }
        });
    return new Call(
        new Trial(expression, List.copyOf(inputs), testedState),
        List.copyOf(inputs),
        testedState == null ? expression.type() : Type.BOOLEAN);
  }

  /**
   * Evaluates {@code expression} with its arguments as the values of {@code inputs}. Without {@code
   * testedState}, the result is the value, or NULL after an overflow. With it, the result is true
   * after that error, and otherwise NULL.
   */
  private record Trial(
      Expression expression, List<Expression> inputs, @Nullable SqlState testedState)
      implements ScalarFunction {
    @Override
    public String getName() {
      return TRIAL_NAME;
    }

    @Override
    public boolean isStrict() {
      return false;
    }

    @Override
    public Volatility getVolatility() {
      return ExpressionProperties.getVolatility(expression);
    }

    @Override
    public FailureMode getFailureMode() {
      return TotalExpressions.failsOnlyByOverflow(expression)
          ? FailureMode.NEVER
          : FailureMode.DOMAIN;
    }

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
      try {
        Object value =
            ExpressionCompiler.evaluateConstant(bindInputs(expression, arguments), context);
        return testedState == null ? value : null;
      } catch (SqlException error) {
        if (!Laziness.OVERFLOW_STATES.contains(error.getState())) {
          throw error;
        }
        return error.getState() == testedState ? true : null;
      }
    }

    private Expression bindInputs(Expression node, @Nullable Object[] arguments) {
      int index = inputs.indexOf(node);
      return index < 0
          ? Expressions.mapChildren(node, child -> bindInputs(child, arguments))
          : new Literal(arguments[index], node.type());
    }
  }

  /** NULL for a count of 0, and otherwise the error {@code state}. */
  private record OverflowCheck(SqlState state) implements ScalarFunction {
    @Override
    public String getName() {
      return "shunter.raise_" + state.getCode();
    }

    @Override
    public boolean isStrict() {
      return true;
    }

    @Override
    public Volatility getVolatility() {
      return Volatility.IMMUTABLE;
    }

    /** With DOMAIN, an outer join could stop the lifting of a value that it otherwise allows. */
    @Override
    public FailureMode getFailureMode() {
      return FailureMode.OVERFLOW;
    }

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
      if (arguments[0] instanceof Long count && count > 0) {
        throw new SqlException(state, state.name().toLowerCase(Locale.ROOT).replace('_', ' '));
      }
      return null;
    }
  }
}
