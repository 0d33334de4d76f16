package dev.shunter.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Named values that users define. Unlike the model they cannot be recomputed, and republishing a
 * model leaves them alone.
 *
 * @param revisions the random ids of the latest changes, oldest first; they tell a proposer whether
 *     its change was applied
 */
public record Definitions(List<Long> revisions, Map<String, byte[]> values) {
  public static final Definitions EMPTY = new Definitions(List.of(0L), Map.of());
  private static final int RETAINED_REVISION_COUNT = 1000;

  public long getRevision() {
    return revisions.getLast();
  }

  /**
   * Returns the definitions of {@code revision}. An empty value in {@code changes} removes its key.
   */
  public Definitions applyChanges(long revision, Map<String, byte[]> changes) {
    List<Long> nextRevisions = new ArrayList<>(revisions);
    nextRevisions.add(revision);
    if (nextRevisions.size() > RETAINED_REVISION_COUNT) {
      nextRevisions.removeFirst();
    }
    Map<String, byte[]> nextValues = new HashMap<>(values);
    nextValues.putAll(changes);
    nextValues.values().removeIf(value -> value.length == 0);
    return new Definitions(nextRevisions, nextValues);
  }
}
