package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.PartRewrites;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.segments.chunk.VisibleRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** COPY660: a rewritten part keeps its chunks, and only its changed ranges are loaded. */
@Timeout(300)
final class PartRewriteTest {
  private static final Table TABLE = RepeatedRunTest.TABLE;
  private static final List<Long> PART = List.of(1L, 2L, 3L, 11L);
  private static final List<Long> MUTATED_PART = List.of(1L, 3L, 11L);
  private static final Region LOW_RANGE = new Region(0, 0, 9);
  private static final Region HIGH_RANGE = new Region(0, 10, 19);

  /** A part is the list of its ids. A mutation deletes some of the ids from 2 to 3. */
  private static final class PartSource extends MemoryFeed {
    final List<Long> loadedIds = new CopyOnWriteArrayList<>();
    volatile Set<List<Long>> activeParts = Set.of(PART);
    volatile Map<Object, List<?>> sourcesByPart = Map.of(MUTATED_PART, List.of(PART));
    volatile Runnable nextLoadAction = () -> {};

    @Override
    public Map<CopySource.Scope, TableState> readBarrier(
        Set<CopySource.Scope> scopes, long deadlineNanos) {
      return Maps.toMap(scopes, _ -> new TableState.Parts(activeParts));
    }

    @Override
    public PartRewrites findRewrites(
        Table table, Set<?> heldParts, Set<?> newParts, long deadlineNanos) {
      return new PartRewrites(
          Maps.filterEntries(
              sourcesByPart,
              entry ->
                  newParts.contains(entry.getKey()) && heldParts.containsAll(entry.getValue())),
          List.of(new CopySource.KeyRange(0, 2, 3)),
          0);
    }

    @Override
    public void loadParts(
        PlanNode fragment, Set<?> parts, long deadlineNanos, BiConsumer<Object, Batch> sink) {
      Runnable action = nextLoadAction;
      nextLoadAction = () -> {};
      action.run();
      for (Object part : parts) {
        BatchWriter writer =
            new BatchWriter(List.of(Type.BIGINT), batch -> sink.accept(part, batch));
        for (Object id : (List<?>) part) {
          if (!(fragment instanceof PlanNode.Filter filter)
              || isMatch(filter.predicate(), (Long) id)) {
            loadedIds.add((Long) id);
            writer.getColumn(0).appendValue(id);
            writer.endRow();
          }
        }
        writer.finish();
      }
    }

    private static boolean isMatch(Expression predicate, long id) {
      return switch (predicate) {
        case Expression.And and -> and.operands().stream().allMatch(each -> isMatch(each, id));
        case Expression.Or or -> or.operands().stream().anyMatch(each -> isMatch(each, id));
        case Expression.Comparison(var operator, _, Expression.Literal(Long bound, _)) ->
            operator == ComparisonOperator.LESS ? id < bound : id >= bound;
        default -> throw new IllegalArgumentException("unexpected predicate " + predicate);
      };
    }
  }

  private final PartSource source = new PartSource();
  private final TableCopy copy = new PartCopy(TABLE, source, new Barriers(source));

  @Test
  void reloadsRangesWithoutARewrite() {
    source.sourcesByPart = Map.of();
    Segment low = loadSegment(LOW_RANGE);
    replaceParts(Set.of(MUTATED_PART));
    Segment high = loadSegment(HIGH_RANGE);

    assertThat(listIds(low)).containsExactly(1L, 3L);
    assertThat(listIds(high)).containsExactly(11L);
  }

  @Test
  void loadsOnlyTheChangedRowsOfRanges() {
    Segment low = loadSegment(LOW_RANGE);
    Segment high = loadSegment(HIGH_RANGE);
    source.loadedIds.clear();
    replaceParts(Set.of(MUTATED_PART));

    assertThat(source.loadedIds).containsExactly(3L);
    assertThat(listIds(low)).containsExactly(1L, 3L);
    assertThat(listIds(high)).containsExactly(11L);
  }

  @Test
  void keepsOnlyTheChangedRangesPendingWhileTheyAreLoaded() {
    loadSegment(Region.WHOLE_TABLE);
    TableState held = copy.findState();
    TableState mutated = new TableState.Parts(Set.of(MUTATED_PART));
    TableState extended = new TableState.Parts(Set.of(MUTATED_PART, List.of(15L)));
    List<List<Region>> pendingRanges = new CopyOnWriteArrayList<>();
    source.nextLoadAction =
        () -> {
          pendingRanges.add(copy.listPendingRanges(held, mutated));
          pendingRanges.add(copy.listPendingRanges(held, extended));
        };
    replaceParts(Set.of(MUTATED_PART));

    assertThat(pendingRanges)
        .containsExactly(List.of(new Region(0, 2, 3)), List.of(Region.WHOLE_TABLE));
  }

