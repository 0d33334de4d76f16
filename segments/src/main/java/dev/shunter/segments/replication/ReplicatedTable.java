package dev.shunter.segments.replication;

import com.google.common.collect.Comparators;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.TableVersion;
import java.util.HashMap;
import java.util.Map;

/** A replica's latest version of a table, and the recent changes that led to it. Thread-safe. */
final class ReplicatedTable {
  /**
   * @param firstState the state in which the replica has received the segment
   * @param changeSequence that of the latest version in which a change has concerned its rows
   */
  private record SegmentAge(TableState firstState, long changeSequence) {}

  private final ChangeHistory history = new ChangeHistory();
  private final Map<Long, SegmentAge> agesBySegmentId = new HashMap<>();
  private volatile TableVersion version;

  ReplicatedTable(VersionDelta firstDelta) {
    version = firstDelta.applyTo(null);
    updateAges(firstDelta, version.state());
  }

  TableVersion getVersion() {
    return version;
  }

  synchronized void applyDelta(VersionDelta delta) {
    TableVersion next = delta.applyTo(version);
    if (version.state() instanceof TableState.Position from
        && next.state() instanceof TableState.Position to) {
      history.addEntry(from, to, delta.changes().images());
      if (delta.changes().isNet()) {
        history.addNetInterval(from, to);
      }
    }
    updateAges(delta, next.state());
    version = next;
  }

  /** Tests whether {@code read} would return the same rows in {@code target}, another state. */
  boolean isUnchangedAt(ReadRecord read, TableState target) {
    if (read.getState() instanceof TableState.Position readPosition
        && target instanceof TableState.Position position) {
      return isUnchangedBetween(read, readPosition, position);
    }
    TableVersion latest = version;
    // Between two states of which one only has more parts, no other part can be visible.
    return read.getState() instanceof TableState.Parts readParts
        && target instanceof TableState.Parts targetParts
        && latest.state() instanceof TableState.Parts latestParts
        && (targetParts.isShownBy(latestParts)
            || (targetParts.parts().containsAll(readParts.parts())
                && latestParts.parts().containsAll(targetParts.parts())))
        && read.hasSameRowsIn(latest);
  }

  private synchronized boolean isUnchangedBetween(
      ReadRecord read, TableState.Position readPosition, TableState.Position position) {
    if (read.getVersionName().incarnation() != version.name().incarnation()
        || position.compareTo((TableState.Position) version.state()) > 0
        || history.mayHaveSkipped(position)) {
      return false;
    }
    TableState.Position from = Comparators.min(readPosition, position);
    boolean isUntouched = readPosition.compareTo(position) < 0;
    for (SegmentHeader segment : read.getSegments()) {
      // The history has the former values of a row only if a segment held it at the time.
      if (!(agesBySegmentId.get(segment.id()) instanceof SegmentAge age)
          || from.compareTo((TableState.Position) age.firstState) < 0) {
        return false;
      }
      isUntouched &= age.changeSequence <= read.getVersionName().sequence();
    }
    return isUntouched
        || history.isUnchanged(
            read.getConstraints(), from, Comparators.max(readPosition, position));
  }

  private void updateAges(VersionDelta delta, TableState state) {
    delta.droppedSegmentIds().forEach(agesBySegmentId::remove);
    for (Long id : delta.editsBySegmentId().keySet()) {
      agesBySegmentId.compute(
          id,
          (_, age) ->
              new SegmentAge(age == null ? state : age.firstState, delta.name().sequence()));
    }
  }
}
