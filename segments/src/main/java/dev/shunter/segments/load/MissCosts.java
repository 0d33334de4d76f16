package dev.shunter.segments.load;

import com.google.common.collect.Iterables;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.TableCopy;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Learns from a table's misses what a hit on each column saves, and how long the backend takes to
 * find the rows of a range on it, however few they are. Not thread-safe.
 */
final class MissCosts {
  /** A document store takes about this long to test a row. */
  private static final double PRIOR_NANOS_PER_ROW = 400;

  /** Parts and files store each column by itself. */
  private static final double PRIOR_NANOS_PER_COLUMNAR_ROW = 50;

  private static final class Mean {
    double nanos;
    double weight;
  }

  private final TableCopy copy;
  private final BitSet leadingColumns = new BitSet();

  /** By the columns that they searched. All of them also count for the whole table, as -1. */
  private final Map<Integer, Mean> misses = new HashMap<>();

  /** Those that could use no access path. */
  private final Map<Integer, Mean> scans = new HashMap<>();

  MissCosts(TableCopy copy) {
    this.copy = copy;
    Table table = copy.getTable();
    Stream.concat(Stream.of(table.primaryKey()), table.accessPaths().stream())
        .filter(path -> !path.isEmpty())
        .forEach(path -> leadingColumns.set(path.getFirst()));
  }

  boolean hasAccessPath(int columnIndex) {
    return columnIndex >= 0 && leadingColumns.get(columnIndex);
  }

  /**
   * Each column has its own mean, since a backend can have access paths that it does not report.
   */
  void recordMiss(Miss miss) {
    if (!miss.isMeasured()) {
      return;
    }
    boolean isScan =
        miss.constraints().stream().noneMatch(each -> hasAccessPath(each.columnIndex()));
    addMiss(misses, Region.WHOLE_TABLE.columnIndex(), miss);
    for (Constraint constraint : miss.constraints()) {
      addMiss(misses, constraint.columnIndex(), miss);
      if (isScan) {
        addMiss(scans, constraint.columnIndex(), miss);
      }
    }
  }

  /** Makes later misses count more. The means stay, since held segments end the misses. */
  void decayMisses(double factor) {
    for (Mean mean : Iterables.concat(misses.values(), scans.values())) {
      double ratio = Math.max(factor, 1 / mean.weight);
      mean.nanos *= ratio;
      mean.weight *= ratio;
    }
  }

  /** Returns the mean time of the misses that segments on a column would have served. */
  long estimateMissNanos(int columnIndex, double tableRowCount) {
    if (misses.get(columnIndex) instanceof Mean mean) {
      return (long) (mean.nanos / mean.weight);
    }
    return Double.isNaN(tableRowCount) ? 0 : estimateScanNanos(columnIndex, tableRowCount, 0);
  }

  private static void addMiss(Map<Integer, Mean> means, int columnIndex, Miss miss) {
    Mean mean = means.computeIfAbsent(columnIndex, _ -> new Mean());
    mean.nanos += miss.nanos();
    mean.weight += miss.weight();
  }

  /**
   * Returns what a load on a column takes beyond a short statement and its rows.
   *
   * @param loadNanos the same for an earlier load on it, under the backend's load; 0 if unknown
   */
  long estimateScanNanos(int columnIndex, double tableRowCount, long loadNanos) {
    if (columnIndex < 0 || hasAccessPath(columnIndex)) {
      return 0;
    }
    double nanos;
    if (scans.get(columnIndex) instanceof Mean mean) {
      nanos = mean.nanos / mean.weight;
    } else if (Double.isNaN(tableRowCount)) {
      return Long.MAX_VALUE / 2;
    } else {
      nanos =
          tableRowCount
              * (copy.getTracking() == ChangeTracking.Coarse.PARTS
                  ? PRIOR_NANOS_PER_COLUMNAR_ROW
                  : PRIOR_NANOS_PER_ROW);
    }
    if (loadNanos > 0) {
      nanos = Math.min(loadNanos, Math.sqrt(nanos * loadNanos));
    }
    return Math.max(0, (long) nanos - copy.getStatementDuration().getNanos());
  }
}
