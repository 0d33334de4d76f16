package dev.shunter.server.console;

import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Base64;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console's figures over two planners. */
class ConsoleClusterTest {
  @TempDir Path directory;
  private TestNode observer;
  private TestNode worker;

  @BeforeEach
  void startCluster() throws Exception {
    String members;
    try (var first = new ServerSocket(0);
        var second = new ServerSocket(0)) {
      members =
          "[{name: observer, host: 127.0.0.1, port: %d}, {name: worker, host: 127.0.0.1, port: %d}]"
              .formatted(first.getLocalPort(), second.getLocalPort());
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<TestNode> start = threads.submit(() -> startNode("observer", members));
      worker = startNode("worker", members);
      observer = start.get();
    }
  }

  @AfterEach
  void stopCluster() {
    worker.close();
    observer.close();
  }

  /** WEB3. */
  @Test
  void listsATemplateWithTheRunsOfEveryPlanner() throws Exception {
    String shared = "SELECT id AS shared FROM sales.orders";
    try (Connection first = observer.connect("admin");
        Connection second = worker.connect("admin")) {
      runSql(first, shared);
      runSql(second, "SELECT count(*) FROM sales.orders", shared);
      for (int index = 1; index <= 55; index++) {
        runSql(second, "SELECT " + "id, ".repeat(index) + "pg_sleep(0.02) FROM sales.orders");
      }
    }
    waitUntil(
        () -> {
          JsonNode histories =
              new ObjectMapper()
                  .readTree(openResource("templates").getInputStream())
                  .get("histories");
          assertThat(histories.size()).isGreaterThan(50);
          assertThat(histories)
              .filteredOn(history -> history.at("/template/text").asText().equals(shared))
              .hasSize(2);
        });
  }

  /** WEB5. */
  @Test
  void namesAPlannerWhoseQueriesAreMissing() throws Exception {
    worker.close();
    // A peer that still counts as reachable causes another warning.
    waitUntil(
        () ->
            assertThat(openResource("queries").getHeaderFields().values().toString())
                .contains("node worker is unreachable"));
  }

  private TestNode startNode(String name, String members) throws Exception {
    String keys = "node: {name: %s}\ncluster: {members: %s}\n".formatted(name, members);
    return new TestNode(
        directory.resolve(name), keys + TestNode.BASE_CONFIGURATION, new MemoryBackend());
  }

  private URLConnection openResource(String path) throws Exception {
    URLConnection connection =
        URI.create("http://127.0.0.1:" + observer.node.getConsolePort() + "/api/" + path)
            .toURL()
            .openConnection();
    byte[] credentials = ("admin:" + TestNode.PASSWORD).getBytes(UTF_8);
    connection.setRequestProperty(
        "Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    return connection;
  }
}
