package dev.shunter.server.table;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.shunter.cluster.storage.DurableFiles;
import dev.shunter.server.TestCluster;
import dev.shunter.server.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All planners and the workspace lose their unsynced writes, right after a commit has returned. */
class PowerLossTest {
  private static final String DATA_DIRECTORY_NAME = "shunter-data";

  @ParameterizedTest
  @ValueSource(strings = {"a", "a b c"})
  void keepsEachConfirmedChangeOfASavedTable(String nameList, @TempDir Path directory)
      throws Exception {
    String[] names = nameList.split(" ", -1);
    Path root = Files.createDirectory(directory.toRealPath().resolve("disk"));
    Path image = directory.resolve("image");
    Path workspace = TableNodes.createWorkspace(root);
    List<TestNode> nodes = List.of();
    try {
      try (VolatileDisk disk = new VolatileDisk(root)) {
        DurableFiles.syncPath(workspace);
        String configuration =
            TestNode.BASE_CONFIGURATION + "workspace: {location: " + workspace + "}";
        nodes = TestCluster.startNodes(root, configuration, names);
        try (Connection connection = nodes.getLast().connect("admin", "currentSchema=team")) {
          waitUntil(() -> runSql(connection, "CREATE ROLE readers"));
          Files.writeString(root.resolve("a/" + DATA_DIRECTORY_NAME + "/unsynced"), "text");
          runSql(
              connection,
              "CREATE TABLE t AS SELECT n FROM generate_series(1, 100000) n",
              "DELETE FROM t WHERE n > 50000",
              "INSERT INTO t VALUES (-1); GRANT SELECT ON t TO ana",
              "BEGIN; CREATE TABLE uncommitted AS TABLE t");
          disk.copySurvivingFiles(workspace, image.resolve(root.relativize(workspace)), true);
          for (String name : names) {
            Path data = Path.of(name, DATA_DIRECTORY_NAME);
            disk.copySurvivingFiles(root.resolve(data), image.resolve(data), false);
          }
        }
      }
      nodes.forEach(TestNode::close);
      nodes = List.of();
      replaceDirectory(root.relativize(workspace), root, image);
      for (String name : names) {
        replaceDirectory(Path.of(name, DATA_DIRECTORY_NAME), root, image);
      }
      assertThat(root.resolve("a/" + DATA_DIRECTORY_NAME + "/unsynced")).isEmptyFile();

      nodes = TestCluster.restartNodes(root, names);

      for (TestNode node : nodes) {
        try (Connection ana = node.connect("ana", "currentSchema=team")) {
          assertThat(runSql(ana, "SELECT count(*), sum(n) FROM t"))
              .containsExactly("50001|1250024999");
          assertThat(catchState(ana, "TABLE uncommitted")).isEqualTo("42P01");
        }
      }
    } finally {
      nodes.forEach(TestNode::close);
    }
  }

  private static void replaceDirectory(Path name, Path root, Path image) throws IOException {
    MoreFiles.deleteRecursively(root.resolve(name));
    Files.move(image.resolve(name), root.resolve(name));
  }
}
