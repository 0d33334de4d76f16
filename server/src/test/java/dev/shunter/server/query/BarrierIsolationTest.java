package dev.shunter.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource.Scope;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.executor.Backend;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.replication.PinnedRound;
import dev.shunter.segments.replication.ReadTicket;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The barrier of one table does not depend on any other table. */
class BarrierIsolationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long BYTE_LIMIT = 1 << 20;

  private final CopiedBackend connector = new CopiedBackend("store");
  private final Backend backend = new Backend("store", connector);
  private final Replica replica = backend.getReplica(new SegmentStore(BYTE_LIMIT, _ -> {}));
  private final CompletableFuture<Boolean> lockWait = new CompletableFuture<>();
  private final CompletableFuture<Boolean> lockRelease = new CompletableFuture<>();

  @BeforeEach
  void loadCopies() {
    connector.rowCounts.put("c", 1L);
    backend.getCopies().setByteLimit(BYTE_LIMIT);
    for (Table table : connector.discoverTables()) {
      Segment segment = new Segment(Region.WHOLE_TABLE, BitSet.valueOf(new long[] {1}));
      backend
          .getCopies()
          .findCopy(table)
          .loadSegments(
              new SegmentLoad(List.of(segment), BYTE_LIMIT, System.nanoTime() + TIMEOUT.toNanos()));
    }
  }

  @AfterEach
  void releaseLock() {
    lockRelease.complete(true);
  }

  /** COPY301, STR303 and REV3. */
  @Test
  void lockedTableDelaysNoOtherTable() {
    var locked = requestLockedBarrier();
    for (int index = 0; index < 3; index++) {
      assertThatIsServed(requestBarrier("b"), "b");
    }
    var joint = requestBarrier("a", "b");
    assertThatIsServed(requestBarrier("b"), "b");
    assertThat(List.of(locked, joint)).noneMatch(CompletableFuture::isDone);
    lockRelease.complete(true);
    assertThat(locked.join()).containsKey(createScope("a"));
    assertThat(joint.join()).containsKeys(createScope("a"), createScope("b"));
  }

  /** COPY301: the first request occupies the barriers, so that the next two wait together. */
  @Test
  void failingTableFailsNoOtherTable() {
    connector.barrierListener =
        name -> {
          if (name.equals("c")) {
            waitForLock();
          } else if (name.equals("a")) {
            throw new SqlException(SqlState.FDW_ERROR, "the test fails the table");
          }
        };
    var first = requestBarrier("c");
    lockWait.join();
    var failing = requestBarrier("a");
    var healthy = requestBarrier("b");
    lockRelease.complete(true);
    assertThatIsServed(first, "c");
    assertThatIsServed(healthy, "b");
    assertThat(failing.join()).isEmpty();
    assertThatIsServed(requestBarrier("b", "c"), "b", "c");
  }

  /** HIST304. */
  @Test
  void outageEndsTheWaitForABarrier() {
    var running = requestLockedBarrier();
    var queued = requestBarrier("a");
    backend.markUnavailable("stopped by the test");
    assertThat(List.of(running, queued, requestBarrier("a")))
        .allSatisfy(barrier -> assertThat(barrier).succeedsWithin(TIMEOUT).isEqualTo(Map.of()));
  }

  private static void assertThatIsServed(
      CompletableFuture<Map<Scope, PinnedRound.Pin>> barrier, String... tableNames) {
    assertThat(barrier).succeedsWithin(TIMEOUT);
    assertThat(barrier.join().keySet())
        .map(scope -> scope.table().name())
        .containsExactlyInAnyOrder(tableNames);
  }

  private CompletableFuture<Map<Scope, PinnedRound.Pin>> requestLockedBarrier() {
    connector.barrierListener =
        name -> {
          if (name.equals("a")) {
            waitForLock();
          }
        };
    var barrier = requestBarrier("a");
    lockWait.join();
    return barrier;
  }

  private void waitForLock() {
    lockWait.complete(true);
    lockRelease.join();
  }

  private CompletableFuture<Map<Scope, PinnedRound.Pin>> requestBarrier(String... tableNames) {
    ReadTicket ticket =
        replica.requestReadIndex(
            Stream.of(tableNames).map(this::createScope).collect(Collectors.toSet()));
    return ticket.getFinalAnswer().thenApply(_ -> ticket.getRound().pins());
  }

  private Scope createScope(String tableName) {
    return new Scope(
        connector.discoverTables().stream()
            .filter(table -> table.name().equals(tableName))
            .findAny()
            .orElseThrow(),
        null);
  }
}
