package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.systemtest.support.EmptyBackend;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.neo4j.driver.Driver;

/** An initially empty Neo4j server of a test class's own, and a connector to it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class Neo4jFixture {
  private static final String BACKEND = EmptyBackend.NAME;

  protected ConnectorHarness harness;
  private Sandbox sandbox;
  private Driver driver;

  @BeforeAll
  void startBackend() {
    sandbox = startSandbox();
    driver = ((Neo4jServer) sandbox.getServers().getFirst()).openDriver();
    harness = new ConnectorHarness(BACKEND, sandbox.getBackendConfiguration(BACKEND));
  }

  protected Sandbox startSandbox() {
    return Sandbox.up(
        EmptyBackend.createOptions(BackendKind.GRAPH_STORE)
            .disableChangeFeeds(!hasPlugin())
            .build());
  }

  protected boolean hasPlugin() {
    return true;
  }

  protected void restartBackend() {
    sandbox.getServers().getFirst().stop();
    ((Neo4jServer) sandbox.getServers().getFirst()).start();
  }

  protected int countRecords(String text) {
    return driver.executableQuery(text).execute().records().size();
  }

  @AfterAll
  void stopBackend() {
    try (Sandbox _ = sandbox;
        Driver _ = driver;
        ConnectorHarness _ = harness) {
      // All are closed, even if one of them was never created.
    }
  }

  protected ConnectorHarness declareTable(String name, Map<String, Object> declaration) {
    Map<String, Object> configuration = copyConfiguration();
    configuration.put("tables", Map.of(name, declaration));
    return new ConnectorHarness(BACKEND, configuration).discoverTables();
  }

  protected Map<String, Object> copyConfiguration() {
    return new HashMap<>(sandbox.getBackendConfiguration(BACKEND));
  }

  protected void createIndex(String label, String property) {
    runCypher("CREATE INDEX FOR (node:" + label + ") ON (node." + property + ")");
    runCypher("CALL db.awaitIndexes()");
  }

  protected void runCypher(String text) {
    runCypher(text, Map.of());
  }

  protected void runCypher(String text, Map<String, Object> parameters) {
    driver.executableQuery(text).withParameters(parameters).execute();
  }
}
