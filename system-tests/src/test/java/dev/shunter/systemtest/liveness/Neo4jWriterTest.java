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
import dev.shunter.testing.KnownBug;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.neo4j.driver.Driver;

/** HIST7, KC3, KA20: reads that never fit between two commits must end, and must end promptly. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class Neo4jWriterTest {
  private static final int ITEM_COUNT = 60_000;
  private static final int CLIENT_COUNT = 48;
  private static final String SUM = "SELECT sum(id) FROM store.item WHERE id <> ";

  @AutoClose private static Sandbox sandbox;
  @AutoClose private static Driver driver;
  @AutoClose private static ScheduledExecutorService writers;
  private static ScheduledFuture<?> writer;

  @BeforeAll
  static void startWriter() {
    sandbox =
        Sandbox.up(
            SandboxOptions.createBuilder(SharedFixtures.createDirectory("written-graph"))
                .schema(new DatasetSchema(Map.of("store", BackendKind.GRAPH_STORE), List.of()))
                .dataDirectory(SharedFixtures.createDirectory("written-graph-data"))
                .engines(Engines.REAL)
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

  @AfterAll
  static void stopWriter() {
    assertThat(writer.cancel(false)).as("the writer was still running").isTrue();
  }

  /** The first concurrent queries take twice as long as later ones, and can exceed the timeout. */
  @Test
  @Order(1)
  @KnownBug(id = "KC3", symptom = "^[^\\n]*\\[the errors of cold servers]", isIntermittent = true)
  void firstQueriesBesideAFastWriterAnswerOrGetASerializationFailure() throws Exception {
    List<String> failures = listUnexpectedOutcomes();
    assertThat(failures).allMatch(outcome -> outcome.matches("(?s)(53000|57014) .*"));
    assertThat(failures).as("the errors of cold servers").isEmpty();
  }

  @Test
  @Order(2)
  void queriesBesideAFastWriterAnswerOrGetASerializationFailure() throws Exception {
    assertThat(listUnexpectedOutcomes()).isEmpty();
  }

  /** Also KA21, and what is left of KC3 and KC6. A pause of the writer lets the read succeed. */
  @Test
  @KnownBug(id = "KC13", symptom = "40001", isIntermittent = true)
  void queryBesideAWriterOfAnotherLabelIsAnswered() {
    assertThat(runSum(1)).isEqualTo(formatSum(1));
  }

  /** Runs one query per client at once, and returns the outcomes other than its sum and 40001. */
  private static List<String> listUnexpectedOutcomes() throws Exception {
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<String>> outcomes =
          IntStream.rangeClosed(1, CLIENT_COUNT)
              .mapToObj(id -> clients.submit(() -> runSum(id)))
              .toList();
      List<String> unexpectedOutcomes = new ArrayList<>();
      for (int id = 1; id <= CLIENT_COUNT; id++) {
        String outcome = outcomes.get(id - 1).get();
        if (!outcome.equals(formatSum(id)) && !outcome.equals("40001")) {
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
