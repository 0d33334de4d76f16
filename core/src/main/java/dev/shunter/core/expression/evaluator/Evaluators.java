package dev.shunter.core.expression.evaluator;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.ValueBudget;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;

/** Builds the evaluator tree of an expression. */
public final class Evaluators {
  private final List<Column> inputColumns;
  private final boolean isSliced;

  private Evaluators(List<Column> inputColumns, boolean isSliced) {
    this.inputColumns = inputColumns;
    this.isSliced = isSliced;
  }

  /** Implements {@link ExpressionCompiler#compile}. */
  public static CompiledExpression compile(Expression expression, List<Column> inputColumns) {
    if (expression instanceof And) {
      List<Evaluator> conjuncts =
          Expressions.splitConjuncts(expression).stream()
              .map(conjunct -> compileRoot(conjunct, inputColumns))
              .toList();
      return new Root(
          Type.BOOLEAN, ConditionalEvaluators.createConnective(conjuncts, false), conjuncts);
    }
    Evaluator evaluator = compileRoot(expression, inputColumns);
    return new Root(expression.type(), evaluator, List.of(evaluator));
  }

  private static Evaluator compileRoot(Expression expression, List<Column> inputColumns) {
    boolean hasIntermediateValues =
        Expressions.getChildren(expression).stream()
            .anyMatch(child -> Expressions.containsMatch(child, Evaluators::computesBoxedValue));
    boolean isSliced = hasIntermediateValues && !ExpressionProperties.isVolatile(expression);
    Evaluator evaluator = new Evaluators(inputColumns, isSliced).compileNode(expression);
    return isSliced ? new SlicingEvaluator(evaluator, expression.type()) : evaluator;
  }

  private static boolean computesBoxedValue(Expression expression) {
    return isBoxed(expression) && !Expressions.getChildren(expression).isEmpty();
  }

  private List<Evaluator> compileAll(List<Expression> expressions) {
    return expressions.stream().map(this::compileNode).toList();
  }

  private Evaluator compileNode(Expression expression) {
    Evaluator evaluator = createEvaluator(expression);
    if (isBoxed(expression)
        || Expressions.getChildren(expression).stream().noneMatch(Evaluators::isBoxed)) {
      return evaluator;
    }
    return selection -> {
      long initialByteCount = selection.budget().getByteCount();
      Vector result = evaluator.evaluate(selection);
      selection.budget().release(selection.budget().getByteCount() - initialByteCount);
      return result;
    };
  }

  private static boolean isBoxed(Expression expression) {
    return expression.type().kind().getStorage() == Storage.OBJECT;
  }

  private Evaluator createEvaluator(Expression expression) {
    return switch (expression) {
      case ColumnReference(Column column) -> {
        int index = inputColumns.indexOf(column);
        if (index < 0) {
          throw new IllegalArgumentException(
              "column " + column + " is not among the inputs " + inputColumns);
        }
        yield selection -> selection.readColumn(index);
      }
      case Literal(var value, var type) -> {
        Vector constant = Operands.createConstant(type, value);
        yield _ -> constant;
      }
      case Parameter(var index, var type) ->
          selection -> Operands.createConstant(type, selection.context().parameters().get(index));
      case Call(var function, var arguments, _) when function.wrapsJoinKey() ->
          createJoinKey(compileNode(arguments.getFirst()));
      case Call(var function, var arguments, var type) ->
          new CallEvaluator(
              compileAll(arguments),
              type,
              CallKernels.find((Call) expression),
              function::apply,
              function.isStrict(),
              function.getVolatility() == Volatility.VOLATILE,
              isSliced);
      case Cast(var operand, var type) -> {
        Type source = operand.type();
        yield new CallEvaluator(
            List.of(compileNode(operand)),
            type,
            CastKernels.find(source, type),
            (values, context) -> Casts.cast(values[0], source, type, context),
            true,
            false,
            isSliced);
      }
      case Constructor(var elements, var type) ->
          new CallEvaluator(
              compileAll(elements),
              type,
              null,
              (values, _) -> Arrays.asList(values.clone()),
              false,
              false,
              isSliced);
      case Comparison(var operator, var left, var right) ->
          new ComparisonEvaluator(operator, left.type(), compileNode(left), compileNode(right));
      case ArrayComparison comparison ->
          new ArrayComparisonEvaluator(
              comparison, compileNode(comparison.value()), compileNode(comparison.array()));
      case And and -> ConditionalEvaluators.createConnective(compileAll(and.operands()), false);
      case Or or -> ConditionalEvaluators.createConnective(compileAll(or.operands()), true);
      case Not not -> createNegation(compileNode(not.operand()));
      case IsNull isNull -> createNullTest(compileNode(isNull.operand()));
      case Case(var conditions, var results, var otherwise, var type) ->
          ConditionalEvaluators.createCase(
              compileAll(conditions), compileAll(results), compileNode(otherwise), type);
      case Coalesce(var operands, var type) ->
          ConditionalEvaluators.createCoalesce(compileAll(operands), type);
    };
  }

