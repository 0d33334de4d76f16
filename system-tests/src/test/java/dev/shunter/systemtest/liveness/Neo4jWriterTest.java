package dev.shunter.systemtest.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.neo4j.driver.Driver;

/**
 * HIST7, KC3, KC13: reads that never fit between two commits are answered with the plugin. Without
 * it they may get 40001, but must end promptly.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class Neo4jWriterTest {
  private static final int ITEM_COUNT = 60_000;
  private static final int CLIENT_COUNT = 48;
  private static final String SUM = "SELECT sum(id) FROM store.item WHERE id <> ";

  private static Sandbox sandbox;
  private static Driver driver;
  private static ScheduledExecutorService writers;
  private static ScheduledFuture<?> writer;

  @Parameter boolean hasPlugin;

  @BeforeParameterizedClassInvocation
  static void startWriter(boolean hasPlugin) {
    sandbox =
        Sandbox.up(
            SandboxOptions.createBuilder(SharedFixtures.createDirectory("written-graph"))
                .schema(new DatasetSchema(Map.of("store", BackendKind.GRAPH_STORE), List.of()))
                .dataDirectory(SharedFixtures.createDirectory("written-graph-data"))
                .engines(Engines.REAL)
                .disableChangeFeeds(!hasPlugin)
                .plannerCount(1)
                .build());
    driver = ((Neo4jServer) sandbox.getBackendServer("store")).openDriver();
    driver
        .executableQuery("UNWIND range(1, %d) AS id CREATE (:item {id: id})".formatted(ITEM_COUNT))
        .execute();
    for (int id = 1; id <= 10; id++) {
      assertThat(runSum(id)).isEqualTo(formatSum(id));
    }
    writers = Executors.newSingleThreadScheduledExecutor();
    writer =
        writers.scheduleWithFixedDelay(
            () -> driver.executableQuery("CREATE (:other)").execute(), 0, 1, TimeUnit.MILLISECONDS);
  }

  @AfterParameterizedClassInvocation
  static void stopWriter() {
    try (Sandbox _ = sandbox;
        Driver _ = driver;
        ScheduledExecutorService _ = writers) {
      assertThat(writer.cancel(false)).as("the writer was still running").isTrue();
    }
  }

  @Test
  void queriesBesideAFastWriterEndOnColdAndWarmServers() throws Exception {
    assertThat(listUnexpectedOutcomes()).as("the errors of cold servers").isEmpty();
    assertThat(listUnexpectedOutcomes()).isEmpty();
  }

  /** Runs one query per client at once, and returns the outcomes that are not allowed. */
  private List<String> listUnexpectedOutcomes() throws Exception {
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<String>> outcomes =
          IntStream.rangeClosed(1, CLIENT_COUNT)
              .mapToObj(id -> clients.submit(() -> runSum(id)))
              .toList();
      List<String> unexpectedOutcomes = new ArrayList<>();
      for (int id = 1; id <= CLIENT_COUNT; id++) {
        String outcome = outcomes.get(id - 1).get();
        if (!outcome.equals(formatSum(id)) && (hasPlugin || !outcome.equals("40001"))) {
          unexpectedOutcomes.add(outcome);
        }
      }
      return unexpectedOutcomes;
    }
  }

  private static String formatSum(int excludedId) {
    return Long.toString((long) ITEM_COUNT * (ITEM_COUNT + 1) / 2 - excludedId);
  }

  /** Returns the sum, 40001, or the SQLSTATE and message of another error. */
  private static String runSum(int excludedId) {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(connection, "SET statement_timeout = '20s'");
      return Queries.readValue(connection, SUM + excludedId);
    } catch (SQLException exception) {
      String state = exception.getSQLState();
      return state.equals("40001") ? state : state + " " + exception.getMessage();
    }
  }
}
