package dev.shunter.server.console;

import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.server.MixedCluster;
import dev.shunter.server.TestCluster;
import dev.shunter.server.TestNode;
import java.net.HttpURLConnection;
import java.net.URLConnection;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console's figures over several planners. */
class ConsoleClusterTest {
  @TempDir Path directory;
  private TestNode observer;
  private TestNode worker;
  private TestNode spare;

  @BeforeEach
  void startCluster() throws Exception {
    List<TestNode> nodes =
        TestCluster.startNodes(
            directory, TestNode.BASE_CONFIGURATION, "observer", "spare", "worker");
    observer = nodes.getFirst();
    spare = nodes.get(1);
    worker = nodes.getLast();
  }

  @AfterEach
  void stopCluster() {
    worker.close();
    spare.close();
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

  /** WEB7. A member without a server ignores every call, as an earlier release does a new one. */
  @Test
  void sendsNoNewCallToAMemberOfAnEarlierRelease() throws Exception {
    observer.close();
    try (MixedCluster cluster = new MixedCluster(directory)) {
      observer = cluster.current;
      assertThat(openResource("templates").getHeaderFields().values().toString())
          .contains("until every planner runs this release");
    }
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

  /** WEB602. */
  @Test
  void doesNotDenyAQueryThatAnUnreachablePlannerMayRun() throws Exception {
    worker.close();

    var connection =
        (HttpURLConnection) openResource("cancel?pid=1&startedAt=2026-01-01T00:00:00Z");
    connection.setRequestMethod("POST");
    connection.setRequestProperty("Shunter-Console", "1");

    assertThat(connection.getResponseCode()).isEqualTo(503);
    assertThat(connection.getErrorStream())
        .asString(UTF_8)
        .contains("may still be running", "worker");
  }

  /** WEB110 and LIM15. The other planners may have removed the account meanwhile. */
  @Test
  void acceptsNoAccountWithoutAMajority() throws Exception {
    waitUntil(() -> assertThat(openResource("status").getHeaderField(0)).contains("200"));
    worker.close();
    spare.close();

    for (String path :
        List.of("status", "overview", "nodes", "costs", "queries", "templates", "../metrics")) {
      assertThat(openResource(path).getHeaderField(0)).as(path).contains("503");
    }
    // WEB5: the refusal names the missing planners too.
    waitUntil(
        () -> {
          var connection = (HttpURLConnection) openResource("queries");
          assertThat(connection.getResponseCode()).isEqualTo(503);
          assertThat(connection.getErrorStream())
              .asString(UTF_8)
              .contains("waits for spare, worker");
        });
  }

  /** ADM131. The cluster may have accounts that this planner's disk and configuration lack. */
  @Test
  void showsNoQueriesWithoutAMajorityOrAUsersFile() throws Exception {
    List<TestNode> nodes =
        TestCluster.startNodes(
            directory,
            TestNode.BASE_CONFIGURATION.replaceAll("security:.*\n", ""),
            "first",
            "second");
    observer.close();
    observer = nodes.getFirst();
    try (TestNode _ = nodes.getLast()) {
      waitUntil(() -> assertThat(openResource("queries").getHeaderField(0)).contains("200"));
    }

    assertThat(openResource("queries").getHeaderField(0)).contains("503");
    assertThat(openResource("nodes").getHeaderField(0)).contains("200");
  }

  private URLConnection openResource(String path) throws Exception {
    return observer.openConsoleResource(path);
  }
}
