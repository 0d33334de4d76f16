package dev.shunter.segments.table;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Reads the size of a table as upkeep, since an overloaded backend refuses the model's probes. */
public final class TableSize {
  private static final long TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  private TableSize() {}

  /** Returns an estimate, or NaN if the backend has no cheap one. Blocks, and may throw. */
  public static double readRowCount(TableCopy copy) {
    Connector connector = copy.backend.getConnector();
    if (!(connector.prepareRowEstimate(copy.getTable()) instanceof PreparedFragment estimate)) {
      return Double.NaN;
    }
    LongSummaryStatistics samples = new LongSummaryStatistics();
    BatchSink sink = batch -> KeyBounds.addValues(batch, samples);
    var _ =
        new LoadStatement(
                copy,
                Plans.createScan(copy.getTable(), List.of()),
                TIMEOUT_NANOS,
                System.nanoTime() + TIMEOUT_NANOS,
                new CancellationToken())
            .runStatement(estimate, connector::openSession, sink, _ -> true);
    return samples.getCount() == 0 ? Double.NaN : samples.getAverage();
  }
}
