package dev.shunter.server.backend;

import static dev.shunter.server.TestNode.catchState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InferredNameCommandsTest {
  @Test
  void needAnAdministratorAndInferredTables(@TempDir Path directory) throws Exception {
    String rename = "SELECT shunter.rename_column('sales.orders', 'id', 'key')";
    String removal = "SELECT shunter.remove_dormant_names('sales')";
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin");
        Connection analyst = node.connect("ana")) {
      assertThat(catchState(analyst, rename)).isEqualTo("42501");
      assertThat(catchState(analyst, removal)).isEqualTo("42501");
      assertThat(catchState(administrator, rename)).isEqualTo("42809");
      assertThat(catchState(administrator, removal)).isEqualTo("42704");
    }
  }
}
