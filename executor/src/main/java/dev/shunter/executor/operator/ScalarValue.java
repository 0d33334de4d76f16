package dev.shunter.executor.operator;

import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled expression without input columns. */
@FunctionalInterface
interface ScalarValue {
  Batch ONE_ROW = new Batch(List.of(), 1);

  @Nullable Object evaluate(EvaluationContext context);

  static ScalarValue compile(Expression expression) {
    return switch (expression) {
      case Literal literal -> _ -> literal.value();
      case Parameter parameter -> context -> context.parameters().get(parameter.index());
      default -> {
        CompiledExpression compiled = ExpressionCompiler.compile(expression, List.of());
        yield context -> compiled.evaluate(ONE_ROW, context).getValue(0);
      }
    };
  }
}
