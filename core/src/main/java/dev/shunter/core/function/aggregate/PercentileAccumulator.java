package dev.shunter.core.function.aggregate;

import dev.shunter.core.function.AggregateFunction;
import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes percentiles of unsorted integers, times or floats in ascending order, by selection. */
public final class PercentileAccumulator implements Accumulator {
  private static final int GROUP_BYTE_COUNT = 64;

  /** Includes the spare capacity of a growing list. */
  private static final int VALUE_BYTE_COUNT = 16;

  private final boolean isContinuous;
  private final boolean isFloat;
  private final List<LongArrayList> codes = new ArrayList<>();
  private final List<@Nullable Object> fractions = new ArrayList<>();
  private long valueCount;

  public PercentileAccumulator(AggregateFunction function, Type valueType) {
    isContinuous = function.getName().equals("percentile_cont");
    isFloat = valueType.kind().getStorage() == TypeKind.Storage.DOUBLE;
  }

  public static boolean supportsCall(AggregateFunction function, Type valueType) {
    TypeKind kind = valueType.kind();
    return function.getName().startsWith("percentile_")
        && kind != TypeKind.BOOLEAN
        && (kind.getStorage() == TypeKind.Storage.LONG
            || kind.getStorage() == TypeKind.Storage.DOUBLE);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    while (codes.size() < groupCount) {
      codes.add(new LongArrayList(0));
      fractions.add(null);
    }
  }

  @Override
  public void addRows(int[] groupIds, List<Vector> arguments, int rowCount) {
    Vector values = arguments.getLast();
    for (int row = 0; row < rowCount; row++) {
      if (fractions.get(groupIds[row]) == null) {
        fractions.set(groupIds[row], arguments.getFirst().getValue(row));
      }
      if (!values.isNull(row)) {
        codes
            .get(groupIds[row])
            .add(
                values instanceof DoubleVector doubles
                    ? invertNegative(Double.doubleToLongBits(doubles.values()[row]))
                    : ((LongVector) values).values()[row]);
      }
    }
    valueCount += rowCount;
  }

  @Override
  public void appendResult(int groupId, VectorBuilder output) {
    List<Object> sorted =
        new LazilySortedList(
            codes.get(groupId),
            isFloat ? code -> Double.longBitsToDouble(invertNegative(code)) : code -> code);
    output.appendValue(
        CollectingAggregates.selectPercentiles(sorted, fractions.get(groupId), isContinuous));
  }

  @Override
  public long estimateByteCount() {
    return (long) GROUP_BYTE_COUNT * codes.size() + VALUE_BYTE_COUNT * valueCount;
  }

  /** Maps a float's bits to a long of the same order, and back. */
  private static long invertNegative(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }
}
