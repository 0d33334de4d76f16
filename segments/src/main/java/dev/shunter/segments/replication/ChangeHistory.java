package dev.shunter.segments.replication;

import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.table.RowImages;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The search keys of a table's recently changed rows, before and after each change, and the
 * positions for which they are incomplete. Not thread-safe.
 */
final class ChangeHistory {
  private static final int MAXIMUM_NET_INTERVAL_COUNT = 1 << 12;

  private record Entry(TableState.Position from, TableState.Position to, List<long[]> rowImages) {
    long countKeys() {
      return (long) rowImages.size() * rowImages.getFirst().length;
    }
  }

  private record Interval(TableState.Position from, TableState.Position to) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Deque<Interval> netIntervals = new ArrayDeque<>();

  /** The end of the latest interval that {@link #netIntervals} has lost. */
  private TableState.@Nullable Position evictedNetPosition;

  private long keyCount;
  private TableState.@Nullable Position firstPosition;

  /** Each of {@code rowImages} has a key for each table column. */
  void addEntry(TableState.Position from, TableState.Position to, List<long[]> rowImages) {
    if (!rowImages.isEmpty()) {
      entries.addFirst(new Entry(from, to, rowImages));
      keyCount += entries.getFirst().countKeys();
    }
    while (keyCount > RowImages.MAXIMUM_KEY_COUNT) {
      Entry oldest = entries.removeLast();
      keyCount -= oldest.countKeys();
      firstPosition = oldest.to;
    }
  }

  /** Records that the copy has moved between the positions without learning the states between. */
  void addNetInterval(TableState.Position from, TableState.Position to) {
    netIntervals.addFirst(new Interval(from, to));
    if (netIntervals.size() > MAXIMUM_NET_INTERVAL_COUNT) {
      evictedNetPosition = netIntervals.removeLast().to;
    }
  }

  /** Tests whether the applied changes may have omitted a row's version at {@code position}. */
  boolean mayHaveSkipped(TableState.Position position) {
    for (Interval interval : netIntervals) {
      if (interval.from.compareTo(position) <= 0) {
        return interval.from.compareTo(position) < 0 && position.compareTo(interval.to) < 0;
      }
    }
    return evictedNetPosition != null && position.compareTo(evictedNetPosition) < 0;
  }

  /** Returns false if a row within {@code constraints} may differ between the positions. */
  boolean isUnchanged(
      List<Constraint> constraints, TableState.Position from, TableState.Position to) {
    if (firstPosition != null && from.compareTo(firstPosition) < 0) {
      return false;
    }
    for (Entry entry : entries) {
      if (entry.to.compareTo(from) <= 0) {
        break;
      }
      if (entry.from.compareTo(to) < 0) {
        for (long[] image : entry.rowImages) {
          if (mayMatch(image, constraints)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private static boolean mayMatch(long[] image, List<Constraint> constraints) {
    for (Constraint constraint : constraints) {
      long key = image[constraint.columnIndex()];
      if (key != RowImages.UNKNOWN_KEY && !constraint.keys().containsKey(key)) {
        return false;
      }
    }
    return true;
  }
}
