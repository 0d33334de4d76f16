package dev.shunter.segments.load;

import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.table.TableCopy;
import java.util.BitSet;
import java.util.List;

/**
 * A scan that no segments covered.
 *
 * @param columns the table columns that it read; never modified
 * @param nanos the backend time that a hit would have saved
 * @param tableRowCount the model's estimate, or NaN
 * @param weight the number of misses whose time {@code nanos} sums; 0 if that is only an estimate
 */
public record Miss(
    TableCopy copy,
    List<Constraint> constraints,
    BitSet columns,
    long nanos,
    double tableRowCount,
    double weight) {
  /** Creates one measured miss. */
  public Miss(
      TableCopy copy,
      List<Constraint> constraints,
      BitSet columns,
      long nanos,
      double tableRowCount) {
    this(copy, constraints, columns, nanos, tableRowCount, 1);
  }

  boolean isMeasured() {
    return weight > 0;
  }

  Miss multiplyWeight(double factor) {
    return new Miss(
        copy, constraints, columns, (long) (factor * nanos), tableRowCount, factor * weight);
  }
}
