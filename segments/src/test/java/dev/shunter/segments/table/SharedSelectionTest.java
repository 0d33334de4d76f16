package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import dev.shunter.segments.load.BudgetClaim;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.load.SegmentStore;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Planners that publish different backends, and whose budget fits one table. */
@Timeout(100)
final class SharedSelectionTest {
  private static final int ROW_COUNT = 200_000;
  private static final long BYTE_LIMIT = 800_000;
  private static final BitSet COLUMNS = BitSet.valueOf(new long[] {1});

  private static final class Planner {
    final SegmentStore store = new SegmentStore(BYTE_LIMIT, _ -> {});
    final BlockingQueue<BudgetClaim> claims = new LinkedBlockingQueue<>();
    final BackendCopies copies;
    final TableCopy copy;

    Planner(String backend, MemoryFeed feed) {
      feed.rows =
          LongStream.range(0, ROW_COUNT)
              .mapToObj(id -> List.<Object>of(id * 7919 % (1 << 20)))
              .toList();
      copies = feed.createCopies();
      copy =
          copies.findCopy(
              new Table(
                  backend,
                  "s",
                  "t",
                  List.of(new TableColumn("id", Type.BIGINT, false)),
                  List.of(0),
                  List.of(),
                  null));
    }

    void startPublishing(Planner other) {
      store.startPublishing(
          copies,
          claim -> {
            other.store.receiveClaim(claim);
            claims.add(claim);
          });
    }

    void recordMisses(Duration duration) {
      for (int count = 0; count < 100; count++) {
        store.recordMiss(copies, new Miss(copy, List.of(), COLUMNS, duration.toNanos(), ROW_COUNT));
      }
    }

    /** Each claim follows a selection. */
    void waitForClaims(int count) throws InterruptedException {
      claims.clear();
      for (int index = 0; index < count; index++) {
        claims.take();
      }
    }
  }

  private final Planner first = new Planner("a", new MemoryFeed());
  private final Planner second = new Planner("b", new MemoryFeed());

  @Test
  void givesTheBudgetToTheBackendThatSavesMore() throws InterruptedException {
    holdFirstTable(second);
    second.startPublishing(first);

    second.recordMisses(Duration.ofMillis(100));
    second.waitForClaims(4);
    assertThat(second.copy.isEmpty()).isTrue();
    assertThat(first.copy.isEmpty()).isFalse();

    second.recordMisses(Duration.ofSeconds(100));
    waitUntil(() -> first.copy.isEmpty() && !second.copy.isEmpty());
  }

  @Test
  void keepsAdoptedSegmentsAgainstLesserDemand() throws InterruptedException {
    Planner successor = new Planner("a", new MemoryFeed());
    holdFirstTable(successor);
    first.store.stopPublishing(first.copies);
    successor.copy.loadSegments(
        new SegmentLoad(
            List.of(new Segment(Region.WHOLE_TABLE, COLUMNS)),
            Long.MAX_VALUE,
            System.nanoTime() + Duration.ofMinutes(1).toNanos()));

    successor.startPublishing(second);
    successor.store.adoptCopy(successor.copies, successor.copy);
    successor.waitForClaims(1);
    second.startPublishing(successor);
    second.recordMisses(Duration.ofMillis(100));
    second.waitForClaims(4);
    successor.waitForClaims(2);

    assertThat(successor.copy.isEmpty()).isFalse();
    assertThat(second.copy.isEmpty()).isTrue();
  }

  @Test
  void stopsLoadingAfterItsDemotion() throws InterruptedException {
    CountDownLatch loadStart = new CountDownLatch(1);
    CountDownLatch loadEnd = new CountDownLatch(1);
    var slot = new CompletableFuture<Boolean>();
    Planner demoted =
        new Planner(
            "a",
            new MemoryFeed() {
              @Override
              public <T> T runLoad(long deadlineNanos, Supplier<T> action) {
                loadStart.countDown();
                slot.join();
                try {
                  return action.get();
                } finally {
                  loadEnd.countDown();
                }
              }
            });
    demoted.startPublishing(second);
    demoted.recordMisses(Duration.ofSeconds(1));
    loadStart.await();

    demoted.store.stopPublishing(demoted.copies);
    // The claims of another backend show the progress of the same store.
    demoted.store.startPublishing(second.copies, demoted.claims::add);
    demoted.store.recordMiss(second.copies, new Miss(second.copy, List.of(), COLUMNS, 1, 1));
    waitUntil(() -> demoted.claims.stream().anyMatch(claim -> claim.backend().equals("b")));
    slot.complete(true);
    loadEnd.await();
    demoted.recordMisses(Duration.ofSeconds(1));
    demoted.waitForClaims(3);

    assertThat(demoted.copy.isEmpty()).isTrue();
    assertThat(demoted.claims.take().backend()).isEqualTo("b");
  }

  private void holdFirstTable(Planner replica) throws InterruptedException {
    first.startPublishing(replica);
    first.recordMisses(Duration.ofSeconds(1));
    waitUntil(() -> !first.copy.isEmpty());
    first.waitForClaims(2);
    assertThat(first.copy.getByteCount()).isBetween(BYTE_LIMIT / 2, BYTE_LIMIT);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
