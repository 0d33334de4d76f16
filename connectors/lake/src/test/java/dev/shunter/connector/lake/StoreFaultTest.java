package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.testing.KnownBug;
import java.nio.file.Files;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancellation and unreachable stores. */
final class StoreFaultTest extends MockS3Suite {
  @BeforeEach
  void writeTable() throws Exception {
    writeQuery(directory.resolve("t/a.parquet.a b+ü"), "SELECT 1 AS v");
    connector.close();
    connector = server.openConnector(Map.of("tables", SnapshotTest.DECLARED_TABLES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelsWhileTheServerIsSilent(boolean isRead) {
    Scan scan = createScan(connector, "t");
    MockS3Server.Pause pause = server.pauseNextResponse(isRead);
    try (BackendSession session = LakeFixture.openSession(connector, false)) {
      var result =
          CompletableFuture.supplyAsync(
              () -> readRows(connector, session, scan, 1), Thread::startVirtualThread);
      pause.reached().join();
      session.cancel();
      assertThat(result)
          .failsWithin(Duration.ofSeconds(5))
          .withThrowableThat()
          .withMessageContaining("canceling statement");
    }
    pause.released().complete(null);
    assertThat(readRows(connector, scan)).containsExactly("1");
  }

  @Test
  void reportsSilentServerAsUnreachable() {
    MockS3Server.Pause pause = server.pauseNextResponse(false);
    assertThatThrownBy(connector::checkHealth).isInstanceOf(BackendUnavailableException.class);
    pause.released().complete(null);
    connector.checkHealth();
  }

  /** HIST1300. The query, the health check and one idle connection are dropped. */
  @Test
  void replacesSilentlyDroppedConnections() {
    Scan scan = createScan(connector, "t");
    openIdleConnections(3);
    CompletableFuture<Void> droppedRequest = server.dropConnections();
    var result =
        CompletableFuture.supplyAsync(() -> readRows(connector, scan), Thread::startVirtualThread);
    droppedRequest.join();
    assertThatThrownBy(connector::checkHealth).isInstanceOf(BackendUnavailableException.class);
    connector.checkHealth();
    assertThat(result.join()).containsExactly("1");
  }

  /** HIST1601. The two errors follow the listing that restarts the query's request. */
  @Test
  void keepsTheRetriesOfARestartedRequest() {
    Scan scan = createScan(connector, "t");
    openIdleConnections(3);
    var listingCount = new AtomicInteger();
    server.setPageListener(
        _ -> {
          if (listingCount.incrementAndGet() == 1) {
            server.failNextRequests(500, 500);
          }
        });
    CompletableFuture<Void> droppedRequest = server.dropConnections();
    var result =
        CompletableFuture.supplyAsync(() -> readRows(connector, scan), Thread::startVirtualThread);
    droppedRequest.join();
    assertThatThrownBy(connector::checkHealth).isInstanceOf(BackendUnavailableException.class);
    assertThat(result.join()).containsExactly("1");
  }

  private void openIdleConnections(int connectionCount) {
    var requestCount = new AtomicInteger();
    var lastRequest = new CompletableFuture<Void>();
    server.setPageListener(
        _ -> {
          if (requestCount.incrementAndGet() == connectionCount) {
            lastRequest.complete(null);
          }
          lastRequest.join();
        });
    Stream.generate(
            () -> CompletableFuture.runAsync(connector::checkHealth, Thread::startVirtualThread))
        .limit(connectionCount)
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** HIST307: a statement that needs no file proves nothing about the store. */
  @Test
  void reportsOnlyTheResponsesOfTheStore() {
    Scan scan = createScan(connector, "t");
    long responseNanos = connector.findLastResponseNanos().orElseThrow();
    assertThat(readRows(connector, new Filter(scan, LakeFixture.matchKeys(scan, "v", List.of()))))
        .isEmpty();
    assertThat(connector.findLastResponseNanos()).hasValue(responseNanos);
    assertThat(readRows(connector, scan)).containsExactly("1");
    assertThat(connector.findLastResponseNanos().orElseThrow() - responseNanos).isPositive();
  }

  @Test
  void retriesCutResponseAndReportsDeadServer() {
    Scan scan = createScan(connector, "t");
    server.cutNextReads(1);
    assertThat(readRows(connector, scan)).containsExactly("1");
    server.cutNextReads(Integer.MAX_VALUE);
    assertThatThrownBy(() -> readRows(connector, scan))
        .isInstanceOf(BackendUnavailableException.class);
    server.close();
    assertThatThrownBy(() -> readRows(connector, scan))
        .hasMessageStartingWith("backend \"lake\" is unreachable");
  }

  @Test
  void retriesThrottledRequests() {
    Scan scan = createScan(connector, "t");
    server.failNextRequests(429, 503);
    assertThat(readRows(connector, scan)).containsExactly("1");
    server.failNextRequests(429, 429, 429);
    assertThatThrownBy(() -> readRows(connector, scan))
        .isInstanceOf(BackendOverloadedException.class);
    server.failNextRequests(429, 429, 429);
    connector.checkHealth();
  }

  @Test
  void readsManyFilesOnBorrowedConnections() throws Exception {
    for (int index = 0; index < 15; index++) {
      Files.copy(
          directory.resolve("t/a.parquet.a b+ü"), directory.resolve("t/" + index + ".parquet"));
    }
    Scan scan = createScan(connector, "t");
    MockS3Server.Pause pause = server.pauseNextResponse(true);
    SessionOptions options =
        new SessionOptions(
            false,
            1,
            System.nanoTime() + Duration.ofMinutes(1).toNanos(),
            (_, action) -> action.accept(1));
    try (BackendSession session = connector.openSession(options)) {
      List<Integer> rowCounts = new ArrayList<>();
      session.executeFragment(
          connector.prepareFragment(scan),
          new FragmentArguments(
              new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null), List.of(), 1),
          batch -> {
            // The first read ends only after the other 15, which need a second connection.
            rowCounts.add(batch.rowCount());
            if (rowCounts.size() == 15) {
              pause.released().complete(null);
            }
          });
      assertThat(rowCounts).hasSize(16).containsOnly(1);
    }
  }

  @Test
  void reportsMissingDirectoryAsUnreachable() {
    assertThatThrownBy(LakeFixture.openDirectory(directory.resolve("absent"))::discoverTables)
        .hasMessageContaining("is not a directory");
  }

  /** FILE570. */
  @Test
  void answersNoCountFromTheFooterOfADeniedObject() {
    Project count = new Project(createScan(connector, "t"), List.of());
    server.forbidReads();
    assertThatThrownBy(() -> readRows(connector, count)).hasMessageContaining("403");
  }

  /** FILE570. The absence of an error would reveal the maximum. */
  @Test
  void prunesNoTableByTheFootersOfDeniedObjects() {
    Scan scan = createScan(connector, "t");
    server.forbidReads();
    assertThatThrownBy(() -> readRows(connector, selectKey(scan, 2))).hasMessageContaining("403");
  }

  /** FILE570. */
  @Test
  void discardsTheFooterOfAnObjectOnceAReadIsDenied() throws Exception {
    Scan scan = denySecondObject();
    assertThatThrownBy(() -> readRows(connector, selectKey(scan, 2))).hasMessageContaining("403");
    assertThatThrownBy(() -> readRows(connector, selectKey(scan, 1))).hasMessageContaining("403");
  }

  /** FILE570. */
  @Test
  @KnownBug(id = "FILE570", symptom = "Expecting code to raise a throwable")
  void prunesNoDeniedObjectBesideAReadableOne() throws Exception {
    Scan scan = denySecondObject();
    assertThatThrownBy(() -> readRows(connector, selectKey(scan, 1))).hasMessageContaining("403");
  }

  /** Adds an object with the value 2, whose footer is cached before it is denied. */
  private Scan denySecondObject() throws Exception {
    writeQuery(directory.resolve("t/b.parquet"), "SELECT 2 AS v");
    Scan scan = createScan(connector, "t");
    server.forbidReads("t/b.parquet");
    return scan;
  }

  private static Filter selectKey(Scan scan, long key) {
    return new Filter(scan, LakeFixture.matchKeys(scan, "v", List.of(key)));
  }
}
