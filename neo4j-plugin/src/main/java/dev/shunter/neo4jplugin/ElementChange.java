package dev.shunter.neo4jplugin;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What undoes one transaction's change of one node or relationship. Undoing a change that has not
 * been applied has no effect, so pending and rolled-back transactions need no special treatment.
 */
final class ElementChange {
  enum Kind {
    CREATION,
    UPDATE,
    DELETION
  }

  /** The immutable part of a relationship. */
  record Topology(String type, long startId, long endId) {}

  final long id;
  final Kind kind;

  /** Null for a node. */
  final @Nullable Topology topology;

  /** The former value of each changed property; null if it was absent. */
  Map<String, @Nullable Object> oldProperties = Map.of();

  /** Whether the node formerly had each changed label. */
  Map<String, Boolean> oldLabels = Map.of();

  /** The position of the transaction in the log. */
  long sequence;

  /** The adjacent changes of the same element. Only the log's eviction reads {@code next}. */
  volatile @Nullable ElementChange previous;

  @Nullable ElementChange next;

  ElementChange(long id, Kind kind, @Nullable Topology topology) {
    this.id = id;
    this.kind = kind;
    this.topology = topology;
  }

  void putOldProperty(String name, @Nullable Object value) {
    if (oldProperties.isEmpty()) {
      oldProperties = new HashMap<>(2);
    }
    oldProperties.put(name, value);
  }

  void putOldLabel(String name, boolean wasPresent) {
    if (oldLabels.isEmpty()) {
      oldLabels = new HashMap<>(2);
    }
    oldLabels.put(name, wasPresent);
  }

  /**
   * Tests whether a row that depends on the labels and properties in {@code names} may change. The
   * element is the row's own if {@code isEntity}, and otherwise an endpoint.
   */
  boolean affectsRow(boolean isEntity, Collection<String> names) {
    for (String name : names) {
      if (oldProperties.containsKey(name) || oldLabels.containsKey(name)) {
        return true;
      }
    }
    return isEntity && kind != Kind.UPDATE;
  }
}
