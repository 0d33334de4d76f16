package dev.shunter.server.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.configuration.WorkspaceConfiguration;
import dev.shunter.server.TestNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Helpers for the tests of planners with created tables. */
final class TableNodes {
  private TableNodes() {}

  /** Creates a workspace directory with its marker file below {@code parentDirectory}. */
  static Path createWorkspace(Path parentDirectory) throws IOException {
    Path workspace = Files.createDirectory(parentDirectory.resolve("workspace"));
    Files.createFile(workspace.resolve(WorkspaceConfiguration.MARKER_NAME));
    return workspace;
  }

  static String fetchMetrics(TestNode node) throws IOException {
    try (InputStream body = node.openConsoleResource("../metrics").getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
