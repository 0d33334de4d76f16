package dev.shunter.server.security;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The delays of a revocation and the disclosures that docs/security.md describes. */
class DocumentedDefaultsTest {
  private static final String HISTORY_QUERY = "SELECT text FROM shunter.query_history";

  @TempDir Path directory;

  /** KA42. */
  @Test
  void keepsSessionsButRefusesTheOldPasswordAfterAChange() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection analyst = node.connect("ana")) {
      node.runCommandsWithInput("another", "user password ana");
      assertThat(runSql(analyst, "TABLE sales.orders")).hasSize(10);
      assertThat(catchState(() -> node.connect("ana").close())).isEqualTo("28P01");
    }
  }

  /** KA43. */
  @Test
  void disclosesNamesButShowsTheHistoryOnlyToItsAuthorAndAdministrators() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection analyst = node.connect("ana");
        Connection administrator = node.connect("admin")) {
      assertThat(catchState(administrator, "SELECT 'secret'::int")).isEqualTo("22P02");
      assertThat(catchState(analyst, "TABLE sales.salaries")).isEqualTo("42501");
      assertThat(catchState(analyst, "TABLE sales.absent")).isEqualTo("42P01");
      assertThat(runSql(analyst, HISTORY_QUERY))
          .containsExactlyInAnyOrder("TABLE sales.salaries", "TABLE sales.absent");
      assertThat(runSql(administrator, HISTORY_QUERY))
          .contains("SELECT 'secret'::int", "TABLE sales.absent");
    }
  }

  /** KA43. */
  @Test
  void trustsOnlyLocalClientsWithoutAUsersFile() throws Exception {
    String configuration = BASE_CONFIGURATION.replaceAll("security:.*\n", "");
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection stranger = node.connect("stranger")) {
      assertThat(runSql(stranger, "SHOW is_superuser")).containsExactly("on");
    }
    String exposed = configuration.replace("listen: {", "listen: {host: 0.0.0.0, ");
    assertThatThrownBy(() -> new TestNode(directory, exposed, new MemoryBackend()).close())
        .hasMessageContaining("users_file");
  }
}
