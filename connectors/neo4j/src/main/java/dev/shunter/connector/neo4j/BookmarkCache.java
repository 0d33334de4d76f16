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

  /** The assumed time between the commits of a graph that is written. */
  private static final long COMMIT_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  private record Reading(
      String bookmark, String previousBookmark, long readNanos, long changeNanos) {}

  private final RecentDurations commitIntervals = new RecentDurations();
  private volatile @Nullable Reading latestReading;

  synchronized void recordBookmark(String bookmark) {
    Reading last = latestReading;
    long nowNanos = System.nanoTime();
    if (last == null) {
      latestReading = new Reading(bookmark, "", nowNanos, nowNanos - WRITE_ACTIVITY_NANOS);
    } else if (bookmark.equals(last.bookmark)) {
      latestReading = new Reading(bookmark, last.previousBookmark, nowNanos, last.changeNanos);
    } else if (!bookmark.equals(last.previousBookmark)
        || nowNanos - last.readNanos > MAXIMUM_AGE_NANOS) {
      // A response that another one has overtaken does not restore the previous bookmark.
      latestReading = new Reading(bookmark, last.bookmark, nowNanos, nowNanos);
      commitIntervals.addSample(nowNanos - last.changeNanos);
    }
  }

  boolean hasRecentCommit() {
    Reading reading = latestReading;
    return reading != null && System.nanoTime() - reading.changeNanos < WRITE_ACTIVITY_NANOS;
  }

  /** Tests whether the usual or the current interval between the observed commits is longer. */
  boolean fitsBetweenCommits(long durationNanos) {
    Reading reading = latestReading;
    return reading == null
        || durationNanos
            < Math.max(commitIntervals.getMedianNanos(), System.nanoTime() - reading.changeNanos);
  }

  /**
   * Returns null if reading the bookmark in {@code readNanos} costs less than the risk of repeating
   * a statement of {@code durationNanos}.
   */
  @Nullable String findRecentBookmark(long durationNanos, long readNanos) {
    Reading reading = latestReading;
    if (reading == null) {
      return null;
    }
    long ageNanos = System.nanoTime() - reading.readNanos;
    return ageNanos < MAXIMUM_AGE_NANOS
            && (!hasRecentCommit()
                || (double) ageNanos / COMMIT_INTERVAL_NANOS * durationNanos < readNanos)
        ? reading.bookmark
        : null;
  }
}
