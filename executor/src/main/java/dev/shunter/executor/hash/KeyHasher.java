package dev.shunter.executor.hash;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.RowGroups;
import dev.shunter.executor.batch.Vectors;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Assigns rows to partitions so that rows with equal keys, NULL included, share one. */
public final class KeyHasher {
  private KeyHasher() {}

  /**
   * Splits the rows of {@code keys} into {@code partitionCount} partitions, a power of two.
   *
   * @param seed different seeds give independent partitionings
   */
  public static RowGroups partitionRows(
      Batch keys, List<Type> types, int seed, int partitionCount) {
    long[] hashes = new long[keys.rowCount()];
    Arrays.fill(hashes, HashCommon.murmurHash3(seed + 1L));
    for (int index = 0; index < types.size(); index++) {
      addColumn(hashes, keys.getColumn(index), types.get(index));
    }
    int[] partitions = new int[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      partitions[row] = (int) hashes[row] & (partitionCount - 1);
    }
    return RowGroups.create(partitions, partitionCount);
  }

  private static void addColumn(long[] hashes, Vector column, Type type) {
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = HashCommon.murmurHash3(hashes[row] + hashValue(column, row, type));
    }
  }

  /** Returns a code that is equal for equal values, and whose bits are not mixed. */
  public static long hashValue(Vector column, int row, Type type) {
    if (column.isNull(row)) {
      return Long.MIN_VALUE;
    }
    return switch (column) {
      case LongVector longs -> longs.values()[row];
      case DoubleVector doubles -> Vectors.encodeDouble(doubles.values()[row]);
      default ->
          ValueOrdering.normalizeKey(type, Objects.requireNonNull(column.getValue(row))).hashCode();
    };
  }
}
