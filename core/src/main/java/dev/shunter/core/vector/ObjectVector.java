package dev.shunter.core.vector;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.number.Numerics;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Boxed values. Equal strings may share one instance, which acts as a dictionary encoding. */
public final class ObjectVector implements Vector {
  private final @Nullable Object[] values;
  private final int size;

  /**
   * Each operator that keeps a batch measures it, which reads every value. 0 until the first does.
   */
  private volatile long estimatedByteCount;

  public ObjectVector(@Nullable Object[] values, int size) {
    this.values = values;
    this.size = size;
  }

  public @Nullable Object[] values() {
    return values;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public boolean isNull(int row) {
    return values[row] == null;
  }

  @Override
  public @Nullable Object getValue(int row) {
    return values[row];
  }

  @Override
  public ObjectVector gather(int[] rows, int count) {
    @Nullable Object[] gathered = new Object[count];
    for (int index = 0; index < count; index++) {
      gathered[index] = rows[index] < 0 ? null : values[rows[index]];
    }
    return new ObjectVector(gathered, count);
  }

  @Override
  public long estimateByteCount() {
    if (estimatedByteCount == 0) {
      estimatedByteCount = sumByteCounts(true);
    }
    return estimatedByteCount;
  }

  @Override
  public long estimateRetainedByteCount() {
    return sumByteCounts(false);
  }

  @SuppressWarnings("ReferenceEquality")
  private long sumByteCounts(boolean includesRepeats) {
    long byteCount = 4L * values.length;
    long valueByteCount = 0;
    for (int row = 0; row < size; row++) {
      if (row == 0 || values[row] != values[row - 1]) {
        valueByteCount = estimateValueByteCount(values[row]);
      } else if (!includesRepeats) {
        valueByteCount = 0;
      }
      byteCount += valueByteCount;
    }
    return byteCount;
  }

  /** Estimates the heap size of a boxed value. */
  public static long estimateValueByteCount(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      // A character takes one or two bytes; for short text, the header dominates either way.
      case String text -> 40L + (text.length() > 64 ? 2L : 1L) * text.length();
      case byte[] bytes -> 16L + bytes.length;
      case BigDecimal decimal when decimal.precision() > Numerics.MAXIMUM_LONG_PRECISION ->
          96 + decimal.precision() / 2;
      case List<?> elements -> {
        WorkMeter.chargeLoop(elements.size());
        long byteCount = 40 + 4L * elements.size();
        for (Object element : elements) {
          byteCount += estimateValueByteCount(element);
        }
        yield byteCount;
      }
      default -> 40;
    };
  }
}
