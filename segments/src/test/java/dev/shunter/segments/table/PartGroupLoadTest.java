package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.segments.chunk.VisibleRows;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each part is the id of its only row. */
@Timeout(100)
final class PartGroupLoadTest {
  private final Set<Long> activeParts = ConcurrentHashMap.newKeySet();
  private final Multiset<Object> loadedParts = ConcurrentHashMultiset.create();
  private volatile Consumer<Set<?>> loadListener = _ -> {};

  private final MemoryFeed source =
      new MemoryFeed() {
        @Override
        public int getLoadConcurrency() {
          return 4;
        }

        @Override
        public Map<CopySource.Scope, TableState> readBarrier(
            Set<CopySource.Scope> scopes, long deadlineNanos) {
          return Maps.toMap(scopes, _ -> new TableState.Parts(Set.copyOf(activeParts)));
        }

        @Override
        public void loadParts(
            PlanNode fragment, Set<?> parts, long deadlineNanos, BiConsumer<Object, Batch> sink) {
          loadListener.accept(parts);
          if (!activeParts.containsAll(parts)) {
            throw new SnapshotChangedException("b");
          }
          for (Object part : parts) {
            loadedParts.add(part);
            var writer = new BatchWriter(List.of(Type.BIGINT), batch -> sink.accept(part, batch));
            writer.getColumn(0).appendValue(part);
            writer.endRow();
            writer.finish();
          }
        }
      };

  private final TableCopy copy = new PartCopy(RepeatedRunTest.TABLE, source, new Barriers(source));

  PartGroupLoadTest() {
    LongStream.range(0, 100).forEach(activeParts::add);
  }

  @Test
  void readsSeveralGroupsAtATime() {
    Phaser firstLoads = new Phaser(4);
    AtomicInteger loadCount = new AtomicInteger();
    loadListener =
        _ -> {
          if (loadCount.incrementAndGet() <= 4) {
            firstLoads.arriveAndAwaitAdvance();
          }
        };

    loadTable(Long.MAX_VALUE);

    assertHoldsActivePartsLoadedOnce();
  }

  @Test
  void keepsTheOtherGroupsIfAPartIsReplaced() {
    loadListener =
        parts -> {
          if (parts.contains(7L) && activeParts.remove(7L)) {
            activeParts.add(1007L);
          }
        };

    loadTable(Long.MAX_VALUE);

    assertThat(activeParts).contains(1007L);
    assertHoldsActivePartsLoadedOnce();
  }

  @Test
  void appliesTheByteLimitToAllGroupsTogether() {
    loadTable(Long.MAX_VALUE);
    long byteCount = copy.getByteCount();
    copy.resetCopy(DropCause.EVICTION);

    assertThatThrownBy(() -> loadTable(byteCount / 3))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    assertThat(copy.isEmpty()).isTrue();
  }

  private void loadTable(long byteLimit) {
    copy.loadLargeTable(
        new SegmentLoad(
            List.of(new Segment(Region.WHOLE_TABLE, BitSet.valueOf(new long[] {1}))),
            byteLimit,
            System.nanoTime() + Duration.ofMinutes(1).toNanos()));
  }

  private void assertHoldsActivePartsLoadedOnce() {
    assertThat(copy.findVersion().state()).isEqualTo(new TableState.Parts(Set.copyOf(activeParts)));
    assertThat(copy.getSegmentMap().findWholeTable().getChunks().stream().map(VisibleRows::part))
        .containsExactlyInAnyOrderElementsOf(activeParts);
    assertThat(loadedParts).containsExactlyInAnyOrderElementsOf(activeParts);
  }
}
