package dev.shunter.systemtest.promises;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The files of a lone planner with default limits, while they are damaged, removed or forbidden.
 */
final class DiskCopyTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String QUERY =
      "SELECT count(*), sum(order_id), sum(customer_id), max(status), max(ordered_at) FROM sales.orders";

  private static Sandbox sandbox;
  private static Connection connection;
  private static Path directory;
  private static Object expectedRows;

  @BeforeAll
  static void startSandbox() throws Exception {
    sandbox =
        Sandbox.up(
            SharedFixtures.createSandboxOptions("disk-copies")
                .backends("sales")
                .plannerCount(1)
                .copyShare(null)
                .build());
    sandbox.grow("sales", 5);
    directory = sandbox.getDirectory().resolve("planner1/data/copies");
    connection = SharedFixtures.openConnection(sandbox, 0);
    expectedRows = readRows(connection, QUERY);
  }

  @AfterAll
  static void stopSandbox() throws Exception {
    connection.close();
    sandbox.close();
  }

  @Test
  void replacesTruncatedFiles() throws Exception {
    List<Path> paths = waitForFiles();
    for (Path path : paths) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(100);
      }
    }

    assertThat((Object) readRows(connection, QUERY)).isEqualTo(expectedRows);

    waitUntil(
        "the files are replaced",
        TIMEOUT,
        () -> waitForFiles().stream().allMatch(path -> path.toFile().length() > 100));
  }

  @Test
  void answersWithoutItsDirectory() throws Exception {
    waitForFiles();

    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);

    waitUntil("copies serve the query", TIMEOUT, DiskCopyTest::isServedByCopies);
    sandbox.stop("planner1");
    restartPlanner();
    waitForFiles();
  }

  @Test
  void deletesTheFilesOfAnExcludedTable() throws Exception {
    checkDeletionAfterReload("exclude: [orders]");
  }

  @Test
  void deletesTheFilesOfABackendWhoseCopiesAreForbidden() throws Exception {
    checkDeletionAfterReload("table_copy_memory: 0MB");
  }

  @Test
  void leavesNoFileBehind() throws Exception {
    waitForFiles();
    sandbox.stop("planner1");
    assertThat(listFiles()).isEmpty();

    Path oldFile = Files.writeString(directory.resolve("0".repeat(64)), "of a killed process");
    restartPlanner();

    assertThat(oldFile).doesNotExist();
  }

  private static void checkDeletionAfterReload(String backendSetting) throws Exception {
    List<Path> paths = waitForFiles();
    Path file = sandbox.getDirectory().resolve("planner1/config.yaml");
    String configuration = Files.readString(file);

    reloadConfiguration(
        file, configuration.replace("  sales:\n", "  sales:\n    " + backendSetting + "\n"));
    try {
      // An unused table would stay for hours.
      waitUntil("the files are deleted", TIMEOUT, () -> paths.stream().noneMatch(Files::exists));
    } finally {
      reloadConfiguration(file, configuration);
    }
    waitUntil(
        "the table is served again",
        TIMEOUT,
        () ->
            !readRows(connection, "SELECT 1 FROM pg_tables WHERE tablename = 'orders'").isEmpty());
  }

  private static void reloadConfiguration(Path file, String configuration) throws Exception {
    Files.writeString(file, configuration);
    readRows(connection, "SELECT pg_reload_conf()");
  }

  private static void restartPlanner() throws Exception {
    connection.close();
    sandbox.start("planner1");
    connection = SharedFixtures.openConnection(sandbox, 0);
  }

  /** Returns the files, once they serve the query. */
  private static List<Path> waitForFiles() throws Exception {
    waitUntil("files serve the query", TIMEOUT, () -> isServedByCopies() && !listFiles().isEmpty());
    return listFiles();
  }

  private static boolean isServedByCopies() throws Exception {
    assertThat((Object) readRows(connection, QUERY)).isEqualTo(expectedRows);
    return readRows(connection, "EXPLAIN ANALYZE " + QUERY).toString().contains("read from copies");
  }

  private static List<Path> listFiles() throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.getFileName().toString().matches("[0-9a-f]{64}")).toList();
    }
  }
}