  private static Evaluator createJoinKey(Evaluator operand) {
    return selection -> {
      try {
        return operand.evaluate(selection);
      } catch (SqlException error) {
        throw error.markFromJoinKey();
      }
    };
  }

  private static Evaluator createNegation(Evaluator operand) {
    return selection -> {
      LongVector input = (LongVector) operand.evaluate(selection);
      long[] results = new long[input.size()];
      for (int row = 0; row < results.length; row++) {
        results[row] = input.values()[row] ^ 1;
      }
      return new LongVector(results, input.nulls(), results.length, true);
    };
  }

  private static Evaluator createNullTest(Evaluator operand) {
    return selection -> {
      Vector input = operand.evaluate(selection);
      long[] results = new long[input.size()];
      boolean[] nulls = Operands.getNulls(input, results.length);
      for (int row = 0; nulls != null && row < results.length; row++) {
        results[row] = nulls[row] ? 1 : 0;
      }
      return new LongVector(results, null, results.length, true);
    };
  }

  private record Root(Type type, Evaluator evaluator, List<Evaluator> conjuncts)
      implements CompiledExpression {
    @Override
    public Vector evaluate(Batch batch, EvaluationContext context) {
      int rowCount = batch.rowCount();
      if (rowCount == 0) {
        return new VectorBuilder(type, 0).build();
      }
      try (ValueBudget budget = new ValueBudget()) {
        Vector result = evaluator.evaluate(new Selection(batch, context, budget));
        return result.size() == rowCount ? result : result.gather(new int[rowCount], rowCount);
      }
    }

    @Override
    public Batch filter(Batch batch, EvaluationContext context) {
      try (ValueBudget budget = new ValueBudget()) {
        return filterRows(batch, new Selection(batch, context, budget));
      }
    }

    private Batch filterRows(Batch batch, Selection allRows) {
      Selection selection = allRows;
      int[] positions = new int[batch.rowCount()];
      for (int index = 0; index < conjuncts.size() && selection.count() > 0; index++) {
        LongVector condition = (LongVector) conjuncts.get(index).evaluate(selection);
        selection =
            selection.narrow(positions, findTruePositions(condition, selection.count(), positions));
      }
      int[] rows = selection.rows();
      return rows == null ? batch : batch.gather(rows, selection.count());
    }

    private static int findTruePositions(LongVector condition, int count, int[] positions) {
      int mask = Operands.getMask(condition);
      long[] values = condition.values();
      boolean[] nulls = condition.nulls();
      int trueCount = 0;
      for (int position = 0; position < count; position++) {
        positions[trueCount] = position;
        trueCount += nulls != null && nulls[position & mask] ? 0 : (int) values[position & mask];
      }
      return trueCount;
    }
  }
}
