package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.matchKeys;
import static dev.shunter.connector.lake.LakeFixture.openSession;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunter.connector.lake.LakeConfiguration.TableDeclaration;
import dev.shunter.connector.lake.store.DirectoryStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session sees every earlier change, and one state of all its tables. */
final class SnapshotTest extends MockS3Suite {
  /** Only a declared table can have a file with such a suffix, whose characters need escapes. */
  static final Map<String, TableDeclaration> DECLARED_TABLES =
      Map.of(
          "t", new TableDeclaration("t", List.of(), null, List.of(), List.of(), null, List.of()));

  @BeforeEach
  void writeTables() throws Exception {
    writeQuery(directory.resolve("t/a.parquet.a b+ü"), "SELECT 1 AS v");
    copyFile("u/1.parquet");
    connector.close();
    connector = server.openConnector(Map.of("tables", DECLARED_TABLES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seesEveryEarlierChangeAndPinsFilesPerSession(boolean isS3) throws Exception {
    selectStore(isS3);
    Scan scan = createScan(connector, "t");
    // A session keeps the content of a newer file, and then has no need to detect its overwrite.
    awaitStableVersions();
    try (BackendSession session = openSession(connector, true)) {
      assertThat(readRows(connector, session, scan, 1)).containsExactly("1");
      writeQuery(directory.resolve("t/b.parquet"), "SELECT 2 AS v");
      assertThat(readRows(connector, session, scan, 1)).containsExactly("1");
      assertThat(readRows(connector, scan)).containsExactly("1", "2");

      writeQuery(directory.resolve("t/a.parquet.a b+ü"), "SELECT 3 AS v");
      assertThatThrownBy(() -> readRows(connector, session, scan, 1))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(readRows(connector, scan)).containsExactly("3", "2");
    }
    Files.delete(directory.resolve("t/b.parquet"));
    assertThat(readRows(connector, scan)).containsExactly("3");
  }

  /**
   * A session that reads a file within 20 ms of its rename keeps the content, and otherwise detects
   * the overwrite. It never reads the later rows.
   */
  @RepeatedTest(5)
  void neverReadsALaterVersionOfAFileThatWasJustRenamed() throws Exception {
    selectStore(false);
    Scan scan = createScan(connector, "u");
    Path file = Files.move(directory.resolve("u/1.parquet"), directory.resolve("u/2.parquet"));
    try (BackendSession session = openSession(connector, true)) {
      assertThat(readRows(connector, session, scan, 1)).containsExactly("1");
      awaitStableVersions();
      assertThat(readRows(connector, session, scan, 1)).containsExactly("1");
      writeQuery(file, "SELECT 3 AS v");
      try {
        assertThat(readRows(connector, session, scan, 1)).containsExactly("1");
      } catch (SnapshotChangedException _) {
        // The first read came too late to keep the content.
      }
      assertThat(readRows(connector, scan)).containsExactly("3");
    }
  }

  private void awaitStableVersions() {
    try (DirectoryStore store = new DirectoryStore("lake", directory)) {
      store
          .listObjects("", true)
          .forEach(object -> store.awaitStableVersion(object, ReadScope.createWithoutDeadline()));
    }
  }

  @Test
  void retriesWithBothTablesPinnedTogether() throws Exception {
    Scan parents = createScan(connector, "t");
    Scan children = createScan(connector, "u");
    SnapshotChangedException change;
    try (BackendSession session = openSession(connector, true)) {
      assertThat(readRows(connector, session, parents, 1)).hasSize(1);
      copyFile("t/2.parquet");
      copyFile("u/2.parquet");
      change =
          catchThrowableOfType(
              SnapshotChangedException.class, () -> readRows(connector, session, children, 1));
    }
    try (BackendSession session =
        change.getRetainedSnapshot().openSession(LakeFixture.createOptions(true))) {
      assertThat(readRows(connector, session, parents, 1)).hasSize(2);
      copyFile("t/3.parquet");
      copyFile("u/3.parquet");
      assertThat(readRows(connector, session, children, 1)).hasSize(2);
      session.verifySnapshot();
    }
  }

  @Test
  void needsNoRetryForThePlannedTables() throws Exception {
    List<PlanNode> scans = List.of(createScan(connector, "t"), createScan(connector, "u"));
    long deadlineNanos = LakeFixture.createOptions(true).deadlineNanos();
    try (BackendSession session =
        connector.openSession(
            new SessionOptions(true, 1, deadlineNanos, SpareConnections.NONE, scans))) {
      assertThat(readRows(connector, session, scans.getFirst(), 1)).hasSize(1);
      copyFile("t/2.parquet");
      copyFile("u/2.parquet");
      assertThat(readRows(connector, session, scans.getLast(), 1)).hasSize(1);
    }
  }

  @Test
  void findsAFileThatMovesBehindARunningListing() throws Exception {
    for (String name : List.of("3", "4", "9")) {
      copyFile("u/" + name + ".parquet");
    }
    Scan scan = createScan(connector, "u");
    MockS3Server.Pause pause = server.pauseNextResponse(false);
    CompletableFuture<List<String>> rows = startReading(scan);
    pause.reached().join();
    Files.move(directory.resolve("u/9.parquet"), directory.resolve("u/0.parquet"));
    pause.released().complete(null);
    assertThat(rows.join()).hasSize(4);
  }

  /** A file moves back and forth, and is always in at least one of the tables. */
  @Test
  void seesNoImpossibleStateOfReversedTransfers() throws Exception {
    selectStore(false);
    List<PlanNode> counts =
        Stream.of("t", "u")
            .<PlanNode>map(name -> new Project(createScan(connector, name), List.of()))
            .toList();
    List<Path> paths = List.of(copyFile("t/9.parquet"), directory.resolve("u/9.parquet"));
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              for (int step = 0; step < 300; step++) {
                Files.createLink(paths.get(1 - step % 2), paths.get(step % 2));
                Files.delete(paths.get(step % 2));
                // Some file systems advance their timestamps only with the timer tick.
                Thread.sleep(10L * (step % 2));
              }
              return null;
            });
    Thread.ofPlatform().start(writer);
    Set<Integer> totals = new HashSet<>();
    while (!writer.isDone() || totals.isEmpty()) {
      try (BackendSession session = openSession(connector, true)) {
        totals.add(
            counts.stream().mapToInt(count -> readRows(connector, session, count, 1).size()).sum());
      } catch (SnapshotChangedException _) {
        // The server would retry.
      }
    }
    writer.get();
    assertThat(totals).isSubsetOf(3, 4);
  }

  @Test
  void neverSharesListingThatStartedEarlier() throws Exception {
    Scan scan = createScan(connector, "t");
    readRows(connector, scan);
    MockS3Server.Pause pause = server.pauseNextResponse(false);
    CompletableFuture<List<String>> earlier = startReading(scan);
    pause.reached().join();
    writeQuery(directory.resolve("t/b.parquet"), "SELECT 2 AS v");
    CompletableFuture<List<String>> later = startReading(scan);
    pause.released().completeOnTimeout(null, 200, TimeUnit.MILLISECONDS);
    assertThat(earlier.join()).startsWith("1");
    assertThat(later.join()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsOnlyMatchingPartitionsInEverySpelling(boolean isS3) throws Exception {
    selectStore(isS3);
    for (int index = 0; index < 20; index++) {
      copyFile("w/p=" + index + "x/1.parquet");
    }
    copyFile("w/p=a-b/1.parquet");
    Scan scan = Plans.createScan(createScan(connector, "w").table(), List.of(1));
    copyFile("w/p=a%2Db/1.parquet");
    copyFile("w/2024-01-01--00/%70=a-b/1.parquet");
    server.takeListedPrefixes();
    assertThat(readRows(connector, new Filter(scan, matchKeys(scan, "p", List.of("a-b")))))
        .hasSize(3);
    if (isS3) {
      assertThat(server.takeListedPrefixes())
          .containsOnly(
              "w/", "w/p=a-b/*", "w/p=a%2Db/*", "w/2024-01-01--00/", "w/2024-01-01--00/%70=a-b/*");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void waitsForAFileThatIsBeingWritten(int writtenLength) throws Exception {
    selectStore(false);
    Scan scan = createScan(connector, "u");
    Path file = directory.resolve("u/1.parquet");
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, writtenLength));
    CompletableFuture<List<String>> rows =
        startReading(scan)
            .exceptionally(
                failure ->
                    failure.getCause() instanceof SnapshotChangedException
                        ? readRows(connector, scan)
                        : List.of(failure.toString()));
    Thread.sleep(100);
    Files.write(file, content);
    assertThat(rows.join()).containsExactly("1");
  }

  /** FILE11. */
  @Test
  void listsMatchingPartitionsBelowAnEmptyKeySegment() throws Exception {
    for (int index = 0; index < 20; index++) {
      copyFile("w/p=" + index + "/1.parquet");
    }
    copyFile("w/" + MockS3Server.EMPTY_SEGMENT + "/p=3/2.parquet");
    try (Connector declared =
        server.openConnector(
            Map.of(
                "tables",
                Map.of(
                    "w",
                    new TableDeclaration(
                        "w", List.of(), null, List.of(), List.of(), null, List.of()))))) {
      Scan scan = createScan(declared, "w");
      assertThat(readRows(declared, new Filter(scan, matchKeys(scan, "p", List.of(3L)))))
          .hasSize(2);
    }
  }

  /** FILE22. */
  @Test
  void takesAnEmptyListingOfExistingObjectsForAnOutage() throws Exception {
    Scan scan = createScan(connector, "t");
    server.setEmptyListings(true);
    assertThatThrownBy(() -> readRows(connector, scan))
        .isInstanceOf(BackendUnavailableException.class);
    assertThatThrownBy(connector::discoverTables).isInstanceOf(BackendUnavailableException.class);
    assertThatThrownBy(connector::checkHealth).isInstanceOf(BackendUnavailableException.class);
    server.setEmptyListings(false);
    Files.delete(directory.resolve("t/a.parquet.a b+ü"));
    Files.delete(directory.resolve("u/1.parquet"));
    connector.checkHealth();
    assertThat(connector.discoverTables()).isEmpty();
  }

  /** KA12. The file keeps its inode, size and modification time, as after {@code cp -p}. */
  @Test
  void seesAFileThatIsReplacedInPlaceWithItsModificationTime() throws Exception {
    selectStore(false);
    Path file = directory.resolve("u/1.parquet");
    Path successor = directory.resolve("_successor");
    writeQuery(successor, "SELECT 2 AS v");
    Scan scan = createScan(connector, "u");
    Filter filter = new Filter(scan, matchKeys(scan, "v", List.of(2L)));
    assertThat(readRows(connector, filter)).isEmpty();
    FileTime modificationTime = Files.getLastModifiedTime(file);
    Files.write(file, Files.readAllBytes(successor));
    Files.setLastModifiedTime(file, modificationTime);
    assertThat(readRows(connector, filter)).containsExactly("2");
  }

  /**
   * KA10. Table u has 3 files in one history, and at least 4 at every instant of another, where one
   * is always on the page that is not being listed. Both have the same requests and responses.
   */
  @Test
  @KnownBug(id = "KA10", symptom = "Expected size: 4 but was: 3")
  void findsAFileThatMovesDuringEveryListing() throws Exception {
    copyFile("u/3.parquet");
    copyFile("u/4.parquet");
    assertThat(readRows(connector, createScan(connector, "u"))).as("without the file").hasSize(3);
    Set<String> expectedExchanges = server.takeExchanges();

    AtomicReference<Path> movingFile = new AtomicReference<>(copyFile("u/0.parquet"));
    server.setPageListener(
        isFirstPage ->
            movingFile.set(
                Files.move(
                    movingFile.get(),
                    directory.resolve(isFirstPage ? "u/9.parquet" : "u/0.parquet"))));
    try (Connector secondConnector = server.openConnector()) {
      List<String> rows = readRows(secondConnector, createScan(secondConnector, "u"));
      assertThat(server.takeExchanges()).isEqualTo(expectedExchanges);
      assertThat(rows).hasSize(4);
    }
  }

  /** HIST33. */
  @Test
  void discoversATableWhoseOnlyFileIsReplacedAfterTheListing() throws Exception {
    MockS3Server.Pause listing = server.pauseNextResponse(false);
    var scan =
        CompletableFuture.supplyAsync(() -> createScan(connector, "u"), Thread::startVirtualThread);
    listing.reached().join();
    writeQuery(directory.resolve("u/1.parquet"), "SELECT 2 AS v UNION ALL SELECT 3");
    listing.released().complete(null);
    assertThat(readRows(connector, scan.join())).containsExactlyInAnyOrder("2", "3");
  }

  /**
   * KA13. During each listing of the table, a file appears behind the cursor and then one ahead of
   * it. So every listing shows one file too few, in a state that never existed.
   */
  @Test
  void readsATableWhosePartitionsGrowDuringEveryListingOfIt() throws Exception {
    for (int partition = 1; partition <= 6; partition++) {
      copyFile("w/p=" + partition + "/0.parquet");
    }
    Scan scan = createScan(connector, "w");
    AtomicInteger fileCount = new AtomicInteger();
    AtomicBoolean isSecondPage = new AtomicBoolean();
    server.setPageListener(
        isFirstPage -> {
          if (server.takeListedPrefixes().contains("w/*") && isSecondPage.getAndSet(isFirstPage)) {
            copyFile("w/p=1/" + fileCount.incrementAndGet() + ".parquet");
            copyFile("w/p=6/" + fileCount.get() + ".parquet");
          }
        });
    List<String> rows = readRows(connector, scan);
    assertThat(Collections.frequency(rows, "1|1"))
        .isGreaterThan(1)
        .isEqualTo(Collections.frequency(rows, "1|6"));
    assertThat(rows).containsOnlyOnce("1|2", "1|3", "1|4", "1|5");
  }

  /** KA13. No two listings of the one directory agree. */
  @Test
  @KnownBug(id = "KA13", symptom = "files kept changing")
  void readsATableThatGrowsDuringEveryListing() throws Exception {
    Scan scan = createScan(connector, "u");
    AtomicInteger fileCount = new AtomicInteger(1);
    server.setPageListener(
        isFirstPage -> {
          if (isFirstPage) {
            copyFile("u/" + fileCount.incrementAndGet() + ".parquet");
          }
        });
    assertThat(readRows(connector, scan)).isNotEmpty();
  }

  private void selectStore(boolean isS3) {
    if (!isS3) {
      connector.close();
      connector = LakeFixture.openDirectory(directory, DECLARED_TABLES);
    }
  }

  private Path copyFile(String path) throws IOException {
    Files.createDirectories(directory.resolve(path).getParent());
    return Files.copy(directory.resolve("t/a.parquet.a b+ü"), directory.resolve(path));
  }

  private CompletableFuture<List<String>> startReading(Scan scan) {
    return CompletableFuture.supplyAsync(
        () -> readRows(connector, scan), Thread::startVirtualThread);
  }
}
