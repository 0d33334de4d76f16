package dev.shunter.server.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.CopySource.Scope;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.executor.Backend;
import dev.shunter.segments.table.Barriers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The barrier of one table does not depend on any other table. */
class BarrierIsolationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final CopiedBackend connector = new CopiedBackend("store");
  private final Backend backend = new Backend("store", connector);
  private final Barriers barriers = backend.getCopies().getBarriers();
  private final CompletableFuture<Boolean> lockWait = new CompletableFuture<>();
  private final CompletableFuture<Boolean> lockRelease = new CompletableFuture<>();

  @AfterEach
  void releaseLock() {
    lockRelease.complete(true);
  }

  /** COPY301, STR303 and REV3. */
  @Test
  void lockedTableDelaysNoOtherTable() {
    var locked = requestLockedBarrier();
    for (int index = 0; index < 3; index++) {
      assertThat(requestBarrier("b")).succeedsWithin(TIMEOUT);
    }
    var joint = requestBarrier("a", "b");
    assertThat(requestBarrier("b")).succeedsWithin(TIMEOUT);
    assertThat(List.of(locked, joint)).noneMatch(CompletableFuture::isDone);
    lockRelease.complete(true);
    assertThat(locked.join()).containsKey(createScope("a"));
    assertThat(joint.join()).containsKeys(createScope("a"), createScope("b"));
  }

  /** COPY301: the first request occupies the barriers, so that the next two wait together. */
  @Test
  void failingTableFailsNoOtherTable() {
    connector.rowCounts.put("c", 1L);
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
    assertThat(List.of(first, healthy))
        .allSatisfy(barrier -> assertThat(barrier).succeedsWithin(TIMEOUT));
    assertThatThrownBy(failing::join).hasRootCauseMessage("the test fails the table");
    assertThat(barriers.isSuspended(table -> !table.name().equals("a"))).isFalse();
  }

  /** HIST304. */
  @Test
  void outageEndsTheWaitForABarrier() {
    var running = requestLockedBarrier();
    var queued = requestBarrier("a");
    backend.markUnavailable("stopped by the test");
    assertThat(List.of(running, queued, requestBarrier("a")))
        .allSatisfy(
            barrier ->
                assertThat(barrier.handle((_, failure) -> failure))
                    .succeedsWithin(TIMEOUT)
                    .isNotNull());
  }

  private CompletableFuture<Map<Scope, TableState>> requestLockedBarrier() {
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

  private CompletableFuture<Map<Scope, TableState>> requestBarrier(String... tableNames) {
    return barriers.requestBarrier(
        List.of(tableNames).stream().map(this::createScope).toList(), System.nanoTime());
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
