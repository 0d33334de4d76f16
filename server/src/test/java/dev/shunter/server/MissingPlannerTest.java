package dev.shunter.server;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** LIM20: a cluster-wide view warns of each planner whose rows it lacks. */
class MissingPlannerTest {
  private static final List<String> VIEW_NAMES =
      List.of(
          "shunter.queries",
          "shunter.running_queries",
          "shunter.query_history",
          "pg_stat_activity");

  @TempDir Path directory;

  @Test
  void warnsOfAnUnreachablePlanner() throws Exception {
    List<TestNode> nodes =
        TestCluster.startNodes(directory, BASE_CONFIGURATION, "first", "second", "third");
    try (TestNode first = nodes.getFirst();
        TestNode _ = nodes.get(1);
        Connection connection = first.connect("admin")) {
      try (TestNode _ = nodes.getLast()) {
        for (String view : VIEW_NAMES) {
          waitUntil(() -> assertThat(readWarning(connection, view)).as(view).isNull());
        }
      }

      for (String view : VIEW_NAMES) {
        waitUntil(
            () ->
                assertThat(readWarning(connection, view))
                    .as(view)
                    .isEqualTo("node third is unreachable, so its rows are missing"));
      }

      // OPS1121.
      try (Statement statement = connection.createStatement()) {
        statement.execute("SELECT pg_cancel_backend(-id) FROM generate_series(1, 3) id");
        assertThat(statement.getWarnings().getMessage()).contains("node third is unreachable");
        assertThat(
                Stream.iterate(
                        statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
                    .map(SQLWarning::getMessage))
            .doesNotHaveDuplicates();
      }
    }
  }

  /** The other member sends heartbeats, but serves no sessions. */
  @Test
  void warnsOfAPlannerThatDoesNotListItsSessions() throws Exception {
    try (MixedCluster cluster = new MixedCluster(directory);
        Connection connection = cluster.current.connect("admin")) {
      assertThat(readWarning(connection, "pg_stat_activity"))
          .isEqualTo("node earlier did not answer within 2 s, so its rows are missing");
    }
  }

  private static String readWarning(Connection connection, String view) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT count(*) FROM " + view);
      return statement.getWarnings() == null ? null : statement.getWarnings().getMessage();
    }
  }
}
