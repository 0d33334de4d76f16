package dev.shunter.server.query;

import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.plan.Plans;
import dev.shunter.executor.Backend;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.PlannedFragment;
import dev.shunter.segments.read.QueryReads;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.TableCopy;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunningReadTest {
  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

  private final CopiedBackend connector = new CopiedBackend("store");
  private final Backend backend = new Backend("store", connector);
  private final BackendCopies copies = backend.getCopies();
  private final Replica replica = backend.getReplica(new SegmentStore(1 << 20, _ -> {}));
  private final Table table = connector.discoverTables().getFirst();
  private final FragmentScans scans = new FragmentScans(Plans.createScan(table, List.of(0)));

  /**
   * STR300: each long query kept the generation of the copy that it had read, outside any limit.
   */
  @ParameterizedTest
  @CsvSource({"10, true", "9, false"})
  void finishedScanRetainsNoDroppedSegment(long laterRowCount, boolean isHit) {
    TableCopy copy = CopiedBackend.loadCopy(backend, table);
    var chunk =
        new WeakReference<>(
            copy.findVersion().readRows(List.of(), new BitSet()).listChunks().getFirst().chunk());
    connector.rowCounts.put(table.name(), laterRowCount);
    QueryReads reads = createReads();
    assertThat(readTable(reads, MINUTE_NANOS).isHit()).isEqualTo(isHit);
    copy.resetCopy(DropCause.EVICTION);
    waitUntil(
        () -> {
          System.gc();
          assertThat(chunk.refersTo(null)).isTrue();
        });
    assertThat(
            reads
                .getReadsByBackend()
                .get("store")
                .validateReads(new CancellationToken(), System.nanoTime() + MINUTE_NANOS))
        .isTrue();
  }

  /** COPY390: a few samples under load kept a copy unused, beside the best of many statements. */
  @Test
  void measuresABarrierOftenWhileItKeepsItsCopyUnused() {
    AtomicInteger measurementCount = new AtomicInteger();
    connector.barrierListener =
        _ -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
          measurementCount.incrementAndGet();
        };
    CopiedBackend.loadCopy(backend, table);
    measurementCount.set(0);
    waitUntil(
        () -> {
          assertThat(readTable(createReads(), 1)).isNull();
          assertThat(measurementCount).hasValueGreaterThan(10);
        });
  }

  private QueryReads createReads() {
    QueryReads reads = new QueryReads(_ -> 10);
    reads.addBackend("store", copies, replica, List.of(new PlannedFragment(scans, true)), false);
    return reads;
  }

  private FragmentRead readTable(QueryReads reads, long estimateNanos) {
    return reads.readFragment(
        scans, FragmentArguments.NONE.context(), List.of(), estimateNanos, Runnable::run);
  }
}
