package dev.shunter.server.query;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the console's resources say about the time of a query. */
class QueryReportTest {
  private StallingBackend backend;
  private TestNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    backend = new StallingBackend(directory, 16);
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION
                + "  store: {type: stalling, max_connections: 2}\nexploration: {query_share: 0}\n",
            new MemoryBackend(),
            backend);
    waitUntil(() -> runQuery("EXPLAIN SELECT id FROM store.a"));
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  /** WEB300 and WEB301. */
  @Test
  void accountsForARunThatTimedOut() throws Exception {
    backend.shouldStall =
        fragment -> StallingBackend.containsNode(fragment, PlanNode.Aggregate.class);
    runQuery("SELECT max(parent) FROM store.a WHERE id < 6");
    String queryId =
        runQuery("SELECT query_id FROM shunter.queries WHERE reason = 'fallback'").getFirst();

    JsonNode detail = readResource("queries/" + queryId);
    JsonNode discarded = detail.at("/discardedPlan");
    assertThat(discarded.at("/placement").asText()).isEqualTo("store(a aggregate)");
    assertThat(detail.at("/plan/alternatives").findValuesAsText("placement"))
        .contains("store(a aggregate)");
    double statementMs =
        discarded.findParents("nativeText").stream()
            .mapToDouble(operator -> operator.path("actualMs").asDouble())
            .max()
            .orElseThrow();
    assertThat(statementMs).isPositive();
    assertThat(detail.at("/times/discardedMs").asDouble()).isGreaterThanOrEqualTo(statementMs);
    assertThat(
            sumTimes(
                detail,
                "/query/planningMs",
                "/times/discardedMs",
                "/times/queueMs",
                "/times/executionMs",
                "/query/durabilityMs"))
        .isLessThanOrEqualTo(detail.at("/summary/elapsedMs").asDouble());
  }

  /** STR990. The check of P3 takes the time outside the three phases for a wait in a queue. */
  @Test
  void attributesAllTimeButWaitsForConnectionsToAPhase() throws Exception {
    runQuery("SELECT id FROM store.a WHERE id = 5");
    String queryId =
        runQuery("SELECT query_id FROM shunter.queries WHERE text LIKE '%id = 5'").getFirst();

    JsonNode detail = readResource("queries/" + queryId);

    assertThat(
            sumTimes(
                detail,
                "/query/planningMs",
                "/times/queueMs",
                "/query/executionMs",
                "/query/durabilityMs"))
        .isCloseTo(sumTimes(detail, "/query/elapsedMs"), within(1e-6));
  }

  /** WEB302. A volatile query gets no fallback. */
  @Test
  void distinguishesQueuedFromExecutingStatements() throws Exception {
    backend.shouldStall = _ -> true;
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String column : List.of("id", "parent", "id, parent")) {
        Future<?> _ =
            clients.submit(() -> runQuery("SELECT random(), " + column + " FROM store.a"));
      }
      try {
        waitUntil(
            () -> {
              JsonNode running = readResource("queries").get("running");
              assertThat(running.findValues("awaitedBackends"))
                  .map(JsonNode::size)
                  .containsExactly(1, 1, 1);
              assertThat(running.findValues("queuedBackends"))
                  .map(JsonNode::size)
                  .containsOnly(0, 1);
            });
      } finally {
        backend.resumeStatementsUnless(_ -> false);
      }
    }
  }

  /** WEB22. */
  @Test
  void namesNoBackendWhileTheQueryProcessesItsRows() throws Exception {
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> _ = clients.submit(() -> runQuery("SELECT pg_sleep(300), id FROM store.a"));
      try {
        waitUntil(
            () ->
                assertThat(
                        runQuery(
                            "SELECT awaited_backends FROM shunter.running_queries"
                                + " WHERE received_rows > 0 AND pid <> pg_backend_pid()"))
                    .containsExactly("{}"));
      } finally {
        runQuery(
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()");
      }
    }
  }

  /** WEB600 and WEB601. The first two queries occupy both connections. */
  @Test
  void namesTheBackendOfAQueueAndOfAStatement() throws Exception {
    backend.shouldStall = _ -> true;
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String column : List.of("id", "parent", "id, parent")) {
        Future<?> _ =
            clients.submit(() -> runQuery("SELECT random(), " + column + " FROM store.a"));
      }
      try {
        waitUntil(
            () ->
                assertThat(readResource("queries").get("running").findValues("queuedBackends"))
                    .map(JsonNode::size)
                    .hasSize(3)
                    .containsOnly(0, 1));
      } finally {
        backend.resumeStatementsUnless(_ -> false);
      }
    }

    assertThat(
            runQuery(
                """
        SELECT times->'backend_queue:store' IS NOT NULL AND times->'statement:store' IS NOT NULL,
          abs(elapsed_ms - (SELECT sum(value::float8) FROM json_each_text(times))) < 0.01
        FROM shunter.queries WHERE text LIKE 'SELECT random%'"""))
        .containsExactly("t|t", "t|t", "t|t");
  }

  @Test
  void explainAnalyzeDividesTheElapsedTime() throws Exception {
    assertThat(runQuery("EXPLAIN ANALYZE SELECT id FROM store.a"))
        .anyMatch(
            line ->
                line.matches(
                    "Elapsed: [0-9.]+ ms = .*planning .* statement:store .* commit [0-9.]+"));
    assertThat(runQuery("EXPLAIN (ANALYZE, FORMAT JSON) SELECT id FROM store.a").getFirst())
        .contains("statement:store");
    assertThat(runQuery("EXPLAIN SELECT id FROM store.a"))
        .noneMatch(line -> line.startsWith("Elapsed"));
  }

  /** WEB605 and WEB606. */
  @Test
  void findsAPreparedQueryThatHasOnlyTimedOut() throws Exception {
    backend.shouldStall = _ -> true;
    try (Connection connection = node.connect("admin")) {
      assertThat(
              catchState(
                  connection,
                  "PREPARE report AS SELECT parent FROM store.b",
                  "SET statement_timeout = '2s'",
                  "EXECUTE report"))
          .isEqualTo("57014");
    } finally {
      backend.resumeStatementsUnless(_ -> false);
    }

    JsonNode lists = readResource("queries?user=admin%20&text=error%2057014");
    assertThat(lists.at("/archived/0/text").asText()).contains("EXECUTE report", "FROM store.b");
    String templateId = lists.requiredAt("/latest/0/templateId").asText();
    waitUntil(
        () -> assertThat(readResource("templates/" + templateId).get("histories")).hasSize(1));
  }

  private static double sumTimes(JsonNode detail, String... pointers) {
    return Stream.of(pointers).mapToDouble(pointer -> detail.requiredAt(pointer).asDouble()).sum();
  }

  private List<String> runQuery(String text) throws SQLException {
    try (Connection connection = node.connect("admin")) {
      return runSql(connection, text);
    }
  }

  private JsonNode readResource(String path) throws IOException {
    return new ObjectMapper().readTree(node.openConsoleResource(path).getInputStream());
  }
}
