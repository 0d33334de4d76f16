package dev.shunter.sql.parameter;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.ValueBudget;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.sql.lexer.LiteralSlot;
import dev.shunter.sql.parameter.ParameterSource.ClientValue;
import dev.shunter.sql.parameter.ParameterSource.DerivedValue;
import dev.shunter.sql.parameter.ParameterSource.NoValue;
import dev.shunter.sql.parameter.ParameterSource.SlotValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the parameters of a template from a text's literals and a client's values. */
public final class ParameterProgram {
  private static final Batch ONE_ROW = new Batch(List.of(), 1);

  private final List<ParameterSource> sources;
  private final List<Type> clientTypes;
  private final List<@Nullable CompiledExpression> compiled = new ArrayList<>();

  ParameterProgram(List<ParameterSource> sources) {
    this.sources = List.copyOf(sources);
    for (ParameterSource source : sources) {
      compiled.add(
          source instanceof DerivedValue(var expression) && !isConversion(expression)
              ? ExpressionCompiler.compile(expression, List.of())
              : null);
    }
    clientTypes =
        sources.stream()
            .filter(ClientValue.class::isInstance)
            .map(source -> ((ClientValue) source).type())
            .toList();
  }

  public List<Type> getClientTypes() {
    return clientTypes;
  }

  public int getParameterCount() {
    return sources.size();
  }

  /** Returns {@code context} with the value of every parameter. */
  public EvaluationContext bindParameters(
      List<LiteralSlot> slots,
      List<@Nullable Object> clientValues,
      EvaluationContext context,
      EvaluationContext literalContext) {
    if (clientValues.size() != clientTypes.size()) {
      throw new SqlException(
          clientValues.isEmpty() ? SqlState.UNDEFINED_PARAMETER : SqlState.PROTOCOL_VIOLATION,
          "statement requires %d parameters, but %d were supplied"
              .formatted(clientTypes.size(), clientValues.size()));
    }
    @Nullable Object[] values = new Object[sources.size()];
    EvaluationContext bound = context.withParameters(Arrays.asList(values));
    ValueBudget budget = new ValueBudget();
    for (int index = 0; index < values.length; index++) {
      values[index] =
          switch (sources.get(index)) {
            case ClientValue _ -> clientValues.get(index);
            case SlotValue source -> convertSlot(source, slots.get(source.slot()), literalContext);
            case DerivedValue(var expression) -> {
              CompiledExpression evaluator = compiled.get(index);
              yield evaluator == null
                  ? ExpressionCompiler.evaluateConstant(expression, bound)
                  : evaluator.evaluate(ONE_ROW, bound).getValue(0);
            }
            case NoValue _ -> null;
          };
      if (index >= clientTypes.size()) {
        budget.charge(values[index]);
      }
    }
    return bound;
  }

  /** Tests whether {@code expression} only casts and collects values, which needs no vectors. */
  private static boolean isConversion(Expression expression) {
    return !Expressions.containsMatch(
        expression,
        node ->
            !(Constants.isValue(node)
                || node instanceof Constructor
                || (node instanceof Cast && !Constants.isCostly(node))));
  }

  private static @Nullable Object convertSlot(
      SlotValue source, LiteralSlot slot, EvaluationContext context) {
    try {
      if (!source.isList()) {
        String text = slot.texts().getFirst();
        return Casts.cast(
            source.isNegated() ? "-" + text : text, Type.UNKNOWN, source.type(), context);
      }
      List<@Nullable Object> elements = new ArrayList<>(slot.texts().size());
      for (String text : slot.texts()) {
        elements.add(Casts.cast(text, Type.UNKNOWN, source.type(), context));
      }
      return elements;
    } catch (SqlException error) {
      throw error.withPosition(slot.offset() + 1);
    }
  }
}
