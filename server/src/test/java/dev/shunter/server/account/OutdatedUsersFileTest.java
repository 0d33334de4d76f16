package dev.shunter.server.account;

import static dev.shunter.server.TestNode.BASE_USERS;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A users file that returns to an earlier content. */
class OutdatedUsersFileTest {
  @TempDir Path directory;

  /** OPS1042 and OPS1192. Another planner's copy of the file still has the grant. */
  @Test
  void refusesACopyFromBeforeARevocationUntilItIsSavedAgain() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      Path copy = importRevocation(node);
      String listing = node.runCommands("user list");

      assertThatThrownBy(() -> node.runCommands("user import " + copy))
          .hasMessageContainingAll("an outdated copy", "role \"analysts\"");
      assertThat(node.runCommands("user list")).isEqualTo(listing);

      Files.writeString(copy, BASE_USERS);
      assertThat(node.runCommands("user import " + copy)).contains("changed role \"analysts\"");
    }
  }

  /** OPS1361. */
  @Test
  void refusesACopyFromBeforeTheFoundingFile() throws Exception {
    Path copy = Files.writeString(directory.resolve("copy.yaml"), BASE_USERS);
    Files.setLastModifiedTime(copy, FileTime.from(Instant.now().minusSeconds(60)));
    Files.writeString(directory.resolve("users.yaml"), BASE_USERS.replace("sales.orders, ", ""));
    try (TestNode first = new TestNode(directory)) {
      first.connect("admin").close();
      first.writeUsers(BASE_USERS.replace("sales.orders, reports", "hr"));
    }
    try (TestNode node = new TestNode(directory)) {
      assertThatThrownBy(() -> node.runCommands("user import " + copy))
          .hasMessageContainingAll("an outdated copy", "role \"analysts\"");
      assertThat(node.importUsers()).contains("changed role \"analysts\"");
    }
  }

  /** OPS1193. */
  @Test
  void refusesACopyFromBeforeTheImportOfARestoredFile() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      Path restored = Files.writeString(directory.resolve("restored.yaml"), BASE_USERS);
      Files.setLastModifiedTime(restored, FileTime.from(Instant.now().minusSeconds(60)));
      node.writeUsers(BASE_USERS.replace("[analysts]}", "[analysts], grants: [hr]}"));
      node.importUsers();
      node.runCommands("user alter ana --revoke hr", "user import " + restored);

      assertThatThrownBy(node::importUsers).hasMessageContaining("an outdated copy");
    }
  }

  /** Returns a copy of the file from before the revocation. */
  private Path importRevocation(TestNode node) throws IOException {
    Path copy = Files.writeString(directory.resolve("copy.yaml"), BASE_USERS);
    Files.setLastModifiedTime(copy, FileTime.from(Instant.now().minusSeconds(60)));
    node.writeUsers(BASE_USERS.replace("sales.orders, ", ""));
    assertThat(node.importUsers()).contains("changed role \"analysts\"");
    return copy;
  }

  /** OPS1043. */
  @Test
  void reportsTheRemovalOfAGrantThatACommandHasMade() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      removeMirroredGrant(node, administrator);

      assertThat(node.importUsers()).contains("user \"ana\" differs from the file");
    }
  }

  /** OPS1191. */
  @Test
  void keepsReportingTheRemovalOfAGrantThatACommandHasMade() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      removeMirroredGrant(node, administrator);

      assertThatThrownBy(() -> runSql(administrator, "SELECT pg_reload_conf()"), "second reload")
          .hasMessageContaining("have no effect");
    }
  }

  /** OPS1191. The edit is first read by a start. */
  @Test
  void reportsTheRemovalOfAGrantAfterARestartUntilACommandRevokesIt() throws Exception {
    try (TestNode first = new TestNode(directory)) {
      try (Connection administrator = first.connect("admin")) {
        addMirroredGrant(first, administrator);
      }
      first.writeUsers(BASE_USERS);
    }
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      assertThatThrownBy(() -> runSql(administrator, "SELECT pg_reload_conf()"))
          .hasMessageContaining("the edits of user \"ana\" have no effect");

      node.runCommands("user alter ana --revoke hr");
      runSql(administrator, "SELECT pg_reload_conf()");

      node.runCommands("user alter ana --grant hr");
      assertThat(runSql(administrator, "SELECT pg_reload_conf()")).containsExactly("t");
    }
  }

  /** OPS1191. A command after the import leaves the file unedited. */
  @Test
  void acceptsAnImportedGrantThatACommandHasRevoked() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      addMirroredGrant(node, administrator);
      node.importUsers();

      node.runCommands("user alter ana --revoke hr");

      assertThat(runSql(administrator, "SELECT pg_reload_conf()")).containsExactly("t");
    }
  }

  /** OPS1191. The file cannot follow every command, since it would need the new verifier. */
  @Test
  void acceptsTheUndoingOfAnEditAfterAnotherCommand() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      addMirroredGrant(node, administrator);
      node.runCommandsWithInput("another password\n", "user password ana");

      node.writeUsers(BASE_USERS);

      assertThat(runSql(administrator, "SELECT pg_reload_conf()")).containsExactly("t");
    }
  }

  private static void addMirroredGrant(TestNode node, Connection administrator) throws Exception {
    node.writeUsers(BASE_USERS.replace("[analysts]}", "[analysts], grants: [hr]}"));
    node.runCommands("user alter ana --grant hr");
    runSql(administrator, "SELECT pg_reload_conf()");
  }

  private static void removeMirroredGrant(TestNode node, Connection administrator)
      throws Exception {
    addMirroredGrant(node, administrator);

    node.writeUsers(BASE_USERS);

    assertThatThrownBy(() -> runSql(administrator, "SELECT pg_reload_conf()"))
        .hasMessageContaining("the edits of user \"ana\" have no effect");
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
