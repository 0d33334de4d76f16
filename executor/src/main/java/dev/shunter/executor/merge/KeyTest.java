package dev.shunter.executor.merge;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A test of a value, which has no parameters, against one key or an array of keys. */
public record KeyTest(Expression value, Parameter keys, boolean isArray) {
  /** Returns {@code value = parameter} or {@code value = ANY (parameter)} as its two operands. */
  public static @Nullable KeyTest findTest(Expression conjunct) {
    KeyTest test =
        switch (conjunct) {
          case Comparison(var operator, var value, Parameter key)
              when operator == ComparisonOperator.EQUAL && key.type().kind() != TypeKind.ARRAY ->
              new KeyTest(value, key, false);
          case Comparison(var operator, Parameter key, var value)
              when operator == ComparisonOperator.EQUAL && key.type().kind() != TypeKind.ARRAY ->
              new KeyTest(value, key, false);
          case ArrayComparison(var operator, var isAll, var value, Parameter keys)
              when operator == ComparisonOperator.EQUAL && !isAll ->
              new KeyTest(value, keys, true);
          default -> null;
        };
    return test == null || Expressions.containsMatch(test.value, Parameter.class::isInstance)
        ? null
        : test;
  }

  public Type getKeyType() {
    return isArray ? keys.type().getElementType() : keys.type();
  }

  SortedSet<Object> createKeySet() {
    return new TreeSet<>(ValueOrdering.getComparator(getKeyType()));
  }

  /** Adds the keys in {@code context}, except NULL, which matches no row. */
  public void addKeys(EvaluationContext context, Collection<Object> keySet) {
    Object parameter = context.parameters().get(keys.index());
    if (parameter != null) {
      for (Object key : isArray ? (List<?>) parameter : List.of(parameter)) {
        if (key != null) {
          keySet.add(key);
        }
      }
    }
  }
}
