package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.compareColumn;
import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.connector.lake.parquet.FooterCache;
import dev.shunter.connector.lake.store.DirectoryStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plain tables in a directory, while a program writes one of their files. */
final class ConcurrentWriterTest {
  @TempDir Path directory;
  private Connector connector;
  private Path definingFile;
  private Scan scan;

  /** Only {@code definingFile} stores {@code extra}, and {@code v} as a double. */
  @BeforeEach
  void createTable() throws Exception {
    writeQuery(
        directory.resolve("t"), "SELECT 1 AS v, range AS p FROM range(20)", "PARTITION_BY p");
    definingFile = directory.resolve("t/p=20/data_0.parquet");
    writeQuery(definingFile, "SELECT 0.5::DOUBLE AS v, 1 AS extra");
    connector = LakeFixture.openDirectory(directory);
    scan = createScan(connector, "t");
  }

  @AfterEach
  void closeConnector() {
    connector.close();
  }

  /** FILE29. */
  @Test
  void keepsTheColumnsOfAFileWhileItsFooterIsUnreadable() throws Exception {
    Files.writeString(definingFile, "PAR1 and the first row group");
    assertThat(createScan(connector, "t").columns()).isEqualTo(scan.columns());
    assertThat(createScan(connector, "t").columns()).isEqualTo(scan.columns());
    writeQuery(definingFile, "SELECT 2 AS v");
    assertThatThrownBy(this::readOldPartition).hasMessageContaining("schema has changed");
    assertThat(createScan(connector, "t").columns()).hasSize(2);
  }

  /** FILE31. */
  @Test
  void keepsTheColumnsOfARemovedFileWhileItsSuccessorIsUnreadable() throws Exception {
    Path successor = definingFile.resolveSibling("data_1.parquet");
    Files.writeString(successor, "PAR1 and the first row group");
    Files.delete(definingFile);
    assertThat(createScan(connector, "t").columns()).isEqualTo(scan.columns());
    writeQuery(successor, "SELECT 2 AS v");
    assertThat(createScan(connector, "t").columns()).hasSize(2);
  }

  /** FILE32. */
  @Test
  void forgetsTheColumnsOfARemovedFileBesideAnOldUnreadableOne() throws Exception {
    Path damagedFile = directory.resolve("t/p=9/data_9.parquet");
    Files.writeString(damagedFile, "PAR1 and the first row group");
    Files.setLastModifiedTime(damagedFile, FileTime.from(Instant.now().minusSeconds(60)));
    assertThat(createScan(connector, "t").columns()).isEqualTo(scan.columns());
    Files.delete(definingFile);
    assertThatThrownBy(this::readOldPartition).hasMessageContaining("schema has changed");
    assertThat(createScan(connector, "t").columns()).hasSize(2);
  }

  /** FILE30. The second query finds the columns in another file. */
  @Test
  void waitsForNoWriterOfAnotherPartition() throws Exception {
    Path copy = Files.copy(definingFile, definingFile.resolveSibling("_b.parquet"));
    Path growingFile = directory.resolve("t/p=5/data_0.parquet");
    AtomicBoolean isStopped = new AtomicBoolean();
    Future<?> writer = startAppending(definingFile, isStopped::get);
    try {
      assertThat(readOldPartition()).containsExactly("1|NULL|3");
      isStopped.set(true);
      writer.get();
      Files.move(copy, copy.resolveSibling("data_1.parquet"));
      Files.delete(definingFile);
      isStopped.set(false);
      writer = startAppending(growingFile, isStopped::get);
      assertThat(readOldPartition()).containsExactly("1|NULL|3");
    } finally {
      isStopped.set(true);
      writer.get();
    }
  }

  /** FILE24. The writer ends before the timeout of the search for a consistent listing. */
  @Test
  void waitsForAFileThatGrowsEveryFewMilliseconds() throws Exception {
    Path file = directory.resolve("t/p=3/data_0.parquet");
    byte[] content = Files.readAllBytes(file);
    Instant endTime = Instant.now().plusSeconds(1);
    Future<?> writer = startAppending(file, () -> Instant.now().isAfter(endTime));
    try {
      assertThatThrownBy(this::readOldPartition).isInstanceOf(SqlException.class);
      assertThat(Instant.now()).isAfter(endTime);
    } finally {
      writer.get();
    }
    Files.write(file, content);
    assertThat(readOldPartition()).containsExactly("1|NULL|3");
  }

