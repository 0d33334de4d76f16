package dev.shunter.server;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.PASSWORD;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.configuration.ConfigurationLoader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP endpoints, the audit log, draining and check-config. */
class OperationsTest {
  @TempDir Path directory;

  @Test
  void restrictsTheHttpEndpoints() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection connection = node.connect("ana")) {
      runSql(connection, "TABLE sales.orders");
      catchState(connection, "SELECT 1 / 0");
      assertThat(fetch(node, "/health", null).statusCode()).isEqualTo(200);
      assertThat(fetch(node, "/ready", null).statusCode()).isEqualTo(200);
      assertThat(fetch(node, "/metrics", "ana:" + PASSWORD).body())
          .contains(
              "shunter_query_duration_seconds_count 1",
              "shunter_statement_errors_total{sqlstate=\"22012\"} 1",
              "shunter_backend_available{backend=\"sales\"} 1");
      for (String path : List.of("/", "/api/overview", "/api/queries")) {
        assertThat(fetch(node, path, null).statusCode()).isEqualTo(401);
        assertThat(fetch(node, path, "admin:wrong").statusCode()).isEqualTo(401);
        assertThat(fetch(node, path, "ana:" + PASSWORD).statusCode()).isEqualTo(403);
        HttpResponse<String> response = fetch(node, path, "admin:" + PASSWORD);
        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.body()).doesNotContain("backend-secret");
      }
    }
  }

  @Test
  void auditsStatementsAndRefusals() throws Exception {
    String configuration = BASE_CONFIGURATION + "log: {audit_file: audit.log}\n";
    String text = "SELECT '\n\"' FROM sales.orders";
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection connection = node.connect("ana")) {
      catchState(connection, text, "TABLE sales.salaries");
    }
    List<String> lines = Files.readAllLines(directory.resolve("audit.log"));
    JsonNode query = new ObjectMapper().readTree(lines.get(lines.size() - 2));
    assertThat(query.get("statement").asText()).isEqualTo(text);
    assertThat(query.get("row_count").asInt()).isEqualTo(10);
    assertThat(lines.getLast()).contains("\"user\":\"ana\"", "\"sqlstate\":\"42501\"");
  }

  @Test
  void refusesStatementsWhileTheAuditLogCannotBeWritten() throws Exception {
    String configuration = BASE_CONFIGURATION + "log: {audit_file: audit.log}\n";
    Path file = directory.resolve("audit.log");
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection connection = node.connect("ana")) {
      Files.delete(file);
      Files.createSymbolicLink(file, directory.resolve("absent/audit.log"));
      assertThat(catchState(connection, "TABLE sales.orders")).isEqualTo("58030");
      Files.delete(file);
      assertThat(runSql(connection, "TABLE sales.orders")).hasSize(10);
    }
    assertThat(Files.readAllLines(file)).singleElement().asString().contains("TABLE sales.orders");
  }

  @Test
  void rotatesTheAuditLogOfAnEarlierDay() throws Exception {
    String configuration = BASE_CONFIGURATION + "log: {audit_file: audit.log}\n";
    Path file = Files.writeString(directory.resolve("audit.log"), "earlier\n");
    Files.setLastModifiedTime(file, FileTime.from(Instant.parse("2020-02-03T04:05:06Z")));
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection connection = node.connect("ana")) {
      runSql(connection, "TABLE sales.orders");
    }
    assertThat(directory.resolve("audit.log.2020-02-03.040506")).hasContent("earlier");
    assertThat(file).content().contains("TABLE sales.orders").doesNotContain("earlier");
  }

  @Test
  void finishesOpenTransactionsWhileDraining() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection connection = node.connect("ana")) {
      runSql(connection, "BEGIN");
      Thread drain = Thread.startVirtualThread(node.node::drainConnections);
      waitUntil(() -> assertThat(fetch(node, "/ready", null).statusCode()).isEqualTo(503));
      assertThat(runSql(connection, "TABLE sales.orders", "COMMIT")).hasSize(10);
      drain.join();
      assertThat(connection.isValid(10)).isFalse();
    }
  }

  @Test
  void checksEveryBackendViewAndGrant() throws Exception {
    Files.writeString(
        Files.createDirectories(directory.resolve("present/rates/.hoodie"))
            .resolve("hoodie.properties"),
        "hoodie.table.name=rates");
    Files.writeString(
        directory.resolve("users.yaml"),
        TestNode.BASE_USERS.replace("sales.orders", "reportss, reports.good.one, first.any"));
    Path file =
        Files.writeString(
            directory.resolve("shunter.yaml"),
            """
            security: {users_file: users.yaml}
            backends:
              first: {type: lake, location: missing}
              second: {type: lake, location: present, exclude: [ratess]}
            views:
              reports.good: SELECT 1 AS one
              reports.bad: TABLE second.invoices
            """);
    StringWriter output = new StringWriter();
    int exitCode =
        ServerMain.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .execute("check-config", "--config", file.toString());
    assertThat(exitCode).isOne();
    assertThat(output.toString())
        .containsSubsequence(
            "FAILED  backend first",
            "ok      backend second",
            "ok      view reports.good",
            "FAILED  view reports.bad",
            "warning backend second: the pattern \"ratess\" matches no relation",
            "warning role analysts: the grant \"reports.good.one\" matches no relation",
            "warning role analysts: the grant \"reportss\"")
        .doesNotContain("first.any", "\"reports\"");
  }

  @Test
  void keepsCredentialsInAUrlOutOfProblems() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("shunter.yaml"),
            "backends: {lake: {type: lake, location: 'http://key:hunter2@127.0.0.1/'}}");
    assertThatThrownBy(new ConfigurationLoader(file)::loadConfiguration)
        .hasMessageContaining("location")
        .hasMessageNotContaining("hunter2");
  }

  private static HttpResponse<String> fetch(TestNode node, String path, String credentials)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.node.getConsolePort() + path));
    if (credentials != null) {
      request.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    }
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
