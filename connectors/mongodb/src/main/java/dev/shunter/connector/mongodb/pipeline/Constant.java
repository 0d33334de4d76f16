package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionFormatter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** An expression without columns, which Shunter evaluates once per execution. */
final class Constant {
  /** Renders the part of a command that depends on a constant's value. */
  @FunctionalInterface
  interface Renderer {
    BsonValue render(@Nullable Object value, Bindings bindings);
  }

  private final Expression expression;
  private volatile @Nullable CompiledExpression compiled;

  Constant(Expression expression) {
    this.expression = expression;
  }

  static boolean isConstant(Expression expression) {
    return !Expressions.containsMatch(expression, ColumnReference.class::isInstance)
        && ExpressionProperties.getVolatility(expression) != Volatility.VOLATILE;
  }

  Type getType() {
    return expression.type();
  }

  Template createTemplate(Renderer renderer) {
    return createTemplate(renderer, placeholder -> placeholder);
  }

  /** Creates a template that EXPLAIN shows as {@code outline} around a placeholder. */
  Template createTemplate(Renderer renderer, UnaryOperator<BsonValue> outline) {
    return bindings ->
        bindings.arguments() == null
            ? outline.apply(new BsonString("<" + ExpressionFormatter.format(expression) + ">"))
            : renderer.render(evaluate(bindings), bindings);
  }

  @Nullable Object evaluate(Bindings bindings) {
    EvaluationContext context = Objects.requireNonNull(bindings.arguments()).context();
    if (bindings.overrides().containsKey(this)) {
      return bindings.overrides().get(this);
    }
    return switch (expression) {
      case Literal literal -> literal.value();
      case Parameter parameter -> context.parameters().get(parameter.index());
      default -> evaluateCompiled(bindings, context);
    };
  }

  private @Nullable Object evaluateCompiled(Bindings bindings, EvaluationContext context) {
    CompiledExpression evaluator = compiled;
    if (evaluator == null) {
      evaluator = ExpressionCompiler.compile(expression, List.of());
      compiled = evaluator;
    }
    try {
      return evaluator.evaluate(new Batch(List.of(), 1), context).getValue(0);
    } catch (SqlException exception) {
      // Whether this is the query's error depends on whether any row reaches the expression.
      throw bindings.createRejection("a constant expression fails: " + exception.getMessage());
    }
  }
}
