package dev.shunter.segments.load;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.table.TableCopy;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * Estimates how long the backend takes to find the rows of a range on each column of a table,
 * however few they are. Not thread-safe.
 */
final class ScanCosts {
  /** A document store takes about this long to test a row. */
  private static final double PRIOR_NANOS_PER_ROW = 400;

  /** Parts and files store each column by itself. */
  private static final double PRIOR_NANOS_PER_COLUMNAR_ROW = 50;

  private final TableCopy copy;
  private final BitSet leadingColumns = new BitSet();

  /** The misses that could use no access path, by the columns that they searched. */
  private final double[] missNanos;

  private final double[] missCounts;

  ScanCosts(TableCopy copy) {
    this.copy = copy;
    Table table = copy.getTable();
    missNanos = new double[table.columns().size()];
    missCounts = new double[missNanos.length];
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
    if (miss.constraints().stream().noneMatch(each -> hasAccessPath(each.columnIndex()))) {
      for (Constraint constraint : miss.constraints()) {
        missNanos[constraint.columnIndex()] += miss.nanos();
        missCounts[constraint.columnIndex()]++;
      }
    }
  }

  void decayMisses(double factor) {
    Arrays.setAll(missNanos, index -> factor * missNanos[index]);
    Arrays.setAll(missCounts, index -> factor * missCounts[index]);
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
    if (missCounts[columnIndex] > 0) {
      nanos = missNanos[columnIndex] / missCounts[columnIndex];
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
