package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.FeedReplica.TIMEOUT;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.RowChange;
import dev.shunter.scheduler.queue.QueueLimits;
import dev.shunter.scheduler.queue.SiteQueue;
import dev.shunter.scheduler.queue.SlotRequest;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A slow update of a copy leaves no backlog of statements. */
@Timeout(300)
final class PendingRangeTest {
  private static final String QUERY = "SELECT count(id) FROM a";
  private static final Table TABLE = VersionedConnector.TABLES.getFirst();

  private final List<VersionedConnector.State> states = new CopyOnWriteArrayList<>();
  private final VersionedConnector connector =
      new VersionedConnector(
          states, VersionedConnector.Tracking.ROWS, () -> states.size() - 1, _ -> false);

  @Test
  void withdrawsAQueuedStatementOnceTheCopyIsCurrent() throws InterruptedException {
    insertRow(1);
    CompletableFuture<Boolean> feedRelease = new CompletableFuture<>();
    try (ConnectorHarness harness =
        new ConnectorHarness(VersionedConnector.NAME, connector).discoverTables()) {
      assertThat(harness.readRowsFromCopies(QUERY)).containsExactly("1");
      SiteQueue queue = harness.getBackend().getQueue();
      // The last connection is reserved for barriers.
      queue.setLimits(QueueLimits.createUnshared(8));
      for (int index = 0; index < 7; index++) {
        assertThat(queue.tryAcquire(new SlotRequest("other", index, 0, false))).isNotNull();
      }
      connector.feedListener = feedRelease::join;
      insertRow(2);

      var rows =
          CompletableFuture.supplyAsync(() -> harness.readRows(QUERY), Thread::startVirtualThread);
      waitUntil("the statement is queued", TIMEOUT, () -> queue.getQueuedCount() > 0);
      feedRelease.complete(true);

      assertThat(rows.join()).containsExactly("2");
    } finally {
      feedRelease.complete(true);
    }
  }

  private void insertRow(long id) {
    List<Object> row = List.of(id, id, id, "");
    SortedMap<Long, List<Object>> rows =
        new TreeMap<>(states.isEmpty() ? new TreeMap<>() : states.getLast().rows().get(TABLE));
    rows.put(id, row);
    states.add(
        new VersionedConnector.State(
            Map.of(TABLE, rows), Map.of(TABLE, List.of(new RowChange(null, row)))));
  }
}
