package dev.shunter.engine.report;

/**
 * The time that a query spent in runs. The values overlap neither each other, nor its planning or
 * replication.
 *
 * @param discardedMs the runs that another run has replaced
 * @param queueMs the last run's waits for connections
 * @param executionMs the rest of the last run
 */
public record RunTimes(double discardedMs, double queueMs, double executionMs) {
  public static RunTimes createFromEntry(QueryLog.Entry entry) {
    return new RunTimes(
        entry.completion().discardedRuns().wallNanos() / 1e6,
        (entry.run().wallNanos() - entry.run().elapsedNanos()) / 1e6,
        entry.run().elapsedNanos() / 1e6);
  }
}
