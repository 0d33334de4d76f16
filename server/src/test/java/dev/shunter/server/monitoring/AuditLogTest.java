package dev.shunter.server.monitoring;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @TempDir Path directory;
  private Path file;
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void startNode() throws Exception {
    file = directory.resolve("audit.log");
    String configuration = BASE_CONFIGURATION + "log: {audit_file: audit.log}\n";
    node = new TestNode(directory, configuration, new MemoryBackend());
    connection = node.connect("admin");
  }

  @AfterEach
  void stopNode() throws Exception {
    connection.close();
    node.close();
  }

  /** ADM4. */
  @Test
  void followsAFileThatWasReplacedOrTruncated() throws Exception {
    runSql(connection, "SELECT 'first'");
    Path rotatedFile = Files.move(file, directory.resolve("audit.log.1"));
    Files.createFile(file);
    runSql(connection, "SELECT 'second'");
    assertThat(rotatedFile).content().contains("first").doesNotContain("second");
    assertThat(Files.readAllLines(file)).singleElement().asString().contains("second");
    Files.writeString(file, "");
    runSql(connection, "SELECT 'third'");
    assertThat(file).content().startsWith("{").contains("third");
  }

  /** ADM11. */
  @Test
  void refusesTheFileOfAnotherPlanner() {
    assertThatThrownBy(() -> new AuditLog(file, "planner2").close())
        .hasMessageContainingAll("log.audit_file", "another planner");
  }
}
