package dev.shunter.engine.report;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.sql.algebra.PlanExpressions;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps and formats the parameters of a plan, which are a query's bound values and literals. */
public final class ParameterValues {
  private static final int MAXIMUM_TEXT_LENGTH = 100;
  private static final Object OMITTED = new Object();

  private final PlanNode plan;
  private final @Nullable Object[] values;

  /** Omits arrays and long values, so that the query log's memory stays bounded. */
  ParameterValues(PlanNode plan, List<@Nullable Object> parameters) {
    this.plan = plan;
    values = parameters.toArray();
    for (int index = 0; index < values.length; index++) {
      boolean isSmall =
          switch (values[index]) {
            case String text -> text.length() <= MAXIMUM_TEXT_LENGTH;
            case BigDecimal number -> number.precision() <= MAXIMUM_TEXT_LENGTH;
            case List<?> _, byte[] _ -> false;
            case null, default -> true;
          };
      if (!isSmall) {
        values[index] = OMITTED;
      }
    }
  }

  PlanNode getPlan() {
    return plan;
  }

  long estimateByteCount() {
    return Arrays.stream(values)
        .mapToLong(value -> 4 + ObjectVector.estimateValueByteCount(value))
        .sum();
  }

  /** Returns an element such as {@code $2 = '42'} for each parameter that the plan uses. */
  public List<String> formatValues() {
    Map<Integer, Type> types = new TreeMap<>();
    Consumer<Expression> collector =
        expression -> {
          if (expression instanceof Expression.Parameter(int index, Type type)
              && index < values.length) {
            types.put(index, type);
          }
        };
    PlanExpressions.getAll(plan).forEach(root -> Expressions.visitAll(root, collector));
    return types.entrySet().stream()
        .map(
            entry ->
                "$"
                    + (entry.getKey() + 1)
                    + " = "
                    + formatValue(entry.getValue(), values[entry.getKey()]))
        .toList();
  }

  private static String formatValue(Type type, @Nullable Object value) {
    return OMITTED.equals(value)
        ? "(not kept)"
        : Quoting.quoteLiteral(
            value == null ? null : TextCodec.format(type, value, ZoneOffset.UTC));
  }
}
