package dev.shunter.segments.read;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.QueryTimes;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;

/**
 * What one run's reads of copies share.
 *
 * @param tableSizes returns the model's row count of a table, or NaN
 * @param remainingNanos returns the time until the query's deadline, at which a wait is a miss
 * @param localWorkLimitNanos the work that a local plan may do, and so the duration of a barrier
 *     that it accepts; 0 for a plan with statements
 * @param isCounted whether the hits and misses appear in the backend's statistics
 */
public record ReadOptions(
    ToDoubleFunction<Table> tableSizes,
    LongSupplier remainingNanos,
    long localWorkLimitNanos,
    boolean isCounted,
    ReadIndexes readIndexes,
    QueryTimes times) {

  /** Creates the options of a plan with statements, which no other plan precedes. */
  public ReadOptions(ToDoubleFunction<Table> tableSizes, LongSupplier remainingNanos) {
    this(tableSizes, remainingNanos, 0, true, new ReadIndexes(), new QueryTimes());
  }
}
