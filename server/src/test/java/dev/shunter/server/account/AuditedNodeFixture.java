package dev.shunter.server.account;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A planner with an audit log, and an administrator's session, for each test. */
abstract class AuditedNodeFixture {
  @TempDir Path directory;
  TestNode node;
  Connection admin;

  @BeforeEach
  void startNode() throws Exception {
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION + "log: {audit_file: audit.log}\n",
            new MemoryBackend());
    admin = node.connect("admin");
  }

  @AfterEach
  void stopNode() throws SQLException {
    admin.close();
    node.close();
  }
}
