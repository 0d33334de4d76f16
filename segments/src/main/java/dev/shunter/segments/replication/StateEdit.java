package dev.shunter.segments.replication;

import dev.shunter.core.connector.TableState;
import dev.shunter.segments.table.TableVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the state of one {@link TableVersion} into that of the next. */
public sealed interface StateEdit {
  /** The next state is a position or a version. */
  record Replacement(TableState state) implements StateEdit {}

  /** A table can have many thousands of parts, of which a write replaces few. */
  record PartChanges(Map<Object, Object> labelsByAddedPart, Set<Object> removedParts)
      implements StateEdit {
    /** Returns {@code labelsByPart} itself if nothing has changed. */
    Map<Object, Object> applyTo(Map<Object, Object> labelsByPart) {
      if (labelsByAddedPart.isEmpty() && removedParts.isEmpty()) {
        return labelsByPart;
      }
      Map<Object, Object> labels = new HashMap<>(labelsByPart);
      removedParts.forEach(labels::remove);
      labels.putAll(labelsByAddedPart);
      return labels;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  static StateEdit computeEdit(@Nullable TableVersion previous, TableVersion next) {
    if (!(next.state() instanceof TableState.Parts listed)) {
      return new Replacement(next.state());
    }
    if (previous != null
        && previous.state() == listed
        && previous.labelsByPart() == next.labelsByPart()) {
      return new PartChanges(Map.of(), Set.of());
    }
    Set<Object> removed = new HashSet<>();
    if (previous != null && previous.state() instanceof TableState.Parts earlier) {
      removed.addAll(earlier.parts());
    }
    Map<Object, Object> earlierLabels = previous == null ? Map.of() : previous.labelsByPart();
    Map<Object, Object> added = new HashMap<>();
    for (Object part : listed.parts()) {
      Object label = next.labelsByPart().getOrDefault(part, part);
      if (!removed.remove(part) || !label.equals(earlierLabels.getOrDefault(part, part))) {
        added.put(part, label);
      }
    }
    return new PartChanges(added, removed);
  }
}
