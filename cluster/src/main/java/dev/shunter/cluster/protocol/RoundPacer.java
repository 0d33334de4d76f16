package dev.shunter.cluster.protocol;

import dev.shunter.cluster.protocol.Message.Status;
import java.time.Duration;

/**
 * Spaces an origin's rounds as the cluster's rate rises. A round costs each recipient a wake-up and
 * an fsync whatever its size, so batching trades latency for CPU; journal/cluster-group-commit.md
 * has the measurements.
 */
final class RoundPacer {
  /** Statements per second, over the whole cluster, between which the interval rises linearly. */
  private static final double UNPACED_RATE = 1500;

  private static final double FULLY_PACED_RATE = 3000;
  private static final long BASE_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();
  private static final long INTERVAL_NANOS_PER_MEMBER = 200_000;
  private static final double SMOOTHING_NANOS = Duration.ofMillis(500).toNanos();

  private final Peers peers;
  private double localRate;
  private double clusterRate;
  private long statementCount;
  private long lastTickNanos;

  RoundPacer(Peers peers, long nowNanos) {
    this.peers = peers;
    lastTickNanos = nowNanos;
  }

  void countStatements(int count) {
    statementCount += count;
  }

  /** Returns this node's statements per second. */
  double getLocalRate() {
    return localRate;
  }

  void handleTick(long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - lastTickNanos);
    double weight = Math.min(1, elapsedNanos / SMOOTHING_NANOS);
    localRate += weight * (statementCount * 1e9 / elapsedNanos - localRate);
    clusterRate =
        localRate
            + peers.getHeartbeats().values().stream().mapToDouble(Status::statementRate).sum();
    statementCount = 0;
    lastTickNanos = nowNanos;
  }

  long getIntervalNanos() {
    double share = (clusterRate - UNPACED_RATE) / (FULLY_PACED_RATE - UNPACED_RATE);
    long fullIntervalNanos =
        BASE_INTERVAL_NANOS + INTERVAL_NANOS_PER_MEMBER * peers.getView().members().size();
    return (long) (Math.clamp(share, 0, 1) * fullIntervalNanos);
  }
}
