package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.VersionedEngine;
import dev.shunter.systemtest.support.EmptyBackend;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts a version of each engine that precedes the supported ones. */
final class MinimumVersionTest {
  @ParameterizedTest
  @CsvSource({
    "POSTGRESQL, 13.23, ROW_STORE, 'PostgreSQL 14 or later is required, not 13'",
    "MYSQL, 8.0.32, ROW_STORE, 'MySQL 8.0.33 or later is required, not 8.0.32'",
    "MONGODB, 5.3.2, DOCUMENT_STORE, 'MongoDB 6.0 or later is required, not 5.3.2'",
    "NEO4J, 5.25.1, GRAPH_STORE, 'Neo4j 5.26 or later is required, not 5.25.1'"
  })
  void refusesAnOlderServer(
      VersionedEngine engine, String version, BackendKind kind, String expectedMessage) {
    String previousVersion = engine.getSelectedVersion();
    System.setProperty(engine.getPropertyName(), version);
    Engines engines = engine == VersionedEngine.MYSQL ? Engines.MYSQL : Engines.REAL;
    try (Sandbox sandbox = Sandbox.up(EmptyBackend.createOptions(kind).engines(engines).build());
        ConnectorHarness harness =
            new ConnectorHarness(
                EmptyBackend.NAME, sandbox.getBackendConfiguration(EmptyBackend.NAME))) {
      assertThatThrownBy(harness::discoverTables)
          .isInstanceOf(BackendUnavailableException.class)
          .hasMessageContaining(expectedMessage);
    } finally {
      System.setProperty(engine.getPropertyName(), previousVersion);
    }
  }
}