  /** KA12. A write within the resolution of the change time would keep the version. */
  @Test
  void returnsNoFooterWithinTheResolutionOfTheChangeTime() throws Exception {
    try (DirectoryStore store = new DirectoryStore("lake", directory)) {
      Files.write(definingFile, Files.readAllBytes(definingFile));
      new FooterCache("lake", store)
          .getFile(
              store.listObjects("t/p=20/data_0.parquet", false).getFirst(),
              ReadScope.createWithoutDeadline());
      Instant changeTime = ((FileTime) Files.getAttribute(definingFile, "unix:ctime")).toInstant();
      assertThat(Instant.now()).isAfter(changeTime.plus(Duration.ofMillis(10)));
    }
  }

  /** KA12. No version of the file lives for the resolution of the change time. */
  @Test
  void readsAFileThatIsReplacedEveryFewMilliseconds() throws Exception {
    Path file = directory.resolve("u/a.parquet");
    writeQuery(file, "SELECT 1 AS v");
    byte[] content = Files.readAllBytes(file);
    Scan replacedScan = createScan(connector, "u");
    AtomicBoolean isStopped = new AtomicBoolean();
    FutureTask<Boolean> writer =
        new FutureTask<>(
            () -> {
              while (!isStopped.get()) {
                Files.move(
                    Files.write(directory.resolve("_next"), content),
                    file,
                    StandardCopyOption.ATOMIC_MOVE);
                Thread.sleep(10);
              }
              return true;
            });
    Thread.ofPlatform().start(writer);
    // As in the server, an attempt that meets a replacement is repeated.
    List<String> rows = new ArrayList<>();
    Instant deadline = Instant.now().plusSeconds(30);
    try {
      while (rows.size() < 50 && Instant.now().isBefore(deadline)) {
        try {
          rows.addAll(readRows(connector, replacedScan));
        } catch (SnapshotChangedException _) {
          Thread.sleep(1);
        }
      }
    } finally {
      isStopped.set(true);
      writer.get();
    }
    assertThat(rows).hasSize(50).containsOnly("1");
  }

  private List<String> readOldPartition() {
    return readRows(
        connector, new Filter(scan, compareColumn(scan, "p", ComparisonOperator.EQUAL, 3L)));
  }

