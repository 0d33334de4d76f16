package dev.shunter.server;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.BASE_USERS;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.shunter.server.configuration.ConfigurationLoader;
import dev.shunter.testing.KnownBug;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The automatic reload of the users file and the configuration. */
class ReloadTest {
  @TempDir Path directory;
  private Path configurationFile;
  private Path usersFile;
  private LiveConfiguration live;

  @BeforeEach
  void startWatching() throws Exception {
    configurationFile = Files.writeString(directory.resolve("shunter.yaml"), BASE_CONFIGURATION);
    usersFile = Files.writeString(directory.resolve("users.yaml"), BASE_USERS);
    live =
        new LiveConfiguration(
            new ConfigurationLoader(configurationFile, List.of(new MemoryBackend())));
    live.startWatchingUsers();
    live.startWatchingConfiguration();
  }

  @AfterEach
  void stopWatching() {
    live.close();
  }

  /** ADM101, ADM110. A second read of the pipe would block, since it has no second writer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsASecretInANamedPipeOnce(boolean isUsersFile) throws Exception {
    live.close();
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Files.writeString(directory.resolve("suffix"), "ts");
    String references = "'${file:pipe}epo${file:pipe}${file:suffix}'";
    if (isUsersFile) {
      Files.writeString(usersFile, BASE_USERS.replace("reports", references));
    } else {
      Files.writeString(
          configurationFile, BASE_CONFIGURATION.replace("backend-secret", references));
    }
    Thread.startVirtualThread(new FutureTask<>(() -> Files.writeString(pipe, "r")));

    assertTimeoutPreemptively(
        Duration.ofSeconds(30),
        () -> {
          live =
              new LiveConfiguration(
                  new ConfigurationLoader(configurationFile, List.of(new MemoryBackend())));
          live.startWatchingUsers();
          live.startWatchingConfiguration();
        });
    assertThat(live.getReloadError()).isNull();
  }

  /** USER15 = ADM10. */
  @Test
  void appliesTheUsersFileWhileAConfigurationReloadIsBlocked() throws Exception {
    CompletableFuture<Boolean> reloadStart = new CompletableFuture<>();
    CompletableFuture<Boolean> reloadEnd = new CompletableFuture<>();
    live.addConfigurationListener(
        configuration -> {
          if (configuration.backends().containsKey("archive")) {
            reloadStart.complete(true);
            reloadEnd.join();
          }
        });
    try {
      Files.writeString(configurationFile, BASE_CONFIGURATION + "  archive: {type: memory}\n");
      reloadStart.join();
      Files.writeString(usersFile, BASE_USERS.replace("ana:", "bob:"));
      waitUntil(() -> assertThat(live.getUsers().findUser("ana")).isNull());
    } finally {
      reloadEnd.complete(true);
    }
  }

  /**
   * ADM5. File modes do not restrict root, so this repairs the content, and leaves what {@code
   * chmod} leaves: the inode, the size and the modification time.
   */
  @Test
  void noticesARepairThatChangesOnlyTheStatusTime() throws Exception {
    String users = BASE_USERS.replace("ana:", "bob:");
    Files.writeString(usersFile, users.replace("format_version: 1", "format_version: 9"));
    waitUntil(() -> assertThat(live.getReloadError()).contains("format_version"));
    FileTime modificationTime = Files.getLastModifiedTime(usersFile);
    Files.setLastModifiedTime(Files.writeString(usersFile, users), modificationTime);
    waitUntil(() -> assertThat(live.getUsers().findUser("ana")).isNull());
  }

  /** ADM29. */
  @Test
  void watchesTheSecretFilesOfTheUsersFile() throws Exception {
    Path secretFile = Files.writeString(directory.resolve("flag"), "true");
    Files.writeString(
        usersFile, BASE_USERS.replace("true", "'${file:flag}'").replace("ana:", "bob:"));
    waitUntil(() -> assertThat(live.getUsers().findUser("ana")).isNull());
    // The first poll after a load finds the new file of the set, and loads once more.
    Thread.sleep(2000);
    Files.writeString(secretFile, "false");
    waitUntil(() -> assertThat(live.getUsers().findUser("admin").isAdministrator()).isFalse());
  }

