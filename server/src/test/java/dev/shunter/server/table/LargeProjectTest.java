package dev.shunter.server.table;

import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The catalog of a large dbt project, which one user owns. */
class LargeProjectTest {
  private static final int RELATION_COUNT = 2000;
  private static final int COLUMN_COUNT = 40;
  private static final int RELATIONS_PER_COMMIT = 100;

  /** As long as 100 characters and a key for each column, which would take 40 statements. */
  private static final String COMMENT = "x".repeat(COLUMN_COUNT * 130);

  private static final String QUERY =
      IntStream.range(0, COLUMN_COUNT)
          .mapToObj(column -> "amount AS some_column_name_" + column)
          .collect(Collectors.joining(", ", "SELECT ", " FROM project.source"));

  @Test
  void storesTwoThousandCommentedTablesAndViews(@TempDir Path directory) throws Exception {
    String configuration =
        TestNode.BASE_CONFIGURATION
            + "workspace: {location: %s}".formatted(TableNodes.createWorkspace(directory));
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection administrator = node.connect("admin");
        Connection ana = node.connect("ana")) {
      waitUntil(() -> runSql(administrator, "GRANT CREATE ON SCHEMA project TO ana"));
      runSql(ana, "CREATE TABLE project.source (amount numeric(12, 2))");
      createRelations(ana, "VIEW");
      createRelations(ana, "TABLE");
    }
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection ana = node.connect("ana")) {
      runSql(ana, "DROP TABLE project.table_0; CREATE TABLE project.table_0 AS SELECT 1");
      assertThat(runSql(ana, "SELECT count(obj_description(oid, 'pg_class')) FROM pg_class"))
          .containsExactly(Integer.toString(2 * RELATION_COUNT - 1));
    }
  }

  private static void createRelations(Connection connection, String kind) throws SQLException {
    for (int start = 0; start < RELATION_COUNT; start += RELATIONS_PER_COMMIT) {
      runSql(
          connection,
          IntStream.range(start, start + RELATIONS_PER_COMMIT)
              .mapToObj(
                  index ->
                      "CREATE %1$s project.%1$s_%2$d AS %3$s; COMMENT ON %1$s project.%1$s_%2$d IS '%4$s'"
                          .formatted(kind, index, QUERY, COMMENT))
              .collect(Collectors.joining("; ")));
    }
  }
}
