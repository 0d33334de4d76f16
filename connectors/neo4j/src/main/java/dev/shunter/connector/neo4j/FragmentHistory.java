package dev.shunter.connector.neo4j;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.neo4j.cypher.RowList;
import dev.shunter.core.connector.UnloadedDuration;

/** The sizes and durations of fragments' earlier results. Holds no rows. Thread-safe. */
final class FragmentHistory {
  private static final int MAXIMUM_FRAGMENT_COUNT = 4096;

  /** Fewer rows do not repay the compilation of a second statement. */
  private static final int MINIMUM_ROW_COUNT = 64;

  /** Bounds the list's memory, in Neo4j and here, together with its row limit. */
  private static final int MAXIMUM_BYTE_COUNT_PER_ROW = 256;

  private record Size(long rowCount, long byteCount) {}

  private final Cache<String, Size> largestSizes =
      Caffeine.newBuilder().maximumSize(MAXIMUM_FRAGMENT_COUNT).executor(Runnable::run).build();

  private final Cache<String, UnloadedDuration> durations =
      Caffeine.newBuilder().maximumSize(MAXIMUM_FRAGMENT_COUNT).executor(Runnable::run).build();

  /** Returns {@code Long.MAX_VALUE} for a fragment that has not run yet. */
  long estimateDurationNanos(Neo4jFragment fragment) {
    UnloadedDuration duration = durations.getIfPresent(fragment.text());
    return duration == null ? Long.MAX_VALUE : duration.getNanos();
  }

  void recordDuration(Neo4jFragment fragment, long durationNanos) {
    durations.get(fragment.text(), _ -> new UnloadedDuration()).addSample(durationNanos);
  }

  boolean prefersRowList(Neo4jFragment fragment) {
    Size size = largestSizes.getIfPresent(fragment.text());
    return size != null
        && size.rowCount <= RowList.MAXIMUM_ROW_COUNT / 2
        && size.byteCount <= size.rowCount * MAXIMUM_BYTE_COUNT_PER_ROW;
  }

  /** Tests whether a result has been too large for a row list or a buffer. */
  boolean isLarge(Neo4jFragment fragment) {
    Size size = largestSizes.getIfPresent(fragment.text());
    return size != null
        && !prefersRowList(fragment)
        && (size.rowCount > RowList.MAXIMUM_ROW_COUNT / 2
            || size.byteCount > ResultBuffer.MAXIMUM_BYTE_COUNT);
  }

  void recordResult(Neo4jFragment fragment, long rowCount, long byteCount) {
    if (rowCount >= MINIMUM_ROW_COUNT) {
      largestSizes
          .asMap()
          .merge(
              fragment.text(),
              new Size(rowCount, byteCount),
              (earlier, later) -> earlier.rowCount > later.rowCount ? earlier : later);
    }
  }
}
