package dev.shunter.connector.neo4j;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The bookmark that the latest statement returned. An outdated one costs a repeat, never a wrong
 * answer. Thread-safe.
 */
final class BookmarkCache {
  /** Shorter than a restart, after which a restored server would wait for an unknown bookmark. */
  private static final long MAXIMUM_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  /** For this long after a commit, further commits are likely. */
  private static final long WRITE_ACTIVITY_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * At 50 commits/s, the expected cost of a repeat equals that of reading the bookmark (0.4 ms)
   * when the bookmark's age times the statement's duration is 8 square milliseconds.
   */
  private static final double MAXIMUM_SQUARE_NANOS = 8e12;

  private record Reading(String bookmark, long readNanos, long changeNanos) {}

  private volatile @Nullable Reading latestReading;

  void recordBookmark(String bookmark) {
    Reading previous = latestReading;
    long nowNanos = System.nanoTime();
    long changeNanos =
        previous == null
            ? nowNanos - WRITE_ACTIVITY_NANOS
            : previous.bookmark.equals(bookmark) ? previous.changeNanos : nowNanos;
    latestReading = new Reading(bookmark, nowNanos, changeNanos);
  }

  boolean hasRecentCommit() {
    Reading reading = latestReading;
    return reading != null && System.nanoTime() - reading.changeNanos < WRITE_ACTIVITY_NANOS;
  }

  /** Returns null if a statement of {@code durationNanos} should first read the bookmark. */
  @Nullable String findRecentBookmark(long durationNanos) {
    Reading reading = latestReading;
    if (reading == null) {
      return null;
    }
    long ageNanos = System.nanoTime() - reading.readNanos;
    return ageNanos < MAXIMUM_AGE_NANOS
            && (!hasRecentCommit() || (double) ageNanos * durationNanos < MAXIMUM_SQUARE_NANOS)
        ? reading.bookmark
        : null;
  }
}
