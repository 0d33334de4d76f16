package dev.shunter.core.vector;

import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.TypeKind.Storage;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds one vector of a type, growing as needed. Not thread-safe, and not reusable. */
public final class VectorBuilder {

  private static final long[] NO_LONGS = {};
  private static final double[] NO_DOUBLES = {};
  private static final Object[] NO_OBJECTS = {};

  private final boolean isBoolean;
  private Storage storage;
  private int capacity;
  private int size;
  private long[] longs = NO_LONGS;
  private double[] doubles = NO_DOUBLES;
  private @Nullable Object[] objects = NO_OBJECTS;
  private boolean @Nullable [] nulls;
  private int decimalScale = -1;
  private long boxedByteCount;

  public VectorBuilder(Type type, int initialCapacity) {
    isBoolean = type.kind() == TypeKind.BOOLEAN;
    storage = type.kind().getStorage();
    resize(Math.max(1, initialCapacity));
  }

  public int size() {
    return size;
  }

  /** Estimates the heap size of the boxed values. Consecutive rows may share one. */
  public long getBoxedByteCount() {
    return boxedByteCount;
  }

  public void appendNull() {
    int row = addRow();
    if (storage != Storage.OBJECT) {
      if (nulls == null) {
        nulls = new boolean[capacity];
      }
      nulls[row] = true;
    }
  }

  /** Appends a value of a type with long storage. */
  public void appendLong(long value) {
    int row = addRow();
    longs[row] = value;
  }

  public void appendDouble(double value) {
    int row = addRow();
    doubles[row] = value;
  }

  /** Appends the numeric value {@code unscaledValue / 10^scale}. */
  public void appendDecimal(long unscaledValue, int scale) {
    if (storage == Storage.DECIMAL && (decimalScale == scale || decimalScale < 0)) {
      decimalScale = scale;
      appendLong(unscaledValue);
    } else {
      appendObject(BigDecimal.valueOf(unscaledValue, scale));
    }
  }

  /** Appends a boxed value or NULL. */
  public void appendValue(@Nullable Object value) {
    if (value == null) {
      appendNull();
      return;
    }
    switch (storage) {
      case LONG -> appendLong(isBoolean ? ((Boolean) value ? 1 : 0) : (Long) value);
      case DOUBLE -> appendDouble((Double) value);
      case DECIMAL -> {
        if (value instanceof BigDecimal decimal
            && decimal.precision() <= Numerics.MAXIMUM_LONG_PRECISION) {
          appendDecimal(decimal.scaleByPowerOfTen(decimal.scale()).longValue(), decimal.scale());
        } else {
          appendObject(value);
        }
      }
      case OBJECT -> appendObject(value);
    }
  }

  /** Appends one row of a vector of the same type, without boxing. */
  public void appendFrom(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
      return;
    }
    switch (source) {
      case LongVector vector -> appendLong(vector.values()[row]);
      case DoubleVector vector -> appendDouble(vector.values()[row]);
      case DecimalVector vector -> appendDecimal(vector.unscaledValues()[row], vector.scale());
      case ObjectVector vector -> appendValue(vector.values()[row]);
    }
  }

  /** Appends {@code count} rows of a vector of the same type, from the row {@code start}. */
  public void appendRange(Vector source, int start, int count) {
    long[] values =
        switch (source) {
          case LongVector vector when vector.nulls() == null -> vector.values();
          case DecimalVector vector
              when vector.nulls() == null
                  && storage == Storage.DECIMAL
                  && count > 0
                  && (decimalScale < 0 || decimalScale == vector.scale()) -> {
            decimalScale = vector.scale();
            yield vector.unscaledValues();
          }
          default -> null;
        };
    if (size + count > capacity) {
      resize(Math.max(size + count, capacity * 2));
    }
    if (values == null) {
      for (int row = start; row < start + count; row++) {
        appendFrom(source, row);
      }
    } else {
      System.arraycopy(values, start, longs, size, count);
      size += count;
    }
  }

  public Vector build() {
    return switch (storage) {
      case LONG -> new LongVector(longs, nulls, size, isBoolean);
      case DOUBLE -> new DoubleVector(doubles, nulls, size);
      case DECIMAL -> new DecimalVector(longs, nulls, size, Math.max(0, decimalScale));
      case OBJECT -> new ObjectVector(objects, size);
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private void appendObject(Object value) {
    if (storage == Storage.DECIMAL) {
      Vector decimals = build();
      objects = new Object[capacity];
      for (int row = 0; row < size; row++) {
        objects[row] = decimals.getValue(row);
      }
      storage = Storage.OBJECT;
    }
    int row = addRow();
    objects[row] = value;
    if (row == 0 || objects[row - 1] != value) {
      boxedByteCount += ObjectVector.estimateValueByteCount(value);
    }
  }

  private int addRow() {
    if (size == capacity) {
      resize(capacity * 2);
    }
    return size++;
  }

  private void resize(int newCapacity) {
    capacity = newCapacity;
    switch (storage) {
      case LONG, DECIMAL -> longs = Arrays.copyOf(longs, capacity);
      case DOUBLE -> doubles = Arrays.copyOf(doubles, capacity);
      case OBJECT -> objects = Arrays.copyOf(objects, capacity);
    }
    if (nulls != null) {
      nulls = Arrays.copyOf(nulls, capacity);
    }
  }
}
