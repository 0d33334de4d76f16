package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.segments.chunk.VisibleRows;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** COPY660: a part is divided once, and only if the copy holds enough of its rows. */
@Timeout(300)
final class PartDivisionTest {
  private static final Table TABLE = RepeatedRunTest.TABLE;
  private static final List<Long> PART = List.of(1L, 2L, 11L);
  private static final List<Long> MUTATED_PART = List.of(1L, 3L, 11L);
  private static final Region LOW_RANGE = new Region(0, 0, 9);
  private static final Region HIGH_RANGE = new Region(0, 10, 19);

  /** A part is the list of its ids. Each id is a piece, if the copy holds at least 3 rows. */
  private static final class PartSource extends MemoryFeed {
    final List<Object> dividedParts = new CopyOnWriteArrayList<>();
    final List<Object> loadedPieces = new CopyOnWriteArrayList<>();
    volatile Set<List<Long>> activeParts = Set.of(PART);
    volatile Runnable nextLoadAction = () -> {};

    @Override
    public Map<CopySource.Scope, TableState> readBarrier(
        Set<CopySource.Scope> scopes, long deadlineNanos) {
      return Maps.toMap(scopes, _ -> new TableState.Parts(activeParts));
    }

    @Override
    public Map<Object, Set<?>> divideParts(
        Table table, Set<?> parts, long heldRowCount, long deadlineNanos) {
      if (heldRowCount < PART.size()) {
        return super.divideParts(table, parts, heldRowCount, deadlineNanos);
      }
      dividedParts.addAll(parts);
      Map<Object, Set<?>> piecesByPart = new HashMap<>();
      parts.forEach(part -> piecesByPart.put(part, Set.copyOf((List<?>) part)));
      return piecesByPart;
    }

    @Override
    public void loadParts(
        PlanNode fragment, Set<?> parts, long deadlineNanos, BiConsumer<Object, Batch> sink) {
      Runnable action = nextLoadAction;
      nextLoadAction = () -> {};
      action.run();
      for (Object piece : parts) {
        loadedPieces.add(piece);
        BatchWriter writer =
            new BatchWriter(List.of(Type.BIGINT), batch -> sink.accept(piece, batch));
        for (Object id : piece instanceof List<?> ids ? ids : List.of(piece)) {
          writer.getColumn(0).appendValue(id);
          writer.endRow();
        }
        writer.finish();
      }
    }
  }

  private final PartSource source = new PartSource();
  private final TableCopy copy = new PartCopy(TABLE, source, new Barriers(source));

  @Test
  void reloadsRangesWithoutADivision() {
    Segment low = loadSegment(LOW_RANGE);
    replaceParts(Set.of(MUTATED_PART));
    Segment high = loadSegment(HIGH_RANGE);

    assertThat(source.dividedParts).isEmpty();
    assertThat(listPieces(low)).containsExactly(MUTATED_PART);
    assertThat(List.of(low.getRowCount(), high.getRowCount())).containsExactly(2L, 1L);
  }

  @Test
  void dividesRangesThatHoldEnoughRows() {
    Segment low = loadSegment(LOW_RANGE);
    Segment high = loadSegment(HIGH_RANGE);
    replaceParts(Set.of(MUTATED_PART));
    source.loadedPieces.clear();
    replaceParts(Set.of(PART));

    assertThat(source.loadedPieces).containsExactly(2L);
    assertThat(listPieces(low)).containsExactlyInAnyOrder(1L, 2L);
    assertThat(listPieces(high)).containsExactly(11L);
  }

  @Test
  void commitsAWholeTableThatWasMutatedDuringItsLoad() {
    loadSegment(LOW_RANGE);
    source.nextLoadAction = () -> replaceParts(Set.of(MUTATED_PART));
    Segment whole = loadSegment(Region.WHOLE_TABLE);
    assertThat(listPieces(whole)).containsExactlyInAnyOrder(1L, 2L, 11L);
    assertThat(copy.findVersion().state()).isEqualTo(new TableState.Parts(Set.of(PART)));

    waitForParts(Set.of(MUTATED_PART));
    assertThat(listPieces(whole)).containsExactlyInAnyOrder(1L, 3L, 11L);
  }

  @Test
  void dividesAWholeTableThatReplacesRanges() {
    loadSegment(LOW_RANGE);
    Segment whole = loadSegment(Region.WHOLE_TABLE);
    source.loadedPieces.clear();
    replaceParts(Set.of(MUTATED_PART));

    assertThat(copy.getSegmentMap().getSegments()).containsExactly(whole);
    assertThat(source.loadedPieces).containsExactly(3L);
    assertThat(listPieces(whole)).containsExactlyInAnyOrder(1L, 3L, 11L);
  }

  @Test
  void keepsRangesExactAfterTheEvictionOfAWholeTable() {
    copy.dropSegments(List.of(loadSegment(Region.WHOLE_TABLE)), DropCause.EVICTION);
    Segment low = loadSegment(LOW_RANGE);
    Segment high = loadSegment(HIGH_RANGE);
    replaceParts(Set.of(PART, List.of(4L)));
    assertThat(List.of(low.getRowCount(), high.getRowCount())).containsExactly(3L, 1L);

    replaceParts(Set.of(MUTATED_PART));
    assertThat(listPieces(low)).containsExactlyInAnyOrder(1L, 3L);
    assertThat(List.of(low.getRowCount(), high.getRowCount())).containsExactly(2L, 1L);
  }

  @Test
  void discardsARangeThatEndsAfterAWholeTable() {
    source.nextLoadAction = () -> loadSegment(Region.WHOLE_TABLE);
    loadSegment(LOW_RANGE);

    assertThat(source.loadedPieces).containsExactlyInAnyOrder(1L, 2L, 11L, PART);
    assertThat(copy.getSegmentMap().findWholeTable().getRowCount()).isEqualTo(3);
  }

  @Test
  void keepsADivisionWhenAnotherPartIsMerged() {
    Segment whole = loadSegment(Region.WHOLE_TABLE);
    Set<List<Long>> mergedParts = Set.of(MUTATED_PART, List.of(4L, 5L));
    source.activeParts = Set.of(MUTATED_PART, List.of(4L), List.of(5L));
    source.nextLoadAction =
        () -> {
          source.activeParts = mergedParts;
          throw new SnapshotChangedException("b");
        };
    waitForParts(mergedParts);

    assertThat(source.dividedParts).containsOnlyOnce(MUTATED_PART);
    assertThat(listPieces(whole)).containsExactlyInAnyOrder(1L, 3L, 4L, 5L, 11L);
  }

  private static List<Object> listPieces(Segment segment) {
    return segment.getChunks().stream().map(VisibleRows::part).toList();
  }

  private Segment loadSegment(Region region) {
    Segment segment = new Segment(region, BitSet.valueOf(new long[] {1}));
    copy.loadSegments(
        new SegmentLoad(
            List.of(segment), 1 << 20, System.nanoTime() + Duration.ofMinutes(5).toNanos()));
    return segment;
  }

  private void replaceParts(Set<List<Long>> parts) {
    source.activeParts = parts;
    waitForParts(parts);
  }

  private void waitForParts(Set<List<Long>> parts) {
    copy.advanceTo(new TableState.Parts(source.activeParts));
    assertThat(copy.findState()).isEqualTo(new TableState.Parts(parts));
  }
}
