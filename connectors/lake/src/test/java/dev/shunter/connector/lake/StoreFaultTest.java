package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Scan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancellation and unreachable stores. */
final class StoreFaultTest {
  @TempDir Path directory;
  private MockS3Server server;
  private Connector s3Connector;

  @BeforeEach
  void startServer() throws Exception {
    writeQuery(directory.resolve("t/a b+ü.parquet"), "SELECT 1 AS v");
    server = new MockS3Server(directory);
    s3Connector = server.openConnector();
  }

  @AfterEach
  void stopServer() {
    s3Connector.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelsWhileTheServerIsSilent(boolean isRead) {
    Scan scan = createScan(s3Connector, "t");
    MockS3Server.Pause pause = server.pauseNextResponse(isRead);
    try (BackendSession session = LakeFixture.openSession(s3Connector, false)) {
      var result =
          CompletableFuture.supplyAsync(
              () -> readRows(s3Connector, session, scan, 1), Thread::startVirtualThread);
      pause.reached().join();
      session.cancel();
      assertThat(result)
          .failsWithin(Duration.ofSeconds(5))
          .withThrowableThat()
          .withMessageContaining("canceling statement");
    }
    pause.released().complete(null);
    assertThat(readRows(s3Connector, scan)).containsExactly("1");
  }

  @Test
  void reportsSilentServerAsUnreachable() {
    MockS3Server.Pause pause = server.pauseNextResponse(false);
    assertThatThrownBy(s3Connector::checkHealth).isInstanceOf(BackendUnavailableException.class);
    pause.released().complete(null);
    s3Connector.checkHealth();
  }

  @Test
  void retriesCutResponseAndReportsDeadServer() {
    Scan scan = createScan(s3Connector, "t");
    server.cutNextReads(1);
    assertThat(readRows(s3Connector, scan)).containsExactly("1");
    server.cutNextReads(Integer.MAX_VALUE);
    assertThatThrownBy(() -> readRows(s3Connector, scan))
        .isInstanceOf(BackendUnavailableException.class);
    server.close();
    assertThatThrownBy(() -> readRows(s3Connector, scan))
        .hasMessageStartingWith("backend \"lake\" is unreachable");
  }

  @Test
  void retriesThrottledRequests() {
    Scan scan = createScan(s3Connector, "t");
    server.failNextRequests(429, 503);
    assertThat(readRows(s3Connector, scan)).containsExactly("1");
    server.failNextRequests(429, 429, 429);
    assertThatThrownBy(() -> readRows(s3Connector, scan))
        .isInstanceOf(BackendOverloadedException.class);
    server.failNextRequests(429, 429, 429);
    s3Connector.checkHealth();
  }

  @Test
  void readsManyFilesOnBorrowedConnections() throws Exception {
    for (int index = 0; index < 15; index++) {
      Files.copy(
          directory.resolve("t/a b+ü.parquet"), directory.resolve("t/" + index + ".parquet"));
    }
    Scan scan = createScan(s3Connector, "t");
    MockS3Server.Pause pause = server.pauseNextResponse(true);
    SessionOptions options =
        new SessionOptions(
            false,
            1,
            System.nanoTime() + Duration.ofMinutes(1).toNanos(),
            (_, action) -> action.accept(1));
    try (BackendSession session = s3Connector.openSession(options)) {
      List<Integer> rowCounts = new ArrayList<>();
      session.executeFragment(
          s3Connector.prepareFragment(scan),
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
}
