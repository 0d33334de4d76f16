package dev.shunter.bench.load;

import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds the highest rate with p99 <= 1 s. Short steps locate it, and a long step confirms it. */
public final class RateSearch {
  private static final double P99_LIMIT_MILLIS = 1000;

  /** The search ends when the failing rate is within this ratio of the passing one. */
  private static final double RESOLUTION = 1.08;

  /** A step whose queue holds this many seconds of arrivals has already failed. */
  private static final double ABORT_BACKLOG_SECONDS = 2;

  private static final Duration RECOVERY_TIME = Duration.ofSeconds(3);

  /** A step is extended to this many queries; with fewer, its p99 may miss a whole slow class. */
  private static final int MINIMUM_QUERY_COUNT = 500;

  private static final double MINIMUM_RATE = 5;

  /** Sends load at one rate. */
  @FunctionalInterface
  public interface StepRunner {
    /** Returns whether p99 stayed within the limit. */
    boolean runStep(double rate, Duration duration);
  }

  private RateSearch() {}

  /**
   * Returns the highest rate that held for {@code confirmationDuration}. If it exceeds {@code
   * confirmedRate}, the last step is the one that confirmed it.
   *
   * @param confirmedRate a rate that has already held for that long, or 0
   */
  public static double findHighestRate(
      StepRunner runner,
      double initialRate,
      double confirmedRate,
      Duration stepDuration,
      Duration confirmationDuration) {
    double passingRate = confirmedRate;
    double failingRate = Double.POSITIVE_INFINITY;
    double rate = Math.max(initialRate, 2 * confirmedRate);
    while (rate >= MINIMUM_RATE && rate > passingRate && failingRate > passingRate * RESOLUTION) {
      if (runner.runStep(rate, stepDuration)) {
        passingRate = rate;
      } else {
        failingRate = rate;
      }
      rate =
          Math.floor(Double.isInfinite(failingRate) ? 2 * rate : (passingRate + failingRate) / 2);
    }
    rate = passingRate;
    for (int attempt = 1; rate > confirmedRate && rate >= MINIMUM_RATE; attempt++) {
      if (runner.runStep(rate, confirmationDuration)) {
        return rate;
      }
      // Growing decrements bound the number of long steps.
      rate = Math.floor(rate / Math.pow(RESOLUTION, attempt));
    }
    return confirmedRate;
  }

  /**
   * Searches with steps of one length, and hands the records of each passing step to {@code
   * passingSteps}.
   */
  public static double findHighestRate(
      LoadDriver driver,
      Supplier<Query> queries,
      double initialRate,
      Duration stepDuration,
      Consumer<List<QueryRecord>> passingSteps) {
    StepRunner runner =
        (rate, duration) -> {
          List<QueryRecord> records = runStep(driver, queries, rate, duration);
          boolean hasPassed = isWithinLimit(LatencySummary.summarizeRecords(records));
          if (hasPassed) {
            passingSteps.accept(records);
          }
          return hasPassed;
        };
    return findHighestRate(runner, initialRate, 0, stepDuration, stepDuration);
  }

  public static boolean isWithinLimit(LatencySummary summary) {
    return summary.p99Millis() <= P99_LIMIT_MILLIS;
  }

  /** Runs and prints a step, which ends as soon as it cannot pass. */
  public static List<QueryRecord> runStep(
      LoadDriver driver, Supplier<Query> queries, double rate, Duration minimumDuration) {
    long seconds = Math.max(minimumDuration.toSeconds(), Math.round(MINIMUM_QUERY_COUNT / rate));
    LongAdder lateCount = new LongAdder();
    List<QueryRecord> records =
        driver.runLoad(
            queries,
            _ -> {
              if (driver.getQueuedCount() <= rate * ABORT_BACKLOG_SECONDS
                  && lateCount.sum() <= rate * seconds / 100) {
                return rate;
              }
              driver.expireArrivals(Duration.ZERO);
              return 0;
            },
            Duration.ofSeconds(seconds),
            (record, _) -> lateCount.add(record.getLatencyMillis() > P99_LIMIT_MILLIS ? 1 : 0));
    LatencySummary summary = LatencySummary.summarizeRecords(records);
    System.out.printf(
        "%6.0f queries/s for %2d s: %d sent, %d errors, p50 %s ms, p99 %s ms: %s%n",
        rate,
        seconds,
        summary.queryCount(),
        summary.errorCount(),
        TextTable.formatNumber(summary.p50Millis()),
        TextTable.formatNumber(summary.p99Millis()),
        isWithinLimit(summary) ? "pass" : "fail");
    if (!isWithinLimit(summary)) {
      LockSupport.parkNanos(RECOVERY_TIME.toNanos());
    }
    return records;
  }
}
