package dev.shunter.server.query;

import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExperimentTest {
  private static final String JOIN = " FROM store.a JOIN store.b ON b.id = a.parent WHERE a.id = 5";

  /**
   * The same queries without the side effect show that experiments run. Their number depends on the
   * learned model, so new nodes repeat the trial until there have been enough. OPS761: their user
   * sees none of them.
   */
  @Test
  void runsNoExperimentOfAVolatileQueryAndShowsOthersOnlyToAdministrators(@TempDir Path directory)
      throws Exception {
    int controlCount = 0;
    for (int trial = 0; trial < 20 && controlCount < 5; trial++) {
      controlCount += runTrial(Files.createDirectory(directory.resolve("node" + trial)));
    }
    assertThat(controlCount).isGreaterThanOrEqualTo(5);
  }

  /** Returns the number of experiments of the queries without a side effect. */
  private static int runTrial(Path directory) throws Exception {
    String configuration =
        TestNode.BASE_CONFIGURATION + "  store: {type: stalling}\nexploration: {query_share: 1}\n";
    var backend = new StallingBackend(directory, 16);
    // A slow statement makes other plans worth an experiment.
    backend.shouldStall =
        _ -> {
          LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
          return false;
        };
    try (var node = new TestNode(directory, configuration, new MemoryBackend(), backend);
        Connection administrator = node.connect("admin");
        Connection analyst = node.connect("ana")) {
      node.writeUsers(TestNode.BASE_USERS.replace("sales.orders, reports", "store"));
      node.importUsers();
      waitUntil(() -> runSql(analyst, "EXPLAIN SELECT id FROM store.a"));
      for (int index = 0; index < 72; index++) {
        String tail = ", b.id".repeat(index % 6) + JOIN;
        runSql(analyst, "SELECT set_config('application_name', b.parent::text, false)" + tail);
        runSql(analyst, "SELECT upper(b.parent::text)" + tail);
      }
      assertThat(countExperiments(administrator, "set_config")).isZero();
      int controlCount = countExperiments(administrator, "upper");
      for (String view : List.of("shunter.queries", "shunter.local_queries")) {
        String text =
            "SELECT is_exploration, count(*) FROM %s WHERE text LIKE 'SELECT upper%%' GROUP BY 1";
        assertThat(runSql(analyst, text.formatted(view))).as(view).containsExactly("f|72");
      }
      return controlCount;
    }
  }

  private static int countExperiments(Connection connection, String function) throws SQLException {
    String text =
        "SELECT count(*) FROM shunter.queries WHERE reason = 'experiment' AND text LIKE 'SELECT %s%%'";
    return Integer.parseInt(runSql(connection, text.formatted(function)).getFirst());
  }
}
