package dev.shunter.server.activity;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static dev.shunter.testing.ReservedPorts.reservePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.core.type.Type;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs statements on one planner, and observes them from another. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterQueriesTest {
  private Path directory;
  private String members;
  private TestNode observer;
  private TestNode worker;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    members =
        "cluster: {members: [{name: observer, host: 127.0.0.1, port: %d}, {name: worker, host: 127.0.0.1, port: %d}]}\n"
            .formatted(reservePort(), reservePort());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<TestNode> start = threads.submit(() -> startNode("observer"));
      worker = startNode("worker");
      observer = start.get();
    }
  }

  @AfterAll
  void stopCluster() {
    worker.close();
    observer.close();
  }

  @Test
  void listsTheRecentQueriesOfPeersForTheirUserOnly() throws Exception {
    runQuery(worker, "ana", "SELECT id AS recent FROM sales.orders WHERE amount > 4.25");
    runQuery(observer, "admin", "SELECT id AS recent FROM sales.salaries");
    String text = "SELECT node, user_name FROM shunter.queries WHERE text LIKE '%AS recent%'";
    assertThat(runQuery(observer, "admin", text)).containsExactly("worker|ana", "observer|admin");
    assertThat(runQuery(worker, "ana", text)).containsExactly("worker|ana");
    assertThat(runQuery(observer, "admin", text.replace("queries", "local_queries")))
        .containsExactly("observer|admin");

    String queryId =
        fetchJson("queries?user=ana&text=as+RECENT").at("/latest/0/queryId").textValue();
    assertThat(fetchJson("queries/" + queryId).at("/parameters/0").asText())
        .isEqualTo("$1 = '4.25'");
    assertThat(sendRequest(worker, "GET", "/metrics", "Accept").body())
        .contains("shunter_backend_statement_duration_seconds_count{backend=\"sales\"}");
  }

  /** STR6. The response has several chunks, which end inside characters. */
  @Test
  void streamsALargeResponseOfAPeer() throws Exception {
    String text = "SELECT id AS streamed FROM sales.orders /* " + "€".repeat(1900) + " */";
    try (Connection connection = worker.connect("admin")) {
      for (int count = 0; count < 300; count++) {
        runSql(connection, text);
      }
    }
    assertThat(
            runQuery(
                observer,
                "admin",
                "SELECT count(*) FROM shunter.queries WHERE NOT is_exploration AND text = '%s'"
                    .formatted(text)))
        .containsExactly("300");
  }

  @Test
  void cancelsOnlyTheNamedStatementOfAPeer() throws Exception {
    try (Connection connection = worker.connect("ana")) {
      worker.backend.statementStart = new CompletableFuture<>();
      CompletableFuture<String> state =
          CompletableFuture.supplyAsync(
              () -> catchState(connection, "SELECT pg_sleep(10 * count(*)) FROM sales.orders"));
      waitUntil(
          () ->
              assertThat(
                      runQuery(
                          observer,
                          "admin",
                          "SELECT awaited_backends FROM shunter.running_queries WHERE user_name = 'ana'"))
                  .containsExactly("{sales}"));
      worker.backend.statementStart.complete(true);
      waitUntil(
          () ->
              assertThat(
                      runQuery(
                          observer,
                          "admin",
                          "SELECT node, phase, completed_statement_count, received_rows FROM shunter.running_queries WHERE user_name = 'ana'"))
                  .containsExactly("worker|executing|1|10"));
      JsonNode running = fetchJson("queries?user=ana").at("/running/0");
      String prefix = "/api/cancel?pid=" + running.get("pid") + "&startedAt=";
      String path = prefix + running.get("startedAt").asText();

      assertThat(sendRequest(observer, "GET", path, "Shunter-Console").statusCode()).isEqualTo(405);
      assertThat(sendRequest(observer, "POST", path, "Accept").statusCode()).isEqualTo(403);
      assertThat(
              sendRequest(observer, "POST", prefix + Instant.EPOCH, "Shunter-Console").statusCode())
          .isEqualTo(404);
      assertThat(state).isNotDone();
      assertThat(sendRequest(observer, "POST", path, "Shunter-Console").statusCode())
          .isEqualTo(200);
      assertThat(state.get(30, TimeUnit.SECONDS)).isEqualTo("57014");
    }
  }

  @Test
  void keepsSlowAndFailedStatementsAcrossARestart() throws Exception {
    try (Connection connection = worker.connect("admin")) {
      runSql(connection, "SELECT pg_sleep(1), count(*) AS archived FROM sales.orders");
      catchState(connection, "SELECT id / 0 AS archived FROM sales.orders");
      catchState(connection, "SELECT archived");
    }
    String text =
        "SELECT query_id, error_message FROM shunter.query_history WHERE text LIKE '%archived%' AND node = 'worker'";
    List<String> rows = runQuery(observer, "admin", text);
    assertThat(rows)
        .extracting(row -> row.split("\\|", 2)[1])
        .containsExactly("null", "division by zero", "column \"archived\" does not exist");

    worker.close();
    worker = startNode("worker");
    runQuery(worker, "admin", "TABLE sales.orders");

    assertThat(runQuery(observer, "admin", text)).isEqualTo(rows);
    assertThat(runQuery(observer, "ana", text)).isEmpty();
    JsonNode detail = fetchJson("queries/" + rows.getFirst().split("\\|", 2)[0]);
    assertThat(detail.at("/summary/text").asText()).contains("pg_sleep(1)");
    assertThat(detail.at("/plan/placement").asText()).isEqualTo("sales(orders)");
  }

  @Test
  void countsRetriesPerBackend() throws Exception {
    worker.backend.idType = Type.BIGINT;
    runQuery(worker, "admin", "SELECT note FROM sales.orders");
    assertThat(sendRequest(worker, "GET", "/metrics", "Accept").body())
        .contains("shunter_backend_retries_total{backend=\"sales\",cause=\"snapshot\"}");
  }

  private TestNode startNode(String name) throws Exception {
    return new TestNode(
        directory.resolve(name),
        TestNode.BASE_CONFIGURATION + members + "node: {name: " + name + "}",
        new MemoryBackend());
  }

  private static List<String> runQuery(TestNode node, String user, String text)
      throws SQLException {
    try (Connection connection = node.connect(user)) {
      return runSql(connection, text);
    }
  }

  private JsonNode fetchJson(String path) throws Exception {
    return new ObjectMapper()
        .readTree(sendRequest(observer, "GET", "/api/" + path, "Accept").body());
  }

  private static HttpResponse<String> sendRequest(
      TestNode node, String method, String path, String headerName) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.node.getConsolePort() + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header(
                "Authorization",
                "Basic "
                    + Base64.getEncoder()
                        .encodeToString(("admin:" + TestNode.PASSWORD).getBytes(UTF_8)))
            .header(headerName, "*/*")
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }
}
