package dev.shunter.connector.lake.snapshot;

import dev.shunter.connector.lake.store.StoredObject;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A listing, which alone proves nothing because it is not atomic. The store held exactly {@code
 * objects} from the end of the first of a run of equal listings to the start of the last, unless
 * all of them missed a short-lived object. See journal/lake-snapshots.md.
 *
 * @param sinceNanos the end of the first listing of the run
 * @param untilNanos the start of this listing; before {@code sinceNanos} if it is the first
 * @param firstSeenNanosByPath when each object was first listed
 * @param pendingRepeatCount how many more equal listings must precede the run
 */
record Listing(
    ListedObjects objects,
    long sinceNanos,
    long untilNanos,
    long endNanos,
    Map<String, Long> firstSeenNanosByPath,
    int pendingRepeatCount) {
  /** The longest gap within a run, which bounds the life of an object that the run can miss. */
  private static final Duration MAXIMUM_GAP = Duration.ofSeconds(1);

  /** The equal listings that are discarded after a short-lived object was observed. */
  private static final int REPEAT_COUNT = 16;

  static Listing createFirst(List<StoredObject> objects, long startNanos, long endNanos) {
    return new Listing(
        new ListedObjects(objects),
        endNanos,
        startNanos,
        endNanos,
        recordFirstSeenTimes(objects, Map.of(), endNanos),
        0);
  }

  /**
   * With {@code hasDirectoryVersions}, equal listings exclude short-lived objects by themselves.
   */
  Listing createNext(
      List<StoredObject> nextObjects,
      long nextStartNanos,
      long nextEndNanos,
      boolean hasDirectoryVersions) {
    if (objects.getObjects().equals(nextObjects)) {
      boolean isRecent = canBeConfirmedAt(nextStartNanos);
      return new Listing(
          objects,
          isRecent && pendingRepeatCount == 0 ? sinceNanos : nextEndNanos,
          nextStartNanos,
          nextEndNanos,
          firstSeenNanosByPath,
          Math.max(0, pendingRepeatCount - 1));
    }
    Map<String, Long> nextTimes =
        recordFirstSeenTimes(nextObjects, firstSeenNanosByPath, nextEndNanos);
    boolean hasShortLivedObject =
        !hasDirectoryVersions
            && firstSeenNanosByPath.entrySet().stream()
                .anyMatch(
                    entry ->
                        nextStartNanos - entry.getValue() <= MAXIMUM_GAP.toNanos()
                            && !nextTimes.containsKey(entry.getKey()));
    return new Listing(
        new ListedObjects(nextObjects),
        nextEndNanos,
        nextStartNanos,
        nextEndNanos,
        nextTimes,
        hasShortLivedObject ? REPEAT_COUNT : pendingRepeatCount);
  }

  boolean canBeConfirmedAt(long startNanos) {
    return startNanos - endNanos <= MAXIMUM_GAP.toNanos();
  }

  private static Map<String, Long> recordFirstSeenTimes(
      List<StoredObject> objects, Map<String, Long> knownTimes, long nowNanos) {
    Map<String, Long> times = HashMap.newHashMap(objects.size());
    Long now = nowNanos;
    objects.forEach(
        object -> times.put(object.path(), knownTimes.getOrDefault(object.path(), now)));
    return times;
  }
}
