package dev.shunter.core.expression.evaluator;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a kernel if there is one and it accepts the arguments, or else a body to each boxed row.
 *
 * @param isSliced whether the call is below a {@link SlicingEvaluator}
 */
record CallEvaluator(
    List<Evaluator> arguments,
    Type type,
    @Nullable Kernel kernel,
    FunctionDefinitions.Body body,
    boolean isStrict,
    boolean isVolatile,
    boolean isSliced)
    implements Evaluator {

  @Override
  public Vector evaluate(Selection selection) {
    long initialByteCount = selection.budget().getByteCount();
    Vector[] inputs = new Vector[arguments.size()];
    int count = isVolatile ? selection.count() : 1;
    for (int index = 0; index < inputs.length; index++) {
      inputs[index] = arguments.get(index).evaluate(selection);
      count = Math.max(count, inputs[index].size());
    }
    selection.chargeVector(count);
    Vector result = kernel == null ? null : kernel.apply(inputs, selection.context());
    if (result == null) {
      long inputByteCount = selection.budget().getByteCount() - initialByteCount;
      result = evaluateRows(inputs, count, selection);
      selection.budget().release(inputByteCount);
    }
    return result;
  }

  private Vector evaluateRows(Vector[] inputs, int count, Selection selection) {
    EvaluationContext context = selection.context();
    VectorBuilder results = new VectorBuilder(type, count);
    @Nullable Object[] values = new Object[inputs.length];
    boolean isBoxed = type.kind().getStorage() == Storage.OBJECT;

    for (int row = 0; row < count; row++) {
      selection.chargeRow();
      boolean hasNull = false;
      long inputByteCount = 0;
      for (int index = 0; index < inputs.length; index++) {
        if (row < inputs[index].size()) {
          values[index] = inputs[index].getValue(row);
        }
        hasNull |= values[index] == null;
        inputByteCount += estimateWorkingByteCount(values[index]);
      }
      WorkMeter.requireTemporaryBytes(inputByteCount);
      WorkMeter.chargeLoop(inputByteCount / 16);
      Object result = hasNull && isStrict ? null : body.apply(values, context);
      if (isBoxed) {
        selection.budget().charge(result);
      }
      results.appendValue(result);
      if (isSliced
          && count > 1
          && results.getBoxedByteCount() > SlicingEvaluator.RESULT_BYTE_LIMIT) {
        throw new SlicingEvaluator.LargeSliceException();
      }
    }
    return results.build();
  }

  /** Estimates the copies that a function makes of an argument, such as an array of code points. */
  private static long estimateWorkingByteCount(@Nullable Object argument) {
    if (argument instanceof String text) {
      return 6L * text.length();
    }
    if (argument instanceof byte[] bytes) {
      return 6L * bytes.length;
    }
    if (argument instanceof BigDecimal number) {
      return 32L * number.precision();
    }
    return argument instanceof List<?> elements ? 8L * elements.size() : 0;
  }
}
