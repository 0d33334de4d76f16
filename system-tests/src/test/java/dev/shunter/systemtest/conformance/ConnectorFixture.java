package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.ConformanceData.BACKEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.support.SharedFixtures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** A backend of a test class's own, which holds the suite's tables, and a connector to it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConnectorFixture {
  protected final Engines engines;
  protected final BackendKind kind;
  protected Sandbox sandbox;
  protected ConnectorHarness harness;

  ConnectorFixture(Engines engines, BackendKind kind) {
    this.engines = engines;
    this.kind = kind;
  }

  @BeforeAll
  void startBackend() {
    Dataset dataset = ConformanceData.getFor(engines).getDataset(kind);
    sandbox =
        Sandbox.up(
            SandboxOptions.createBuilder(SharedFixtures.createDirectory("conformance"))
                .plannerCount(getPlannerCount())
                .engines(engines)
                .schema(dataset.schema())
                .dataDirectory(dataset.directory())
                .build());
    harness = new ConnectorHarness(BACKEND, getConfiguration()).discoverTables();
  }

  @AfterAll
  void stopBackend() {
    try (Sandbox _ = sandbox;
        ConnectorHarness _ = harness) {
      // Both are closed, even if one of them was never created.
    }
  }

  protected int getPlannerCount() {
    return 0;
  }

  protected Map<String, Object> getConfiguration() {
    return sandbox.getBackendConfiguration(BACKEND);
  }

  protected BackendServer getServer() {
    return sandbox.getServers().stream()
        .filter(BackendServer.class::isInstance)
        .map(BackendServer.class::cast)
        .findFirst()
        .orElseThrow();
  }

  /** Lists the backend's server only as the replacement of one that is down. */
  protected void checkFailover() {
    Map<String, Object> keys = new HashMap<>(getConfiguration());
    keys.put("failover_hosts", List.of(Map.of("host", keys.get("host"), "port", keys.get("port"))));
    keys.put("port", PortAllocator.allocateRange(1));
    assertThatThrownBy(() -> new ConnectorHarness(BACKEND, keys))
        .as("KA24: a copy may lag")
        .hasMessageContaining("failover_hosts requires allow_stale_reads: true");
    keys.put("allow_stale_reads", true);
    String query = "SELECT count(*) FROM samples WHERE id > 3";
    try (ConnectorHarness failover = new ConnectorHarness(BACKEND, keys).discoverTables()) {
      assertThat(failover.readRows(query)).isEqualTo(harness.readRows(query));
    }
  }
}
