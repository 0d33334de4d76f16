package dev.shunter.engine.report;

import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates ids from the time in microseconds and the node's index among the members, so that neither
 * another node nor a restart repeats one. Thread-safe.
 */
public final class QueryIds {
  /** The 51 bits of time last until 2096. */
  private static final Instant EPOCH = Instant.parse("2025-01-01T00:00:00Z");

  private static final int NODE_BIT_COUNT = 12;

  private final int nodeIndex;
  private final InstantSource clock;
  private final AtomicLong lastMicros = new AtomicLong();

  public QueryIds(int nodeIndex, InstantSource clock) {
    this.nodeIndex = nodeIndex;
    this.clock = clock;
  }

  /** Returns an id above all earlier ones of this object. */
  public long createId() {
    long micros =
        lastMicros.accumulateAndGet(
            ChronoUnit.MICROS.between(EPOCH, clock.instant()),
            (last, now) -> Math.max(last + 1, now));
    return (micros << NODE_BIT_COUNT) | nodeIndex;
  }
}