  @Test
  void refusesAnIncludeKeyWithoutPatterns() throws Exception {
    for (String value : List.of("[]", "")) {
      Files.writeString(
          configurationFile, BASE_CONFIGURATION + "  hr: {type: memory, include: " + value + "}\n");
      assertThat(live.reload()).contains("backends.hr.include: lists no pattern");
    }
  }

  /** ADM24. */
  @Test
  void replacesABackendWhoseAuthorityFileChanges() throws Exception {
    Path authorityFile = Files.writeString(directory.resolve("authority.crt"), "first");
    MemoryBackend backend = new MemoryBackend();
    String configuration =
        BASE_CONFIGURATION.replace("backend-secret", "a, authority_file: ../authority.crt");
    try (TestNode _ = new TestNode(directory.resolve("node"), configuration, backend)) {
      assertThat(backend.connectorCount).hasValue(1);
      Files.writeString(authorityFile, "second");
      waitUntil(() -> assertThat(backend.connectorCount).hasValue(2));
    }
  }

  /** ADM35. */
  @Test
  void ignoresAFileThatIsStillBeingWritten() throws Exception {
    try (Writer writer = Files.newBufferedWriter(usersFile)) {
      writer.write(BASE_USERS.replace("ana: {", "ana: &ana {"));
      writer.write("  bob:\n    <<: *ana\n    grants:\n    - sales");
      writer.flush();
      Thread.sleep(3000);
      assertThat(live.getUsers().findUser("bob")).as("truncated grant").isNull();
      assertThat(live.reload()).contains("is still being written");
      writer.write(".orders\n");
    }
    waitUntil(() -> assertThat(live.getUsers().findUser("bob")).isNotNull());
  }

  /** Writes a grant on "sales" in place, and then ends the writer's input or kills it. */
  private void writeSchemaGrant(boolean isKilled) throws Exception {
    String text =
        BASE_USERS.replace("ana: {", "ana: &ana {")
            + "  bob:\n    <<: *ana\n    grants:\n    - sales";
    Process writer =
        new ProcessBuilder("sh", "-c", "exec cat > users.yaml")
            .directory(directory.toFile())
            .start();
    try {
      writer.outputWriter().append(text).flush();
      waitUntil(() -> assertThat(usersFile).hasContent(text));
      if (!isKilled) {
        writer.outputWriter().close();
        assertThat(writer.waitFor()).isZero();
      }
    } finally {
      writer.destroyForcibly().waitFor();
    }
  }

  /** ADM35. The content and the file events are those of a writer that died. */
  @Test
  void loadsTheFileOfAWriterThatFinished() throws Exception {
    writeSchemaGrant(false);
    waitUntil(() -> assertThat(live.getUsers().findUser("bob")).isNotNull());
  }

  /** The writer is killed before it has written the rest of "sales.orders". */
  @Test
  @KnownBug(id = "ADM35", symptom = "truncated grant")
  void ignoresTheFileOfAWriterThatDied() throws Exception {
    writeSchemaGrant(true);
    // The notification of the closed file is asynchronous.
    for (int index = 0; index < 100; index++) {
      var _ = live.reload();
      assertThat(live.getUsers().findUser("bob")).as("truncated grant").isNull();
      Thread.sleep(100);
    }
  }

  /** ADM35. */
  @Test
  void ignoresARecreatedConfigurationUntilItIsClosed() throws Exception {
    Files.delete(configurationFile);
    try (Writer writer = Files.newBufferedWriter(configurationFile)) {
      writer.write(BASE_CONFIGURATION + "  archive:\n    type: memory\n");
      writer.flush();
      assertThat(live.reload()).contains("is still being written");
      assertThat(live.getConfiguration().backends()).doesNotContainKey("archive");
      writer.write("    exclude: [salaries]\n");
    }
    waitUntil(() -> assertThat(live.getConfiguration().backends()).containsKey("archive"));
  }

  /** ADM35. A change of the modification time looks like a write to inotify. */
  @Test
  void loadsAFileThatWasTouchedWhileAReaderHasItOpen() throws Exception {
    assertThat(live.reload()).isNull();
    try (var _ = Files.newInputStream(usersFile)) {
      assertThat(new ProcessBuilder("touch", "-c", "-m", usersFile.toString()).start().waitFor())
          .isZero();
      assertThat(live.reload()).isNull();
    }
    assertThat(live.reload()).isNull();
  }
}
