package dev.shunter.core.vector;

import org.jspecify.annotations.Nullable;

/**
 * An immutable column of values. The arrays of a vector may be longer than its size, and the value
 * at a NULL row is unspecified.
 */
public sealed interface Vector permits LongVector, DoubleVector, DecimalVector, ObjectVector {
  int size();

  boolean isNull(int row);

  /** Returns the boxed value that {@code TypeKind} documents, or null. */
  @Nullable Object getValue(int row);

  /** Returns the first {@code count} of {@code rows}, in that order; row -1 yields NULL. */
  Vector gather(int[] rows, int count);

  /** Estimates the heap size in bytes, as if no rows shared a value. */
  long estimateByteCount();

  /** As {@link #estimateByteCount}, but counts a value once if consecutive rows share it. */
  default long estimateRetainedByteCount() {
    return estimateByteCount();
  }
}
