package dev.shunter.core.expression.evaluator;

import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Helpers for operand vectors, each of which has one value per row or one value for all rows. */
final class Operands {
  private Operands() {}

  /** Returns the mask for which {@code row & mask} indexes {@code vector}. */
  static int getMask(Vector vector) {
    return vector.size() == 1 ? 0 : -1;
  }

  static Vector createConstant(Type type, @Nullable Object value) {
    if (value instanceof List<?>) {
      // A builder would measure every key of a bind join again for each batch.
      return new ObjectVector(new Object[] {value}, 1);
    }
    VectorBuilder builder = new VectorBuilder(type, 1);
    builder.appendValue(value);
    return builder.build();
  }

  static int[] listPositions(int count) {
    int[] positions = new int[count];
    Arrays.setAll(positions, index -> index);
    return positions;
  }

  /** Returns a flag per row for whether either operand is NULL, or null if none is. Read-only. */
  static boolean @Nullable [] combineNulls(Vector left, Vector right) {
    int count = Math.max(left.size(), right.size());
    boolean[] leftNulls = getNulls(left, count);
    boolean[] rightNulls = getNulls(right, count);
    if (leftNulls == null || rightNulls == null) {
      return leftNulls == null ? rightNulls : leftNulls;
    }
    boolean[] nulls = new boolean[count];
    for (int row = 0; row < count; row++) {
      nulls[row] = leftNulls[row] || rightNulls[row];
    }
    return nulls;
  }

  /** Returns at least {@code count} NULL flags, or null if no row is NULL. Read-only. */
  static boolean @Nullable [] getNulls(Vector vector, int count) {
    if (vector.size() < count) {
      if (!vector.isNull(0)) {
        return null;
      }
      boolean[] nulls = new boolean[count];
      Arrays.fill(nulls, true);
      return nulls;
    }
    return switch (vector) {
      case LongVector longs -> longs.nulls();
      case DoubleVector doubles -> doubles.nulls();
      case DecimalVector decimals -> decimals.nulls();
      case ObjectVector objects -> {
        boolean[] nulls = null;
        for (int row = 0; row < count; row++) {
          if (objects.values()[row] == null) {
            nulls = nulls == null ? new boolean[count] : nulls;
            nulls[row] = true;
          }
        }
        yield nulls;
      }
    };
  }

  /** Returns the values at a scale that is not smaller, or null if one overflows a long. */
  static long @Nullable [] rescale(DecimalVector vector, int scale) {
    int exponent = scale - vector.scale();
    if (exponent == 0) {
      return vector.unscaledValues();
    }
    if (exponent > Numerics.MAXIMUM_LONG_PRECISION) {
      return null;
    }
    long factor = Numerics.getPowerOfTen(exponent);
    long limit = Long.MAX_VALUE / factor;
    long[] values = new long[vector.size()];
    for (int row = 0; row < values.length; row++) {
      long value = vector.unscaledValues()[row];
      if (value > limit || value < -limit) {
        return null;
      }
      values[row] = value * factor;
    }
    return values;
  }

  /** Applies {@code operation} to the rows that are not NULL. */
  static long[] mapLongs(long[] values, Vector source, LongUnaryOperator operation) {
    boolean[] nulls = getNulls(source, source.size());
    long[] results = new long[source.size()];
    for (int row = 0; row < results.length; row++) {
      if (nulls == null || !nulls[row]) {
        results[row] = operation.applyAsLong(values[row]);
      }
    }
    return results;
  }

  static LongVector mapLongs(Vector source, LongUnaryOperator operation) {
    LongVector longs = (LongVector) source;
    return new LongVector(
        mapLongs(longs.values(), longs, operation), longs.nulls(), longs.size(), false);
  }
}
