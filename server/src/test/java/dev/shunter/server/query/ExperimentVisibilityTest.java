package dev.shunter.server.query;

import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** OPS761. An experiment reads its rows after the query's last check of the grants. */
class ExperimentVisibilityTest {
  @Test
  void showsExperimentsOnlyToAdministrators(@TempDir Path directory) throws Exception {
    SequenceBackend backend = new SequenceBackend();
    backend.rowCounts.putAll(Map.of("items", 1000L, "depots", 45L));
    String configuration = TestNode.BASE_CONFIGURATION + "  store: {type: sequence}\n";
    String experiments =
        "SELECT row_count FROM shunter.local_queries WHERE is_exploration AND user_name = 'ana'";
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend(), backend)) {
      node.writeUsers(TestNode.BASE_USERS.replace("sales.orders, reports", "store"));
      node.importUsers();
      try (Connection analyst = node.connect("ana");
          Connection administrator = node.connect("admin")) {
        TestNode.waitUntil(
            () -> {
              for (int index = 0; index < 50; index++) {
                runSql(analyst, "SELECT id FROM store.items JOIN store.depots USING (id)");
              }
              assertThat(runSql(administrator, experiments)).isNotEmpty();
            });
        assertThat(runSql(analyst, experiments)).as("the analyst's experiments").isEmpty();
      }
    }
  }
}
