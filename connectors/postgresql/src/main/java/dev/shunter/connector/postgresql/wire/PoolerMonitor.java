package dev.shunter.connector.postgresql.wire;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells a full pooler from a silent server, while a health check waits in the pooler's queue. Any
 * response of the server proves that it is alive. If all statements are silent, the newest is
 * cancelled to cause a response, and then repeated. Thread-safe.
 */
final class PoolerMonitor {
  /** A response this soon after the start of a check may have been in transit. */
  private static final long TRANSIT_NANOS = Duration.ofMillis(900).toNanos();

  private static final long PREEMPTION_DELAY_NANOS = Duration.ofMillis(1500).toNanos();

  /** Keeps the connections from writing {@link #lastResponseNanos} for each row. */
  private static final long RESOLUTION_NANOS = Duration.ofMillis(1).toNanos();

  private record Candidate(WireConnection connection, long transactionStart) {}

  private final AtomicLong lastPreemptionNanos = new AtomicLong(System.nanoTime());
  private volatile long lastResponseNanos = System.nanoTime();

  /** Records a message that comes from the server, and not from the pooler itself. */
  void recordResponse() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastResponseNanos > RESOLUTION_NANOS) {
      lastResponseNanos = nowNanos;
    }
  }

  boolean hasResponseSince(long startNanos) {
    return lastResponseNanos - startNanos > TRANSIT_NANOS;
  }

  /** Never cancels the oldest statement of {@code connections}, so that one always finishes. */
  void preemptIfDue(long checkStartNanos, List<WireConnection> connections) {
    long nowNanos = System.nanoTime();
    long previousNanos = lastPreemptionNanos.get();
    if (Math.min(nowNanos - checkStartNanos, nowNanos - previousNanos) < PREEMPTION_DELAY_NANOS) {
      return;
    }
    List<Candidate> candidates =
        connections.stream()
            .filter(connection -> connection.isPooler() && connection.getBlockedNanos() > 0)
            .<Candidate>mapMulti(
                (connection, sink) -> {
                  if (connection.findServerProcess() instanceof ServerProcess process) {
                    sink.accept(new Candidate(connection, process.transactionStart()));
                  }
                })
            .sorted(Comparator.comparingLong(Candidate::transactionStart))
            .toList();
    if (candidates.size() > 1 && lastPreemptionNanos.compareAndSet(previousNanos, nowNanos)) {
      candidates.getLast().connection().preemptStatement();
    }
  }
}
