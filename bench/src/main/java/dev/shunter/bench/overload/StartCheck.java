package dev.shunter.bench.overload;

import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.CheckList;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Checks the first {@code duration} of the full rate after processes have started or resumed. */
public record StartCheck(
    CheckList checks, Supplier<Query> workload, double rate, Duration duration) {
  private static final int WINDOW_SECONDS = 5;
  private static final double P99_LIMIT_MILLIS = 1000;
  private static final String UNREACHABLE_STATE = "HV00N";

  /** The time that planners may take to notice that a backend is reachable again. */
  private static final Duration DETECTION_TIME = Duration.ofSeconds(2);

  /** Sends load to planners that have not answered any yet. */
  public void checkStart(String name, LoadDriver driver) {
    long startNanos = System.nanoTime();
    checkRecords(name, driver.runLoad(workload, rate, duration), startNanos);
  }

  /** Sends load during and after {@code outage}, which returns when its backend answers again. */
  public void checkRecovery(String name, LoadDriver driver, Runnable outage) {
    CompletableFuture<Long> endNanos =
        CompletableFuture.runAsync(outage, Thread.ofPlatform()::start)
            .thenApply(_ -> System.nanoTime());
    List<QueryRecord> records =
        driver.runLoad(
            workload,
            _ ->
                endNanos.isDone() && System.nanoTime() - endNanos.join() > duration.toNanos()
                    ? 0
                    : rate,
            Duration.ofDays(1),
            LoadDriver.Listener.NONE);
    long detectionNanos = endNanos.join() + DETECTION_TIME.toNanos();
    checkRecords(
        name,
        records.stream()
            .filter(
                record ->
                    record.error() == null
                        || !record.error().sqlState().equals(UNREACHABLE_STATE)
                        || record.scheduledNanos() > detectionNanos)
            .toList(),
        endNanos.join());
  }

  private void checkRecords(String name, List<QueryRecord> records, long startNanos) {
    TextTable table = new TextTable(28, name, LatencySummary.HEADINGS);
    table.printHeadings();
    int settledSeconds = 0;
    for (int second = 0; second < duration.toSeconds(); second += WINDOW_SECONDS) {
      long windowIndex = second / WINDOW_SECONDS;
      LatencySummary window =
          LatencySummary.summarizeRecords(
              records.stream()
                  .filter(
                      record ->
                          Math.floorDiv(
                                  record.scheduledNanos() - startNanos,
                                  Duration.ofSeconds(WINDOW_SECONDS).toNanos())
                              == windowIndex)
                  .toList());
      table.printRow(
          "  seconds %d-%d".formatted(second, second + WINDOW_SECONDS), window.getCells());
      if (window.p99Millis() > P99_LIMIT_MILLIS) {
        settledSeconds = second + WINDOW_SECONDS;
      }
    }
    ErrorReport.printErrors(records);
    checks.requireAtMost(
        name + ": errors", LatencySummary.summarizeRecords(records).errorCount(), 0);
    checks.requireAtMost(
        name + ": seconds until p99 stays under 1 s", settledSeconds, WINDOW_SECONDS);
  }
}
