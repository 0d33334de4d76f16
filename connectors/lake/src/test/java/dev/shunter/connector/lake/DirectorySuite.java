package dev.shunter.connector.lake;

import dev.shunter.core.connector.Connector;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty local lake without declarations. */
abstract class DirectorySuite {
  @TempDir Path directory;
  Connector connector;

  @BeforeEach
  void openConnector() {
    connector = LakeFixture.openDirectory(directory);
  }

  @AfterEach
  void closeConnector() {
    connector.close();
  }
}
