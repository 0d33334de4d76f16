package dev.shunter.core.function.aggregate;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps each group's minimum or maximum, unboxed while its inputs are. */
final class ExtremumAccumulator extends ScaledLongAccumulator {
  private static final int EMPTY = 0;
  private static final int BOXED = -1;

  private final Type type;
  private final Storage storage;
  private final Comparator<Object> comparator;
  private final int direction;

  /**
   * Per group: {@link #EMPTY}, {@link #BOXED}, or 1 plus the scale of the value in {@link #bits}.
   */
  private int[] states = {};

  private long[] bits = {};
  private @Nullable Object[] objects = {};
  private long objectByteCount;

  /** Keeps the maximum if {@code direction} is 1, and the minimum if it is -1. */
  ExtremumAccumulator(Type type, int direction) {
    this.type = type;
    storage = type.kind().getStorage();
    comparator = ValueOrdering.getComparator(type);
    this.direction = direction;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    states = IntArrays.grow(states, groupCount);
    if (storage != Storage.OBJECT) {
      bits = LongArrays.grow(bits, groupCount);
    }
  }

  /**
   * Of two equal values with different texts, PostgreSQL keeps the later one, except for bpchar.
   */
  private boolean isPreferred(int order) {
    return order == 0 ? type.kind() != TypeKind.BPCHAR : (order > 0) == (direction > 0);
  }

  @Override
  void addLong(int groupId, long value, int scale) {
    if (states[groupId] == scale + 1) {
      bits[groupId] =
          direction > 0 ? Math.max(bits[groupId], value) : Math.min(bits[groupId], value);
    } else if (states[groupId] == EMPTY) {
      states[groupId] = scale + 1;
      bits[groupId] = value;
    } else {
      addBoxed(groupId, BigDecimal.valueOf(value, scale));
    }
  }

  @Override
  void addOther(int groupId, Vector vector, int row) {
    if (!(vector instanceof DoubleVector doubles)) {
      addBoxed(groupId, requireNonNull(vector.getValue(row)));
    } else if (states[groupId] == EMPTY
        || isPreferred(
            ValueOrdering.compareDoubles(
                doubles.values()[row], Double.longBitsToDouble(bits[groupId])))) {
      states[groupId] = 1;
      bits[groupId] = Double.doubleToRawLongBits(doubles.values()[row]);
    }
  }

  private void addBoxed(int groupId, Object value) {
    Object current =
        states[groupId] == EMPTY
            ? null
            : states[groupId] == BOXED
                ? objects[groupId]
                : BigDecimal.valueOf(bits[groupId], states[groupId] - 1);
    if (current == null || isPreferred(comparator.compare(value, current))) {
      objects = ObjectArrays.grow(objects, states.length);
      objectByteCount +=
          ObjectVector.estimateValueByteCount(value)
              - ObjectVector.estimateValueByteCount(objects[groupId]);
      objects[groupId] = value;
      states[groupId] = BOXED;
    }
  }

  @Override
  public void appendResult(int groupId, VectorBuilder output) {
    int state = states[groupId];
    if (state == EMPTY || state == BOXED) {
      output.appendValue(state == EMPTY ? null : objects[groupId]);
    } else if (storage == Storage.DECIMAL) {
      output.appendDecimal(bits[groupId], state - 1);
    } else if (storage == Storage.DOUBLE) {
      output.appendDouble(Double.longBitsToDouble(bits[groupId]));
    } else {
      output.appendLong(bits[groupId]);
    }
  }

  @Override
  public long estimateByteCount() {
    return 4L * states.length + 8L * bits.length + 4L * objects.length + objectByteCount;
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    VectorBuilder extremum = new VectorBuilder(type, 1);
    source.appendResult(sourceGroupId, extremum);
    addRows(new int[] {groupId}, List.of(extremum.build()), 1);
  }
}
