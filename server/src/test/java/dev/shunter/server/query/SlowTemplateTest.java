package dev.shunter.server.query;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SlowTemplateTest {
  private static final String REPORT = "SELECT max(parent) FROM store.a WHERE id < %d";
  private static final String LOOKUP = "SELECT id FROM sales.orders WHERE id = 1";
  private static final String ACTIVE =
      "SELECT count(*) FROM pg_stat_activity WHERE usename = 'ana' AND state = 'active'";
  private static final int POOL_SIZE = 32;

  /** STR882: the connections of another pool of the user. */
  private static final int IDLE_COUNT = 12;

  private static final int ADMITTED_COUNT = 20;

  /** REV1: the reports change between their plans, all of which stall. */
  @Test
  void refusesASlowTemplateThatFillsAPoolUnlessItsRoleWaits(@TempDir Path directory)
      throws Exception {
    var backend = new StallingBackend(directory, 64);
    String configuration =
        TestNode.BASE_CONFIGURATION + "  store: {type: stalling}\nexploration: {query_share: 0}\n";
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
        var node = new TestNode(directory, configuration, new MemoryBackend(), backend);
        Connection admin = node.connect("admin")) {
      waitUntil(() -> runSql(admin, "GRANT SELECT ON store.a TO analysts"));
      runSql(admin, "ALTER ROLE analysts SET shunter.wait_on_overload = on");
      List<Connection> pool = new ArrayList<>();
      try {
        for (int index = 0; index < POOL_SIZE + IDLE_COUNT; index++) {
          pool.add(node.connect("ana"));
        }
        Connection shared = pool.get(POOL_SIZE - 1);
        runSql(shared, REPORT.formatted(2));
        runSql(shared, REPORT.formatted(2));
        runLookups(shared);

        backend.shouldStall = _ -> true;
        List<Future<String>> admitted = startReports(clients, pool, 0, ADMITTED_COUNT);
        waitUntil(() -> assertThat(runSql(admin, ACTIVE)).containsExactly("" + ADMITTED_COUNT));
        runLookups(shared);
        List<Future<String>> waiting = startReports(clients, pool, ADMITTED_COUNT, POOL_SIZE - 1);
        waitUntil(() -> assertThat(runSql(admin, ACTIVE)).containsExactly("" + (POOL_SIZE - 1)));
        runLookups(shared);
        assertThat(waiting).noneMatch(Future::isDone);

        runSql(shared, "SET shunter.queue_timeout = '50ms'");
        assertThatThrownBy(() -> runSql(shared, REPORT.formatted(2)))
            .hasMessageContainingAll("the planner or backend \"store\"", "queue_timeout of 50 ms");
        runSql(shared, "RESET ALL", "SET statement_timeout = '50ms'");
        assertThat(catchState(shared, REPORT.formatted(2))).isEqualTo("57014");
        waitUntil(() -> runSql(shared, "RESET ALL"));

        runSql(admin, "ALTER ROLE analysts RESET shunter.wait_on_overload");
        while (waiting.stream().noneMatch(Future::isDone)) {
          assertThat(runSql(shared, LOOKUP)).containsExactly("1");
        }
        backend.resumeStatementsUnless(_ -> false);
        assertThat(Lists.transform(waiting, Futures::getUnchecked))
            .contains("53000")
            .isSubsetOf("53000", null);
        assertThat(Lists.transform(admitted, Futures::getUnchecked)).containsOnlyNulls();
      } finally {
        backend.resumeStatementsUnless(_ -> false);
        for (Connection connection : pool) {
          connection.close();
        }
      }
    }
  }

  /**
   * Returns once the look-ups have followed each other closely for longer than a backlog may last.
   */
  private static void runLookups(Connection connection) throws SQLException {
    Stopwatch sinceGap = Stopwatch.createStarted();
    while (sinceGap.elapsed(TimeUnit.SECONDS) < 3) {
      Stopwatch lookup = Stopwatch.createStarted();
      assertThat(runSql(connection, LOOKUP)).containsExactly("1");
      if (lookup.elapsed(TimeUnit.MILLISECONDS) > 450) {
        sinceGap.reset().start();
      }
    }
  }

  private static List<Future<String>> startReports(
      ExecutorService clients, List<Connection> pool, int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(
            index -> clients.submit(() -> catchState(pool.get(index), REPORT.formatted(3 + index))))
        .toList();
  }
}
