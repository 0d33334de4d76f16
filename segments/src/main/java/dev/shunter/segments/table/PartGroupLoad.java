package dev.shunter.segments.table;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.segments.chunk.VisibleRows;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the parts of a whole table in groups, several at a time. A part that is replaced meanwhile
 * then costs only its group. Used once.
 */
final class PartGroupLoad {
  /** More groups than statements, so that these end at about the same time. */
  private static final int GROUPS_PER_STATEMENT = 4;

  private final TableCopy copy;
  private final SegmentLoad load;
  private final Segment whole;
  private final Set<Object> loadedParts = new HashSet<>();

  PartGroupLoad(TableCopy copy, SegmentLoad load) {
    this.copy = copy;
    this.load = load;
    whole = load.segments().getFirst();
  }

  /** Gives the load's segment the rows of some of {@code parts}, and returns those parts. */
  Set<Object> readParts(Set<?> parts) {
    int concurrency = copy.backend.getLoadConcurrency();
    int groupSize =
        IntMath.divide(parts.size(), GROUPS_PER_STATEMENT * concurrency, RoundingMode.UP);
    try (var threads = new LoadThreads<Boolean>()) {
      for (List<?> group : Lists.partition(List.copyOf(parts), Math.max(1, groupSize))) {
        if (threads.getOpenTaskCount() == concurrency) {
          var _ = threads.takeResult();
        }
        threads.startTask(() -> readGroup(Set.copyOf(group)));
      }
      while (threads.getOpenTaskCount() > 0) {
        var _ = threads.takeResult();
      }
    }
    return loadedParts;
  }

  private boolean readGroup(Set<?> group) {
    try {
      SegmentLoad rest = load.withByteLimit(load.byteLimit() - whole.getByteCount());
      addChunks(
          group, new SegmentReader(copy, rest).readParts(group).getOrDefault(whole, List.of()));
      return true;
    } catch (SnapshotChangedException _) {
      return false;
    }
  }

  private synchronized void addChunks(Set<?> group, List<VisibleRows> added) {
    List<VisibleRows> chunks = new ArrayList<>(whole.getChunks());
    chunks.addAll(added);
    whole.setChunks(chunks);
    loadedParts.addAll(group);
  }
}
