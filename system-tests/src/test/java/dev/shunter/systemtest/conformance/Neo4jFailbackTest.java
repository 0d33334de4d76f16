package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.engine.Neo4jServer;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Driver;

/** KA24. The second server is a read-only copy of the first one. */
final class Neo4jFailbackTest extends Neo4jFixture {
  private static final String QUERY = "SELECT count(*) FROM parcel";

  @Test
  void returnsFromAReadOnlyCopyToTheFirstHost() throws Exception {
    runCypher("CREATE (:parcel), (:parcel)");
    checkFailback(
        1,
        failover ->
            waitUntil(
                "the first host answers",
                Duration.ofSeconds(30),
                () -> readAfterHealthCheck(failover).equals(List.of("2"))));
  }

  /** REL40: the first host is being rebuilt, and lacks the copy's commits. */
  @Test
  void keepsTheCopyWhileTheFirstHostLacksItsCommits() throws Exception {
    runCypher("CREATE (:parcel)");
    checkFailback(
        50,
        failover -> {
          for (int index = 0; index < 25; index++) {
            Thread.sleep(200);
            assertThat(readAfterHealthCheck(failover))
                .as("the count on the copy")
                .containsExactly("50");
          }
        });
  }

  /** OPS1122 */
  @Test
  void reportsASilentServerAsSilent() throws Exception {
    try (DroppingProxy proxy = new DroppingProxy((Integer) copyConfiguration().get("port"))) {
      Map<String, Object> configuration = copyConfiguration();
      configuration.put("port", proxy.getPort());
      CompletableFuture<Boolean> recovery = new CompletableFuture<>();
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration)) {
        waitUntil(
            "a health check succeeds",
            Duration.ofSeconds(60),
            () -> catchThrowable(proxied.getConnector()::checkHealth) == null);
        var _ = proxy.delayRequests("RETURN", recovery::join);

        assertThat(catchThrowable(proxied.getConnector()::checkHealth))
            .hasMessageContaining("no response within");
      } finally {
        recovery.complete(true);
      }
    }
  }

  @AfterEach
  void deleteNodes() {
    runCypher("MATCH (node) DELETE node");
  }

  private static List<String> readAfterHealthCheck(ConnectorHarness failover) {
    var _ = catchThrowable(failover.getConnector()::checkHealth);
    return failover.runPushed(QUERY, ZoneOffset.UTC).outcome().rows();
  }

  /**
   * Runs {@code check} after a failover to a copy with one commit per node, once the first host
   * responds again.
   */
  private void checkFailback(int copiedNodeCount, ThrowingConsumer<ConnectorHarness> check)
      throws Exception {
    try (Sandbox copy = startSandbox();
        DroppingProxy proxy = new DroppingProxy((Integer) copyConfiguration().get("port"))) {
      Neo4jServer server = (Neo4jServer) copy.getBackendServer("store");
      try (Driver driver = server.openDriver()) {
        for (int index = 0; index < copiedNodeCount; index++) {
          driver.executableQuery("CREATE (:parcel)").execute();
        }
      }
      Files.writeString(
          server.getConfigurationFile(),
          "server.databases.default_to_read_only=true\n",
          StandardOpenOption.APPEND);
      copy.stop("store");
      copy.start("store");
      Map<String, Object> configuration = copyConfiguration();
      configuration.put("port", proxy.getPort());
      configuration.put("allow_stale_reads", true);
      configuration.put(
          "failover_hosts",
          List.of(
              Map.of(
                  "host", "127.0.0.1", "port", copy.getBackendConfiguration("store").get("port"))));
      CompletableFuture<Boolean> recovery = new CompletableFuture<>();
      var _ = proxy.delayRequests("", recovery::join);
      try (ConnectorHarness failover = new ConnectorHarness("store", configuration)) {
        MongoDeployment.waitUntilServed(failover::discoverTables);
        assertThat(failover.readRows(QUERY)).containsExactly(Integer.toString(copiedNodeCount));

        recovery.complete(true);

        check.accept(failover);
      } finally {
        recovery.complete(true);
      }
    }
  }
}
