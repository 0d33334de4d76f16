package dev.shunter.core.function.aggregate;

import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.number.Floats;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** Sums or averages floating-point values in the order of their arrival. */
final class FloatSumAccumulator implements Accumulator {
  private final boolean isReal;
  private final boolean isAverage;
  private long[] counts = {};
  private double[] sums = {};

  FloatSumAccumulator(boolean isReal, boolean isAverage) {
    this.isReal = isReal;
    this.isAverage = isAverage;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    counts = LongArrays.grow(counts, groupCount);
    sums = DoubleArrays.grow(sums, groupCount);
  }

  @Override
  public void addRows(int[] groupIds, List<Vector> arguments, int rowCount) {
    DoubleVector vector = (DoubleVector) arguments.getFirst();
    double[] values = vector.values();
    for (int row = 0; row < rowCount; row++) {
      if (!vector.isNull(row)) {
        add(groupIds[row], values[row], 1);
      }
    }
  }

  @Override
  public void appendResult(int groupId, VectorBuilder output) {
    if (counts[groupId] == 0) {
      output.appendNull();
    } else {
      // An average starts from positive zero, so that of negative zeros is positive.
      output.appendDouble(
          isAverage ? (0.0 + sums[groupId]) / (double) counts[groupId] : sums[groupId]);
    }
  }

  @Override
  public long estimateByteCount() {
    return 16L * counts.length;
  }

  @Override
  public boolean isMergeable() {
    return true;
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    FloatSumAccumulator other = (FloatSumAccumulator) source;
    if (other.counts[sourceGroupId] > 0) {
      add(groupId, other.sums[sourceGroupId], other.counts[sourceGroupId]);
    }
  }

  private void add(int groupId, double value, long count) {
    double sum = counts[groupId] == 0 ? value : Floats.add(sums[groupId], value);
    if (isAverage && counts[groupId] > 0 && Double.isFinite(sum)) {
      // PostgreSQL's average also sums the squared deviations, and fails if one overflows.
      double deviation = value / (double) count * (double) (counts[groupId] + count) - sum;
      Floats.checkResult(deviation * deviation, false, true);
    }
    sums[groupId] = isReal ? Floats.narrow(sum) : sum;
    counts[groupId] += count;
  }
}
