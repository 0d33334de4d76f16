package dev.shunter.connector.lake.parquet;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.type.Type;
import org.jspecify.annotations.Nullable;

/**
 * What statistics say about a set of values. The bounds are boxed, need not be attained, and are
 * null if unknown.
 */
public record ValueRange(
    @Nullable Object minimum,
    @Nullable Object maximum,
    boolean canHaveNull,
    boolean canHaveValue,
    @Nullable KeyHashes hashes) {
  public static final ValueRange UNKNOWN = new ValueRange(null, null, true, true);

  public ValueRange(
      @Nullable Object minimum,
      @Nullable Object maximum,
      boolean canHaveNull,
      boolean canHaveValue) {
    this(minimum, maximum, canHaveNull, canHaveValue, null);
  }

  public static ValueRange createConstant(@Nullable Object value) {
    return new ValueRange(value, value, value == null, value != null);
  }

  public ValueRange withHashes(@Nullable KeyHashes newHashes) {
    return new ValueRange(minimum, maximum, canHaveNull, canHaveValue, newHashes);
  }

  /** Returns a range that covers the values of both, which are of {@code type}. */
  ValueRange mergeRange(ValueRange other, Type type) {
    boolean hasNull = canHaveNull || other.canHaveNull;
    if (!canHaveValue || !other.canHaveValue) {
      ValueRange bounds = canHaveValue ? this : other;
      return new ValueRange(bounds.minimum, bounds.maximum, hasNull, bounds.canHaveValue);
    }
    return new ValueRange(
        mergeBounds(minimum, other.minimum, type, -1),
        mergeBounds(maximum, other.maximum, type, 1),
        hasNull,
        true);
  }

  private static @Nullable Object mergeBounds(
      @Nullable Object first, @Nullable Object second, Type type, int preferredSign) {
    if (first == null || second == null) {
      return null;
    }
    return Integer.signum(ValueOrdering.getComparator(type).compare(first, second)) == preferredSign
        ? first
        : second;
  }
}
