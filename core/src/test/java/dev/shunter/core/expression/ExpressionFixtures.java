package dev.shunter.core.expression;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.Resolved;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Builds typed expressions and batches for tests. */
final class ExpressionFixtures {
  static final EvaluationContext CONTEXT =
      new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null);

  private ExpressionFixtures() {}

  static Expression createCall(String name, Expression... arguments) {
    Resolved<ScalarFunction> resolved =
        BuiltInFunctions.getRegistry()
            .resolveScalar(name, Arrays.stream(arguments).map(Expression::type).toList());
    List<Expression> coerced = new ArrayList<>();
    for (Expression argument : arguments) {
      Type type = resolved.argumentTypes().get(coerced.size());
      coerced.add(
          argument.type().withoutModifiers().equals(type) ? argument : new Cast(argument, type));
    }
    return new Call(resolved.function(), coerced, resolved.resultType());
  }

  static Literal createLiteral(Type type, String text) {
    return new Literal(TextCodec.parse(type, text, ZoneOffset.UTC), type);
  }

  static ColumnReference createReference(int id, Type type) {
    return new ColumnReference(new Column(id, "c" + id, type));
  }

  static Vector createVector(Type type, List<?> values) {
    VectorBuilder builder = new VectorBuilder(type, values.size());
    values.forEach(builder::appendValue);
    return builder.build();
  }

  static List<Object> listValues(Vector vector) {
    return IntStream.range(0, vector.size()).mapToObj(vector::getValue).toList();
  }
}
