package dev.shunter.engine.report;

/**
 * The time that a query spent in runs.
 *
 * @param discardedMs the runs that another run has replaced
 * @param queueMs the waits for admission and in the queues of backends
 * @param executionMs the last run, without such waits
 */
public record RunTimes(double discardedMs, double queueMs, double executionMs) {
  public static RunTimes createFromEntry(QueryLog.Entry entry) {
    return new RunTimes(
        entry.completion().discardedRuns().wallNanos() / 1e6,
        entry.completion().times().getQueueMillis(),
        entry.run().elapsedNanos() / 1e6);
  }
}
