package dev.shunter.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.sandbox.ReferenceDatabase;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A driver whose connections are held by workers, against a real PostgreSQL server. */
final class LoadWorkerTest {
  private static final String PASSWORD = "secret";
  private static final Query CONSTANT = Query.createAdHoc("constant", "SELECT 1");

  private static ReferenceDatabase database;
  private static ServerSocket listener;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    database = ReferenceDatabase.startEmpty(directory);
    listener = openListener();
    Thread.ofPlatform()
        .daemon()
        .start(
            new FutureTask<>(
                () -> {
                  LoadWorker.serveDrivers(listener, PASSWORD);
                  return true;
                }));
  }

  @AfterAll
  static void stopServers() throws IOException {
    listener.close();
    database.close();
  }

  @Test
  void returnsTheAnswersOfTypedParameters() {
    List<Object> parameters =
        List.of(
            7L,
            7,
            "a\nb \"山\"",
            new BigDecimal("1.50"),
            LocalDate.of(2026, 1, 2),
            LocalDateTime.of(2026, 1, 2, 3, 4));
    Query query =
        new Query("typed", QueryClass.AD_HOC, "SELECT ?, ?, ?, ?, ?, ?, NULL", parameters);
    try (LoadDriver driver = createDriver(listener, PASSWORD, 1)) {
      List<QueryRecord> records = runLoad(driver, query);
      assertThat(AnswerCheck.checkAnswers(records, database::openConnection))
          .isEqualTo(new AnswerCheck(records.size(), List.of()));
      assertThat(records).isNotEmpty().allMatch(record -> record.getLatencyMillis() > 0);
    }
  }

  @Test
  void keepsOnlyTheSampledAnswersButEveryError() {
    try (LoadDriver driver = createDriver(listener, PASSWORD, 0.5)) {
      List<QueryRecord> records = runLoad(driver, CONSTANT);
      assertThat(records).allMatch(record -> record.error() == null);
      assertThat(records)
          .filteredOn(record -> record.answer() != null)
          .hasSizeBetween(records.size() / 4, 3 * records.size() / 4);
      assertThat(runLoad(driver, Query.createAdHoc("failing", "SELECT 1 / 0")))
          .isNotEmpty()
          .allMatch(record -> record.error().sqlState().equals("22012"));
    }
  }

  @Test
  void refusesADriverWithAnotherPassword() {
    assertThatThrownBy(() -> createDriver(listener, "other", 1))
        .hasMessageContaining("--secrets differ");
  }

  @Test
  void failsTheQueriesOfALostWorker() throws Exception {
    try (ServerSocket failingListener = openListener();
        var executor = Executors.newCachedThreadPool()) {
      Future<?> failingWorker =
          executor.submit(
              () -> {
                try (var channel = new WorkerChannel(failingListener.accept())) {
                  channel.receiveMessage(WorkerChannel.Setup.class);
                  channel.sendMessage(new WorkerChannel.Readiness(null));
                  return channel.receiveMessage(WorkerChannel.Request.class);
                }
              });
      try (var driver =
          new LoadDriver(
              List.of(new Endpoint(database.getJdbcUrl())),
              1,
              Duration.ofSeconds(3),
              1,
              1,
              List.of(createAddress(failingListener, PASSWORD)))) {
        List<QueryRecord> records = runLoad(driver, CONSTANT);
        failingWorker.get();
        assertThat(records)
            .extracting(record -> record.error().sqlState())
            .containsOnlyOnce("08006")
            .containsOnly("08006", "HYT00");
      }
    }
  }

  private static ServerSocket openListener() throws IOException {
    return new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  }

  private static WorkerAddress createAddress(ServerSocket worker, String password) {
    return new WorkerAddress("127.0.0.1", worker.getLocalPort(), password);
  }

  /** Connects to the worker twice, as to two. */
  private static LoadDriver createDriver(ServerSocket worker, String password, double checkShare) {
    WorkerAddress address = createAddress(worker, password);
    return new LoadDriver(
        List.of(new Endpoint(database.getJdbcUrl())),
        5,
        LoadDriver.DEFAULT_TIMEOUT,
        1,
        checkShare,
        List.of(address, address));
  }

  private static List<QueryRecord> runLoad(LoadDriver driver, Query query) {
    return driver.runLoad(() -> query, 400, Duration.ofMillis(250));
  }
}
