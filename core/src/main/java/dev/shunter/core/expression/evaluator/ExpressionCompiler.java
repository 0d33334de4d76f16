package dev.shunter.core.expression.evaluator;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ValueBudget;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles expressions to trees of vector operations. */
public final class ExpressionCompiler {
  private static final Batch ONE_ROW = new Batch(List.of(), 1);

  private ExpressionCompiler() {}

  /** Compiles {@code expression} for batches whose columns are {@code inputColumns}, in order. */
  public static CompiledExpression compile(Expression expression, List<Column> inputColumns) {
    return Evaluators.compile(expression, inputColumns);
  }

  /** Returns the boxed value of an expression without column references. */
  public static @Nullable Object evaluateConstant(
      Expression expression, EvaluationContext context) {
    return switch (expression) {
      case Literal literal -> literal.value();
      case Parameter parameter -> context.parameters().get(parameter.index());
      case Cast(var operand, var type) ->
          Casts.cast(evaluateConstant(operand, context), operand.type(), type, context);
      case Constructor constructor -> {
        List<@Nullable Object> elements = new ArrayList<>(constructor.elements().size());
        try (ValueBudget budget = new ValueBudget()) {
          for (Expression element : constructor.elements()) {
            elements.add(evaluateConstant(element, context));
            budget.charge(elements.getLast());
          }
        }
        yield elements;
      }
      default -> compile(expression, List.of()).evaluate(ONE_ROW, context).getValue(0);
    };
  }
}
