package dev.shunter.systemtest.conformance;

import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** A standalone server, with an empty database and a new connector for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MongoStandaloneFixture {
  private final MongoDeployment deployment = new MongoDeployment();
  Server server;
  ConnectorHarness harness;

  @BeforeAll
  void startServer() throws IOException {
    server = deployment.startServer();
  }

  @AfterAll
  void stopServer() {
    deployment.close();
  }

  @BeforeEach
  void createConnector() {
    server.getDatabase().drop();
    harness = MongoDeployment.createHarness(server.getUri());
  }

  @AfterEach
  void closeConnector() {
    harness.close();
  }
}
