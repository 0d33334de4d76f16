package dev.shunter.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Named values that users define. Unlike the model they cannot be recomputed, and republishing a
 * model leaves them alone.
 *
 * @param revisions the random ids of the latest changes, oldest first; they tell a proposer whether
 *     its change was applied
 * @param revisionsByKey the revision that last wrote or removed each key, among the last {@code
 *     trackedRevisionCount}. Snapshots of releases up to c60665fa have neither
 */
public record Definitions(
    List<Long> revisions,
    Map<String, byte[]> values,
    Map<String, Long> revisionsByKey,
    int trackedRevisionCount) {
  public static final Definitions EMPTY = new Definitions(List.of(0L), Map.of(), Map.of(), 0);
  private static final int RETAINED_REVISION_COUNT = 1000;

  public Definitions {
    revisionsByKey = Objects.requireNonNullElse(revisionsByKey, Map.of());
  }

  public long getRevision() {
    return revisions.getLast();
  }

  /**
   * Returns the definitions of {@code revision}. An empty value in {@code changes} removes its key.
   */
  public Definitions applyChanges(long revision, Map<String, byte[]> changes) {
    List<Long> nextRevisions = new ArrayList<>(revisions);
    nextRevisions.add(revision);
    Map<String, Long> nextRevisionsByKey = new HashMap<>(revisionsByKey);
    changes.keySet().forEach(key -> nextRevisionsByKey.put(key, revision));
    if (nextRevisions.size() > RETAINED_REVISION_COUNT) {
      nextRevisionsByKey.values().removeAll(Set.of(nextRevisions.removeFirst()));
    }
    Map<String, byte[]> nextValues = new HashMap<>(values);
    nextValues.putAll(changes);
    nextValues.values().removeIf(value -> value.length == 0);
    return new Definitions(
        nextRevisions,
        nextValues,
        nextRevisionsByKey,
        Math.min(trackedRevisionCount + 1, RETAINED_REVISION_COUNT));
  }

  /**
   * Returns the keys that were written or removed after the last revision that {@code isShared}, or
   * null if that one is too old.
   */
  public @Nullable Set<String> findKeysChangedAfter(Predicate<Long> isShared) {
    List<Long> laterRevisions = revisions.reversed().stream().takeWhile(isShared.negate()).toList();
    if (laterRevisions.size() == revisions.size() || laterRevisions.size() > trackedRevisionCount) {
      return null;
    }
    Map<String, Long> changed = new HashMap<>(revisionsByKey);
    changed.values().retainAll(Set.copyOf(laterRevisions));
    return changed.keySet();
  }
}
