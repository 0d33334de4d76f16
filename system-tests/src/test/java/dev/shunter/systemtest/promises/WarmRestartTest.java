package dev.shunter.systemtest.promises;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.RowFilter;
import dev.shunter.sandbox.engine.TableRows;
import dev.shunter.sandbox.engine.WriteSession;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Planners restart with an old, empty, corrupt or unusable disk, which costs only time. */
final class WarmRestartTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final List<String> PLANNERS = List.of("planner1", "planner2", "planner3");
  private static final List<String> TABLES = List.of("warehouse.shipments", "lake.sensor_readings");
  private static final String DISK_QUERY =
      "SELECT table_name, row_count, disk_bytes > 0 FROM shunter.copies ORDER BY 1";

  private static Sandbox sandbox;
  private static int lastLaneId = 100_000_000;

  /** Publishes no backend. */
  private String replica;

  private String publisher;

  @BeforeAll
  static void startSandbox() {
    sandbox =
        Sandbox.up(
            SharedFixtures.createSandboxOptions("warm-restart")
                .engines(Engines.REAL)
                .backends("warehouse", "lake")
                .plannerCount(PLANNERS.size())
                .copyShare(null)
                .build());
  }

  @AfterAll
  static void stopSandbox() {
    sandbox.close();
  }

  @BeforeEach
  void waitForAllPlanners() throws Exception {
    for (String planner : PLANNERS) {
      waitForCopies(planner);
    }
    List<String> publishers =
        runQuery(PLANNERS.getFirst(), "SELECT publisher FROM shunter.backends").stream()
            .map(List::getFirst)
            .toList();
    publisher = publishers.getFirst();
    replica = PLANNERS.stream().filter(name -> !publishers.contains(name)).findAny().orElseThrow();
  }

  @Test
  void keepsTheListedFilesOfAnOldDisk() throws Exception {
    Map<Path, FileTime> files = listFiles(replica);
    sandbox.kill(replica);
    updateShipment();

    sandbox.start(replica);

    assertThat(listFiles(replica)).containsAllEntriesOf(files);
    assertHasAllFiles();
  }

  @Test
  void replacesCorruptAndTruncatedFiles() throws Exception {
    sandbox.stop(replica);
    boolean truncates = false;
    for (Path path : listFiles(replica).keySet()) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.seek(file.length() / 3);
        file.writeLong(-1);
        file.setLength(truncates ? file.length() / 2 : file.length());
      }
      truncates = !truncates;
    }

    sandbox.start(replica);

    assertHasAllFiles();
    for (Path path : listFiles(replica).keySet()) {
      assertThat(path).hasFileName(Hashing.sha256().hashBytes(Files.readAllBytes(path)).toString());
    }
  }

  @Test
  void usesMemoryWhileItCannotWriteAndThenFillsAnEmptyDisk() throws Exception {
    sandbox.stop(replica);
    LocalFiles.deleteRecursively(getDirectory(replica));
    Files.createFile(getDirectory(replica));

    sandbox.start(replica);

    waitForCopies(replica);
    assertHasRightAnswers(replica);
    assertThat(runQuery(replica, DISK_QUERY)).map(List::getLast).containsOnly("f");
    sandbox.stop(replica);
    Files.delete(getDirectory(replica));

    sandbox.start(replica);

    assertHasAllFiles();
  }

  @Test
  void keepsCopiesOfPartsWhileAllPlannersRestart() throws Exception {
    Map<Path, FileTime> files = new TreeMap<>();
    for (String planner : PLANNERS) {
      files.putAll(listFiles(planner));
    }
    PLANNERS.parallelStream().forEach(sandbox::stop);
    updateShipment();

    PLANNERS.stream()
        .map(name -> Thread.startVirtualThread(() -> sandbox.start(name)))
        .toList()
        .forEach(Uninterruptibles::joinUninterruptibly);

    // No query has missed since, so nothing can have been loaded.
    for (String planner : PLANNERS) {
      waitUntil(
          planner + " has all files",
          TIMEOUT,
          () ->
              runQuery(planner, DISK_QUERY).stream().filter(row -> row.contains("t")).count()
                  == TABLES.size());
      assertThat(listFiles(planner).entrySet()).isNotEmpty().isSubsetOf(files.entrySet());
    }
    for (String planner : PLANNERS) {
      assertHasRightAnswers(planner);
    }
  }

  /** Does not wait, since the replica has accepted a connection. */
  private void assertHasAllFiles() throws Exception {
    assertThat(runQuery(replica, DISK_QUERY))
        .isEqualTo(runQuery(publisher, DISK_QUERY))
        .map(List::getLast)
        .hasSameSizeAs(TABLES)
        .containsOnly("t");
    waitForCopies(replica);
    assertHasRightAnswers(replica);
  }

  private static void assertHasRightAnswers(String planner) throws SQLException {
    for (String table : TABLES) {
      assertThat(runQuery(planner, formatQuery(table)))
          .isEqualTo(runQuery(planner, "push", formatQuery(table)));
    }
  }

  private static void waitForCopies(String planner) throws Exception {
    for (String table : TABLES) {
      waitUntil(
          "copies serve %s on %s".formatted(table, planner),
          TIMEOUT,
          () ->
              runQuery(planner, "EXPLAIN ANALYZE " + formatQuery(table))
                  .toString()
                  .contains("read from copies"));
    }
  }

  /** Reads every column, so that the copy is large enough for the disk. */
  private static String formatQuery(String table) {
    return sandbox.getDataset().schema().getTable(table).columns().stream()
        .map(column -> "max(%s::text), count(%1$s)".formatted(column.name()))
        .collect(Collectors.joining(", ", "SELECT ", " FROM " + table));
  }

  private static void updateShipment() throws Exception {
    TableDefinition table = sandbox.getDataset().schema().getTable("warehouse.shipments");
    Object[] row = TableRows.readSample(sandbox.getDataset(), table, 1).rows().getFirst();
    try (WriteSession writer = sandbox.openWriteSession("warehouse")) {
      writer.commitChanges(
          List.of(
              new Change.Update(
                  RowFilter.createEqual(table, table.primaryKey(), row),
                  Map.of("lane_id", ++lastLaneId))),
          WriteSession.Acknowledgement.DURABLE);
    }
  }

  private static List<List<String>> runQuery(String planner, String query) throws SQLException {
    return runQuery(planner, "learned", query);
  }

  private static List<List<String>> runQuery(String planner, String policy, String query)
      throws SQLException {
    try (Connection connection =
        SharedFixtures.openConnection(sandbox, PLANNERS.indexOf(planner))) {
      readRows(connection, "SELECT set_config('shunter.policy', ?, false)", policy);
      return readRows(connection, query);
    }
  }

  private static Path getDirectory(String planner) {
    return sandbox.getDirectory().resolve(planner).resolve("data/copies");
  }

  /** Returns when each file of rows was written. */
  private static Map<Path, FileTime> listFiles(String planner) throws IOException {
    Map<Path, FileTime> files = new TreeMap<>();
    try (Stream<Path> paths = Files.list(getDirectory(planner))) {
      for (Path path : paths.toList()) {
        if (path.getFileName().toString().matches("\\p{XDigit}+")) {
          files.put(path, Files.getLastModifiedTime(path));
        }
      }
    }
    return files;
  }
}
