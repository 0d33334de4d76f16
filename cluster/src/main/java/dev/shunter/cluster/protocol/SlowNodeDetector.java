package dev.shunter.cluster.protocol;

import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.protocol.Message.Status;
import java.time.Duration;
import java.util.Collection;

/**
 * Decides whether this node is much slower than the other members. It compares with their median,
 * so a cluster that is busy as a whole has no slow node.
 */
final class SlowNodeDetector {
  private static final int SLOWDOWN_FACTOR = 3;
  private static final long TOLERANCE_NANOS = Duration.ofMillis(50).toNanos();

  /** Keeps a single pause from counting as lasting slowness. */
  private static final long MAXIMUM_SAMPLE_NANOS = Duration.ofMillis(300).toNanos();

  private static final int SMOOTHING_TICKS = Ticks.convertMillis(4000);

  /** A node may be fast only because its clients have left. */
  private static final int HOLD_TICKS = Ticks.convertMillis(15_000);

  private long latencyNanos;
  private int remainingTicks;

  long getLatencyNanos() {
    return latencyNanos;
  }

  boolean isSlow() {
    return remainingTicks > 0;
  }

  /**
   * Returns 0 if a sync of the majority alone exceeds the longest sample. The sample then shows
   * only whether the statement has shared a round with records.
   */
  static long filterSample(long sampleNanos, int majoritySyncTicks) {
    return majoritySyncTicks * Ticks.INTERVAL.toNanos() < MAXIMUM_SAMPLE_NANOS ? sampleNanos : 0;
  }

  void handleTick(long sampleNanos, Collection<Status> members) {
    latencyNanos += (Math.min(sampleNanos, MAXIMUM_SAMPLE_NANOS) - latencyNanos) / SMOOTHING_TICKS;
    long[] readyLatencies =
        members.stream()
            .filter(member -> member.state() == State.READY)
            .mapToLong(Status::latencyNanos)
            .sorted()
            .toArray();
    if (2 * readyLatencies.length <= members.size() + 1) {
      remainingTicks = 0;
    } else if (latencyNanos
        > SLOWDOWN_FACTOR * readyLatencies[(readyLatencies.length - 1) / 2] + TOLERANCE_NANOS) {
      remainingTicks = HOLD_TICKS;
    } else {
      remainingTicks = Math.max(0, remainingTicks - 1);
    }
  }
}
