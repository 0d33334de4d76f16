package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.engine.Neo4jServer;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Driver;

/** KA24. The second server is a writable copy that lacks a node of the first one. */
final class Neo4jFailbackTest extends Neo4jFixture {
  private static final String QUERY = "SELECT count(*) FROM parcel";

  @Test
  void returnsFromALaggingCopyToTheFirstHost() throws Exception {
    runCypher("CREATE (:parcel), (:parcel)");
    try (Sandbox copy = startSandbox();
        DroppingProxy proxy = new DroppingProxy((Integer) copyConfiguration().get("port"))) {
      Neo4jServer server = (Neo4jServer) copy.getBackendServer("store");
      try (Driver driver = server.openDriver()) {
        driver.executableQuery("CREATE (:parcel)").execute();
      }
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
        assertThat(failover.readRows(QUERY)).containsExactly("1");

        recovery.complete(true);

        waitUntil(
            "the first host answers",
            Duration.ofSeconds(30),
            () -> readAfterHealthCheck(failover).equals(List.of("2")));
      } finally {
        recovery.complete(true);
      }
    }
  }

  private static List<String> readAfterHealthCheck(ConnectorHarness failover) {
    var _ = catchThrowable(failover.getConnector()::checkHealth);
    return failover.runPushed(QUERY, ZoneOffset.UTC).outcome().rows();
  }
}
