package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs every drop of a table's segments. Frequent ones are summed at INFO. Not thread-safe. */
final class DropLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(DropLog.class);
  private static final long SUMMARY_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Total {
    long dropCount;
    long byteCount;
    long summaryNanos;
  }

  private final Table table;
  private final Map<DropCause, Total> totals = new EnumMap<>(DropCause.class);

  DropLog(Table table) {
    this.table = table;
  }

  void logDrop(Collection<Segment> segments, DropCause cause, long nowNanos) {
    long byteCount = segments.stream().mapToLong(Segment::getByteCount).sum();
    Total total = totals.computeIfAbsent(cause, _ -> new Total());
    total.byteCount += byteCount;
    boolean isSummaryDue =
        ++total.dropCount == 1 || nowNanos - total.summaryNanos >= SUMMARY_INTERVAL_NANOS;
    if (isSummaryDue) {
      total.summaryNanos = nowNanos;
    }
    LOGGER
        .atLevel(isSummaryDue ? Level.INFO : Level.DEBUG)
        .log(
            "Dropped {} segments of {} with {} bytes: {} (so far {} times, {} bytes)",
            segments.size(),
            table,
            byteCount,
            cause.getDescription(),
            total.dropCount,
            total.byteCount);
  }
}
