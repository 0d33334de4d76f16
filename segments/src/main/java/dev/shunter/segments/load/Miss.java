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
 */
public record Miss(
    TableCopy copy,
    List<Constraint> constraints,
    BitSet columns,
    long nanos,
    double tableRowCount) {
  Miss multiplyNanos(double factor) {
    return new Miss(copy, constraints, columns, (long) (factor * nanos), tableRowCount);
  }
}
