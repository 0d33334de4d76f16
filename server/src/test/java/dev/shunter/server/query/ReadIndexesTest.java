package dev.shunter.server.query;

import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.plan.Plans;
import dev.shunter.executor.Backend;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.QueryReads;
import dev.shunter.segments.read.ReadIndexes;
import dev.shunter.segments.read.ReadOptions;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.TableCopy;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The read indexes that one run leaves to the next, and the barriers that a local plan accepts. */
class ReadIndexesTest {
  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

  private final CopiedBackend connector = new CopiedBackend("store");
  private final Backend backend = new Backend("store", connector);
  private final Replica replica = backend.getReplica(new SegmentStore(1 << 20, _ -> {}));
  private final Table table = connector.discoverTables().getFirst();
  private final ReadIndexes readIndexes = new ReadIndexes();
  private final AtomicInteger barrierCount = new AtomicInteger();

  @Test
  void nextRunNeedsNoBarrierAndThenRetainsNoDroppedSegment() {
    TableCopy copy = CopiedBackend.loadCopy(backend, table);
    var chunk =
        new WeakReference<>(
            copy.findVersion().readRows(List.of(), new BitSet()).listChunks().getFirst().chunk());
    connector.barrierListener = _ -> barrierCount.incrementAndGet();
    try (QueryReads local = createReads(MINUTE_NANOS)) {
      assertThat(readTable(local, FragmentRead.NO_STATEMENT).isHit()).isTrue();
      local.transferReadIndexes();
    }

    try (QueryReads searched = createReads(0)) {
      assertThat(readTable(searched, MINUTE_NANOS).isHit()).isTrue();
      assertThat(barrierCount).hasValue(1);

      copy.resetCopy(DropCause.EVICTION);
      waitUntil(
          () -> {
            System.gc();
            assertThat(chunk.refersTo(null)).isTrue();
          });
    }
  }

  @Test
  void localPlanAcceptsABarrierWithinItsLimitOfWork() {
    connector.barrierListener = _ -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3));
    CopiedBackend.loadCopy(backend, table);

    assertThat(readTable(createReads(MINUTE_NANOS), FragmentRead.NO_STATEMENT).isHit()).isTrue();
    assertThat(readTable(createReads(1), FragmentRead.NO_STATEMENT)).isNull();
  }

  /** WEB608. The warm-up and experiments have no user. */
  @Test
  void countsOnlyTheHitsOfClients() {
    CopiedBackend.loadCopy(backend, table);

    for (boolean isCounted : List.of(false, true)) {
      var reads =
          new QueryReads(
              new ReadOptions(
                  _ -> 10, () -> MINUTE_NANOS, 0, isCounted, readIndexes, new QueryTimes()));
      reads.addBackend("store", backend.getCopies(), replica, List.of(), false);
      assertThat(readTable(reads, MINUTE_NANOS).isHit()).isTrue();
    }

    assertThat(backend.getCopies().getStatistics().hitCount()).isOne();
  }

  private QueryReads createReads(long localWorkLimitNanos) {
    var reads =
        new QueryReads(
            new ReadOptions(
                _ -> 10,
                () -> MINUTE_NANOS,
                localWorkLimitNanos,
                true,
                readIndexes,
                new QueryTimes()));
    reads.addBackend("store", backend.getCopies(), replica, List.of(), false);
    return reads;
  }

  private FragmentRead readTable(QueryReads reads, long estimateNanos) {
    return reads.readFragment(
        new FragmentScans(Plans.createScan(table, List.of(0))),
        FragmentArguments.NONE.context(),
        List.of(),
        estimateNanos,
        Runnable::run);
  }
}
