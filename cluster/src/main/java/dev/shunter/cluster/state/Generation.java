package dev.shunter.cluster.state;

import java.time.Duration;
import java.time.Instant;

/**
 * One Raft log of a cluster. A forced recovery begins the next, which supersedes all lower ones.
 *
 * @param id orders two recoveries that did not know of each other
 */
public record Generation(long number, long id) implements Comparable<Generation> {
  public static final Generation FIRST = new Generation(0, 0);

  /** The versions, epochs and terms per generation number: 15 years at two versions per second. */
  public static final long COUNTER_RANGE = 1_000_000_000;

  private static final Instant FIRST_TIME = Instant.parse("2026-01-01T00:00:00Z");
  private static final Duration COUNTER_UNIT = Duration.ofMinutes(1).dividedBy(COUNTER_RANGE);

  /** Returns a generation whose number is the minute of {@code time}, and whose id is the rest. */
  public static Generation createForTime(Instant time) {
    long counter = Duration.between(FIRST_TIME, time).dividedBy(COUNTER_UNIT);
    return new Generation(counter / COUNTER_RANGE, counter % COUNTER_RANGE);
  }

  /** Returns the first version, epoch and term, which grows with time far faster than they do. */
  public long getFirstCounter() {
    return number * COUNTER_RANGE + Math.floorMod(id, COUNTER_RANGE);
  }

  @Override
  public int compareTo(Generation other) {
    return number != other.number ? Long.compare(number, other.number) : Long.compare(id, other.id);
  }
}