  /** Overwrites {@code file} with content that has no footer, and appends to it every 2 ms. */
  private static Future<?> startAppending(Path file, BooleanSupplier stopCondition)
      throws Exception {
    Files.writeString(file, "PAR1 and the first row group");
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              while (!stopCondition.getAsBoolean()) {
                Files.writeString(file, "row group", StandardOpenOption.APPEND);
                Thread.sleep(2);
              }
              return true;
            });
    Thread.ofPlatform().start(task);
    return task;
  }

  /**
   * FILE41, FILE562 and LIM10. Both versions have one layout, so while a writer in place pauses,
   * the file's content is valid Parquet with rows of both. The pause outlasts the query.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void readsNoMixtureWhileAWriterInPlacePauses(
      boolean isLinked, boolean changesMode, @TempDir Path root, @TempDir Path volume)
      throws Exception {
    Path file = (isLinked ? volume : root).resolve("t.parquet");
    byte[] next = writeTwoVersions(file);
    if (isLinked) {
      Files.createSymbolicLink(root.resolve("t.parquet"), file);
    }
    try (Connector lake = LakeFixture.openDirectory(root)) {
      Scan overwrittenScan = createScan(lake, "t");
      try (var writer = Files.newOutputStream(file, StandardOpenOption.WRITE);
          BackendSession session =
              lake.openSession(
                  new SessionOptions(
                      false, 1, System.nanoTime() + Duration.ofSeconds(4).toNanos()))) {
        writer.write(next, 0, next.length / 2);
        if (changesMode) {
          Thread.sleep(Duration.ofMillis(50));
          Files.setPosixFilePermissions(file, Files.getPosixFilePermissions(file));
        }
        assertThatThrownBy(() -> readRows(lake, session, overwrittenScan, 1))
            .hasMessageContaining("statement timeout");
        writer.write(next, next.length / 2, next.length - next.length / 2);
      }
      assertThat(readRows(lake, overwrittenScan)).startsWith("1").endsWith("19999");
    }
  }

  /**
   * LIM10. A writer on another machine, or one that reopens the file, holds no visible descriptor.
   */
  @Test
  void readsAnOverwrittenFileOnlyAfterTwoIdleSeconds(@TempDir Path root) throws Exception {
    Path file = root.resolve("t.parquet");
    byte[] next = writeTwoVersions(file);
    Thread.sleep(Duration.ofMillis(2100));
    try (Connector lake = LakeFixture.openDirectory(root)) {
      Scan overwrittenScan = createScan(lake, "t");
      Files.write(file, next, StandardOpenOption.WRITE);
      assertThat(readRows(lake, overwrittenScan)).startsWith("1");
      assertThat(Instant.now()).isAfter(Files.getLastModifiedTime(file).toInstant().plusSeconds(2));
    }
  }

  /** LIM10. The file keeps the first version's footer, as after a writer was killed. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "range + %d * 100000",
        "range * 1.5::DOUBLE + %d * 100000",
        "-range::DOUBLE - %d * 100000",
        "chr(97 + %d) || range"
      })
  void refusesAnUnfinishedOverwriteThatContradictsItsFooter(String value, @TempDir Path root)
      throws Exception {
    Path file = root.resolve("t.parquet");
    byte[] next = writeTwoVersions(file, value);
    Thread.sleep(Duration.ofMillis(2100));
    Files.write(file, Arrays.copyOf(next, next.length / 2), StandardOpenOption.WRITE);
    try (Connector lake = LakeFixture.openDirectory(root)) {
      Scan overwrittenScan = createScan(lake, "t");
      assertThatThrownBy(() -> readRows(lake, overwrittenScan))
          .hasMessageContainingAll("t.parquet", "statistics", "overwrit")
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.DATA_CORRUPTED));
      Files.write(file, next, StandardOpenOption.WRITE);
      assertThat(readRows(lake, overwrittenScan)).hasSize(10_000);
    }
  }

  /** LIM10. A finished writer leaves the bytes that the interrupted one does. */
  @Test
  @KnownBug(id = "LIM10", symptom = "the rows of the interrupted overwrite")
  void readsNoMixtureThatAgreesWithItsFooter(@TempDir Path root) throws Exception {
    String value = "CASE range WHEN 0 THEN 0 WHEN 1 THEN 99999 ELSE range + %s END";
    Path file = root.resolve("t.parquet");
    Path finishedFile = root.resolve("finished.parquet");
    byte[] next = writeTwoVersions(file, value);
    writeColumn(finishedFile, value.formatted("(range < 5000)::INTEGER"));
    byte[] finished = Files.readAllBytes(finishedFile);
    Thread.sleep(Duration.ofMillis(2100));
    Files.write(
        file, Arrays.copyOf(next, Arrays.mismatch(next, finished)), StandardOpenOption.WRITE);
    assertThat(file).hasSameBinaryContentAs(finishedFile);
    try (Connector lake = LakeFixture.openDirectory(root)) {
      List<String> mixedRows = readRows(lake, createScan(lake, "finished"));
      assertThat(readRows(lake, createScan(lake, "t")).equals(mixedRows))
          .as("the rows of the interrupted overwrite")
          .isFalse();
    }
  }

  /** FILE812. */
  @Test
  void readsACompleteFileThatIsRenamedBeforeItsWriterClosesIt(@TempDir Path root) throws Exception {
    Path file = root.resolve("t.parquet");
    Path stagedFile = root.resolve("_staged.parquet");
    byte[] next = writeTwoVersions(file);
    try (Connector lake = LakeFixture.openDirectory(root);
        var writer = Files.newOutputStream(stagedFile)) {
      Scan replacedScan = createScan(lake, "t");
      Thread.sleep(Duration.ofMillis(50));
      writer.write(next);
      Files.move(stagedFile, file, StandardCopyOption.ATOMIC_MOVE);
      assertThat(readRows(lake, replacedScan)).startsWith("1").endsWith("19999");
    }
  }

  /** Writes even numbers to {@code file}, and returns the content of a file of odd ones. */
  private static byte[] writeTwoVersions(Path file) throws Exception {
    return writeTwoVersions(file, "range * 2 + %d");
  }

  /** {@code valueFormat} is an expression of {@code range}, and of the version, which is 0 or 1. */
  private static byte[] writeTwoVersions(Path file, String valueFormat) throws Exception {
    Path nextFile = file.resolveSibling("_next.parquet");
    writeColumn(file, valueFormat.formatted(0));
    writeColumn(nextFile, valueFormat.formatted(1));
    // A write within the resolution of the birth time would count as a part of the file's creation.
    Thread.sleep(Duration.ofMillis(50));
    return Files.readAllBytes(nextFile);
  }

  private static void writeColumn(Path file, String value) throws Exception {
    writeQuery(file, "SELECT " + value + " AS v FROM range(10000)", "COMPRESSION uncompressed");
  }
}
