package dev.shunter.server.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** OPS1364. The founding files are 50 hours old; {@code other} has another planner's copies. */
class OutdatedSecretFileTest {
  private static final String USERS =
      TestNode.BASE_USERS
          + "  zoe: {password: \"${file:zoe.secret}\", grants: [hr, created_at=2026-01-31T12:00:00Z]}\n";
  private static final String REVOKED_USERS = USERS.replace("hr, ", "");
  private static final String OLD_SECRET = ScramVerifier.createFromPassword("old").format();
  private static final String NEW_SECRET = ScramVerifier.createFromPassword("new").format();
  private static final String CHANGE = "changed user \"zoe\"";

  private final Instant startTime = Instant.now();
  @TempDir Path directory;
  @TempDir Path other;
  private TestNode node;

  @BeforeEach
  void startNode() throws Exception {
    writeFile(directory.resolve("users.yaml"), USERS, 50);
    writeFile(directory.resolve("zoe.secret"), OLD_SECRET, 50);
    node = new TestNode(directory);
    node.connect("admin").close();
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void refusesASecretFromBeforeARotationUntilItIsSavedAgain() throws Exception {
    writeFile(directory.resolve("zoe.secret"), NEW_SECRET, 40);
    assertThat(node.importUsers()).contains(CHANGE);

    assertThatThrownBy(() -> importCopy(USERS, 50, OLD_SECRET, 50))
        .hasMessageContaining("the secret file of user \"zoe\"");
    assertThatThrownBy(() -> importCopy(USERS, 0, OLD_SECRET, 50))
        .hasMessageContaining("the secret file of user \"zoe\"");
    assertThat(importCopy(USERS, 50, OLD_SECRET, 0)).contains(CHANGE);
  }

  @Test
  void refusesASecretFromBeforeTheFoundingOne() {
    assertThatThrownBy(() -> importCopy(USERS, 50, NEW_SECRET, 60))
        .hasMessageContaining("the secret file of user \"zoe\"");
  }

  @Test
  void refusesAnOutdatedUsersFileBesideANewerSecret() throws Exception {
    assertThat(importCopy(REVOKED_USERS, 40, OLD_SECRET, 50)).contains(CHANGE);

    assertThatThrownBy(() -> importCopy(USERS, 50, OLD_SECRET, 0))
        .hasMessageContaining("the file is older");
    assertThatThrownBy(() -> importCopy(USERS, 50, NEW_SECRET, 0))
        .hasMessageContaining("the file is older");
  }

  @Test
  void acceptsARotationBesideAnOlderEqualUsersFile() throws Exception {
    node.importUsers();

    assertThat(importCopy(USERS, 60, NEW_SECRET, 0)).contains(CHANGE);
  }

  @Test
  void acceptsAnEditBesideAnOlderEqualSecret() throws Exception {
    assertThat(importCopy(REVOKED_USERS, 0, OLD_SECRET, 60)).contains(CHANGE);
  }

  private String importCopy(String users, int usersAgeHours, String secret, int secretAgeHours)
      throws IOException {
    writeFile(other.resolve("users.yaml"), users, usersAgeHours);
    writeFile(other.resolve("zoe.secret"), secret, secretAgeHours);
    return node.runCommands("user import " + other.resolve("users.yaml"));
  }

  private void writeFile(Path file, String text, int ageHours) throws IOException {
    Files.setLastModifiedTime(
        Files.writeString(file, text), FileTime.from(startTime.minus(Duration.ofHours(ageHours))));
  }
}
