package dev.shunter.connector.lake;

import dev.shunter.core.connector.Connector;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty directory, a mock server for it and a connector to that server. */
abstract class MockS3Suite {
  @TempDir Path directory;
  MockS3Server server;
  Connector connector;

  @BeforeEach
  final void startServer() throws IOException {
    server = new MockS3Server(directory);
    connector = server.openConnector();
  }

  @AfterEach
  final void stopServer() {
    connector.close();
    server.close();
  }
}
