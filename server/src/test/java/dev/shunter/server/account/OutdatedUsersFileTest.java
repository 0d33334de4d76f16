package dev.shunter.server.account;

import static dev.shunter.server.TestNode.BASE_USERS;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A users file that returns to an earlier content. */
class OutdatedUsersFileTest {
  @TempDir Path directory;

  /** OPS1042. Another planner's copy of the file still has the grant. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[analysts]}  | [analysts], grants: [hr]}        | user \"ana\"",
        "[analysts]}  | [analysts], administrator: true} | user \"ana\"",
        "sales.orders | sales.orders, hr                 | role \"analysts\""
      })
  void importsARevocationButNotTheFileBeforeIt(String text, String replacement, String label)
      throws Exception {
    try (TestNode node = new TestNode(directory)) {
      String listing = node.runCommands("user list");
      String grantingFile = BASE_USERS.replace(text, replacement);
      node.writeUsers(grantingFile);
      assertThat(node.importUsers()).contains("changed " + label);
      node.writeUsers(BASE_USERS);
      assertThat(node.importUsers()).contains("changed " + label);

      node.writeUsers(grantingFile);

      assertThatThrownBy(node::importUsers).hasMessageContaining("an outdated copy of " + label);
      assertThat(node.runCommands("user list")).isEqualTo(listing);
    }
  }

  /** OPS1043. */
  @Test
  void reportsTheRemovalOfAGrantThatACommandHasMade() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      node.writeUsers(BASE_USERS.replace("[analysts]}", "[analysts], grants: [hr]}"));
      node.runCommands("user alter ana --grant hr");
      runSql(administrator, "SELECT pg_reload_conf()");

      node.writeUsers(BASE_USERS);

      assertThatThrownBy(() -> runSql(administrator, "SELECT pg_reload_conf()"))
          .hasMessageContaining("the edits of user \"ana\" have no effect");
      assertThat(node.importUsers()).contains("user \"ana\" differs from the file");
    }
  }

  /** OPS1044. */
  @Test
  void importsNothingFromAFileWithoutEntries() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      String listing = node.runCommands("user list");
      node.writeUsers("format_version: 1\n");

      assertThatThrownBy(node::importUsers)
          .hasMessageContaining("no users and roles")
          .hasMessageNotContaining("remove");
      assertThat(node.runCommands("user list")).isEqualTo(listing);
    }
  }
}
