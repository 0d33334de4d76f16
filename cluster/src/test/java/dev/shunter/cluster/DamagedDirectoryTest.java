package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.findFiles;
import static dev.shunter.cluster.LocalCluster.readDefinitionKeys;
import static dev.shunter.cluster.LocalCluster.storeDefinition;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.node.ReplicatedNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node on damaged or inconsistent files recovers everything, or refuses to start. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedDirectoryTest {
  private static final List<String> KEYS = List.of("first", "second", "third");

  @TempDir Path directory;

  private ClusterNode<SortedMap<Long, Integer>> startNode(String name, CountingMachine machine)
      throws Exception {
    var node =
        new ReplicatedNode<>(
            ClusterOptions.createSingleNode("only", directory.resolve(name)), machine);
    assertThat(node.waitUntilReady(TIMEOUT)).isTrue();
    return node;
  }

  private ClusterNode<SortedMap<Long, Integer>> startNode(String name) throws Exception {
    return startNode(name, new CountingMachine());
  }

  /** Leaves a node that was stopped in "stopped", and one that was killed in "killed". */
  private void createDirectories() throws Exception {
    try (var node = startNode("stopped")) {
      KEYS.forEach(key -> storeDefinition(node, key, 100));
      LocalCluster.replaceDirectory(directory.resolve("stopped"), directory.resolve("killed"));
    }
  }

  private Path findFile(String name, String regex) throws IOException {
    return findFiles(directory.resolve(name), regex).getFirst();
  }

  private static int findOffset(Path file, String text) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(text);
  }

  private static void invertBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 0x10;
    Files.write(file, content);
  }

  /**
   * KC42. Ratis receives a snapshot in this directory, and leaves it if the transfer ends early.
   */
  @Test
  void deletesAPartlyReceivedSnapshot() throws Exception {
    createDirectories();
    Path transfer =
        Files.createDirectories(findFile("stopped", "sm").resolveSibling("tmp/snapshot-1"));
    Files.writeString(transfer.resolve("snapshot.1_100"), "the first chunk");

    assertAllDefinitions("stopped");

    assertThat(transfer).doesNotExist();
  }

  private void assertAllDefinitions(String name) throws Exception {
    try (var node = startNode(name)) {
      assertThat(readDefinitionKeys(node)).containsExactlyInAnyOrderElementsOf(KEYS);
    }
  }

  /** CORE2, ADM3 */
  @ParameterizedTest
  @ValueSource(strings = {"RaftLog1", "first", "third"})
  void refusesALogWithAnInvertedBit(String text) throws Exception {
    createDirectories();
    Path log = findFile("killed", "log_inprogress.*");
    int offset = findOffset(log, text);
    invertBit(log, offset);

    assertThatThrownBy(() -> startNode("killed").close()).hasMessageContaining(log + " is damaged");

    invertBit(log, offset);
    assertAllDefinitions("killed");
  }

  /** CORE2: zeros resemble an unfinished write, but later entries record the commit. */
  @Test
  void refusesALogWithZerosInConfirmedEntries() throws Exception {
    createDirectories();
    Path log = findFile("killed", "log_inprogress.*");
    byte[] content = Files.readAllBytes(log);
    Arrays.fill(content, 8, findOffset(log, "second"), (byte) 0);
    Files.write(log, content);

    assertThatThrownBy(() -> startNode("killed").close()).hasMessageContaining(log + " is damaged");
  }

  @Test
  void acceptsAnUnfinishedLastEntry() throws Exception {
    createDirectories();
    Path log = findFile("killed", "log_inprogress.*");
    byte[] content = Files.readAllBytes(log);
    Arrays.fill(content, findOffset(log, "third"), content.length, (byte) 0);
    Files.write(log, content);

    try (var node = startNode("killed")) {
      assertThat(readDefinitionKeys(node)).containsExactlyInAnyOrder("first", "second");
    }
  }

  @Test
  void acceptsDamageInALogThatTheSnapshotCovers() throws Exception {
    createDirectories();
    Path log = findFile("stopped", "log_inprogress.*");
    // A lease that was appended during the stop would follow the snapshot.
    Files.write(log, Files.readAllBytes(findFile("killed", "log_inprogress.*")));
    invertBit(log, findOffset(log, "first"));

    assertAllDefinitions("stopped");
  }

  /** CORE10: an earlier release emptied this file on a full disk. */
  @Test
  void rebuildsAnEmptyTermFile() throws Exception {
    createDirectories();
    Files.write(findFile("killed", "raft-meta"), new byte[0]);

    assertAllDefinitions("killed");
  }

  /** CORE2: the node would otherwise found a new cluster. */
  @Test
  void refusesADirectoryWithoutItsLog() throws Exception {
    createDirectories();
    Files.delete(findFile("killed", "log_inprogress.*"));

    assertThatThrownBy(() -> startNode("killed").close()).hasMessageContaining("are missing");
  }

  /** CORE6, ADM14, and CORE1's deletion of the earlier quarantine. */
  @Test
  void quarantinesALogThatStartsAfterTheSnapshotAndKeepsEveryQuarantine() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.startAndWait(0, 1, 2);
      storeDefinition(cluster.getNode(0), "view", 10);
      cluster.close();
      cluster.startAndWait(0, 1, 2);
      cluster.stopNode(2);
      for (Path file : findFiles(cluster.getDataDirectory(2), "snapshot\\..*|log_0-.*")) {
        Files.delete(file);
      }
      cluster.startAndWait(2);
      cluster.stopNode(2);
      invertBit(
          findFiles(cluster.getDataDirectory(2).resolve("raft"), "snapshot\\.[0-9_]*").getLast(),
          20);
      cluster.startAndWait(2);

      assertThat(readDefinitionKeys(cluster.getNode(2))).containsExactly("view");
      assertThat(findFiles(cluster.getDataDirectory(2), "raft.quarantined.*")).hasSize(2);
    }
  }

  /** CORE2 in the batch log: the records after the damaged one are intact. */
  @Test
  void refusesADamagedUntrainedRecordAndKeepsTheOthers() throws Exception {
    var release = new Semaphore(0);
    var blockedMachine =
        new CountingMachine() {
          @Override
          public byte[] train(
              SortedMap<Long, Integer> current, List<byte[]> records, int writeFormat) {
            release.acquireUninterruptibly();
            return null;
          }
        };
    try (var node = startNode("node", blockedMachine)) {
      for (long record = 0; record < 3; record++) {
        node.beginStatement().commit(CountingMachine.encodeRecord(record));
      }
    } finally {
      release.release();
    }
    Path segment = findFile("node", ".*\\.segment");
    invertBit(segment, 20);

    assertThatThrownBy(() -> startNode("node").close())
        .hasMessageContaining(segment + " is damaged");

    invertBit(segment, 20);
    try (var node = startNode("node")) {
      waitUntil("the records are trained", () -> node.getCurrentModel().model().size() == 3);
    }
    invertBit(segment, 20);
    try (var node = startNode("node")) {
      assertThat(node.getCurrentModel().model()).hasSize(3);
    }
  }
}