  @Test
  void keepsTheTablePendingWhileAnInsertedPartIsLoadedBesideARewrite() {
    loadSegment(Region.WHOLE_TABLE);
    TableState held = copy.findState();
    Set<List<Long>> parts = Set.of(MUTATED_PART, List.of(15L));
    List<Region> pendingRanges = new CopyOnWriteArrayList<>();
    source.nextLoadAction =
        () -> pendingRanges.addAll(copy.listPendingRanges(held, new TableState.Parts(parts)));
    replaceParts(parts);

    assertThat(pendingRanges).containsExactly(Region.WHOLE_TABLE);
  }

  @Test
  void commitsAWholeTableThatWasMutatedDuringItsLoad() {
    loadSegment(LOW_RANGE);
    source.nextLoadAction = () -> replaceParts(Set.of(MUTATED_PART));
    Segment whole = loadSegment(Region.WHOLE_TABLE);
    assertThat(listIds(whole)).isEqualTo(PART);
    assertThat(copy.findVersion().state()).isEqualTo(new TableState.Parts(Set.of(PART)));

    source.loadedIds.clear();
    waitForParts(Set.of(MUTATED_PART));
    assertThat(copy.getSegmentMap().getSegments()).containsExactly(whole);
    assertThat(source.loadedIds).containsExactly(3L);
    assertThat(listIds(whole)).isEqualTo(MUTATED_PART);
  }

  /** The later range must get the label that the earlier one has kept. */
  @Test
  void keepsRangesExactThatWereLoadedAroundARewrite() {
    copy.dropSegments(List.of(loadSegment(Region.WHOLE_TABLE)), DropCause.EVICTION);
    Segment low = loadSegment(LOW_RANGE);
    replaceParts(Set.of(MUTATED_PART));
    Segment high = loadSegment(HIGH_RANGE);
    replaceParts(Set.of(MUTATED_PART, List.of(4L)));
    assertThat(List.of(listIds(low), listIds(high)))
        .containsExactly(List.of(1L, 3L, 4L), List.of(11L));

    replaceParts(Set.of(PART));
    assertThat(List.of(listIds(low), listIds(high)))
        .containsExactly(List.of(1L, 2L, 3L), List.of(11L));
  }

  @Test
  void discardsARangeThatEndsAfterAWholeTable() {
    source.nextLoadAction = () -> loadSegment(Region.WHOLE_TABLE);
    loadSegment(LOW_RANGE);

    assertThat(source.loadedIds).containsExactly(1L, 2L, 3L, 11L, 1L, 2L, 3L);
    assertThat(copy.getSegmentMap().getSegments())
        .singleElement()
        .extracting(PartRewriteTest::listIds)
        .isEqualTo(PART);
  }

  @Test
  void keepsTheChunksOfMergedParts() {
    source.activeParts = Set.of(List.of(4L, 5L), List.of(6L));
    Segment whole = loadSegment(Region.WHOLE_TABLE);
    source.loadedIds.clear();
    source.sourcesByPart = Map.of(List.of(4L, 5L, 6L), List.of(List.of(4L, 5L), List.of(6L)));
    replaceParts(Set.of(List.of(4L, 5L, 6L)));
    assertThat(source.loadedIds).isEmpty();
    assertThat(listIds(whole)).containsExactly(4L, 5L, 6L);

    replaceParts(Set.of(List.of(7L)));
    assertThat(listIds(whole)).containsExactly(7L);
  }

  @Test
  void repeatsAPatchWhenAnotherPartIsMerged() {
    Segment whole = loadSegment(Region.WHOLE_TABLE);
    Set<List<Long>> mergedParts = Set.of(MUTATED_PART, List.of(4L, 5L));
    source.activeParts = Set.of(MUTATED_PART, List.of(4L), List.of(5L));
    source.nextLoadAction =
        () -> {
          source.activeParts = mergedParts;
          throw new SnapshotChangedException("b");
        };
    source.loadedIds.clear();
    waitForParts(mergedParts);

    assertThat(source.loadedIds).containsExactly(3L, 4L, 5L);
    assertThat(listIds(whole)).containsExactly(1L, 3L, 4L, 5L, 11L);
  }

  private static List<Long> listIds(Segment segment) {
    List<Long> ids = new ArrayList<>();
    for (VisibleRows rows : segment.getChunks()) {
      for (int row : rows.findRows(List.of()).toIntArray()) {
        ids.add((Long) rows.chunk().gatherColumn(0, new int[] {row}, 1).getValue(0));
      }
    }
    return ids.stream().sorted().toList();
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
