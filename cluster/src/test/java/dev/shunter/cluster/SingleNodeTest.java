package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.node.ReplicatedNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SingleNodeTest {
  @TempDir Path directory;

  private ClusterNode<SortedMap<Long, Integer>> startNode() throws Exception {
    var node =
        new ReplicatedNode<>(
            ClusterOptions.createSingleNode("only", directory), new CountingMachine());
    assertThat(node.waitUntilReady(TIMEOUT)).isTrue();
    return node;
  }

  @Test
  void keepsRecordsVersionAndHashKeyAcrossRestart() throws Exception {
    CommitResult<SortedMap<Long, Integer>> last;
    byte[] hashKey;
    try (var node = startNode()) {
      String recordId = node.beginStatement().commit(CountingMachine.encodeRecord(1)).recordId();
      waitUntil("the record is trained", () -> node.findRecordVersion(recordId).isPresent());
      last = node.beginStatement().commit(CountingMachine.encodeRecord(2));
      hashKey = node.getHashKey();
    }
    try (var node = startNode()) {
      assertThat(node.getHashKey()).hasSize(32).isEqualTo(hashKey);
      assertThat(node.beginStatement().finish().version())
          .isGreaterThanOrEqualTo(last.model().version());
      waitUntil("the record is trained", () -> node.findRecordVersion(last.recordId()).isPresent());
      assertThat(node.getCurrentModel().model()).containsOnlyKeys(1L, 2L).doesNotContainValue(2);
    }
  }

  @Test
  void keepsTakingSnapshotsAfterADigestFileIsDamaged() throws Exception {
    startNode().close();
    startNode().close();
    List<Path> digests = listDigests();
    assertThat(digests).hasSize(2);
    for (Path digest : digests) {
      Files.writeString(digest, "damaged");
    }
    startNode().close();
    assertThat(listDigests()).hasSize(2).isNotEqualTo(digests);
  }

  private List<Path> listDigests() throws IOException {
    try (var files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(".md5")).sorted().toList();
    }
  }

  @Test
  void skipsOnlyTheRecordsThatTrainingRejects() throws Exception {
    try (var node = startNode()) {
      for (long record : List.of(1L, -1L, 2L, 3L)) {
        node.appendAsync(CountingMachine.encodeRecord(record));
      }
      waitUntil("three records are trained", () -> node.getCurrentModel().model().size() == 3);
    }
  }

  @Test
  void confirmsOnlyRecordsThatTheModelIncludes() throws Exception {
    try (var node = startNode()) {
      String rejectedId = node.beginStatement().commit(CountingMachine.encodeRecord(-1)).recordId();
      String trainedId = node.beginStatement().commit(CountingMachine.encodeRecord(1)).recordId();
      waitUntil("the record is trained", () -> node.findRecordVersion(trainedId).isPresent());
      for (String id : List.of(rejectedId, trainedId + "9", trainedId + "-999999999")) {
        assertThat(node.findRecordVersion(id)).as(id).isEmpty();
      }
    }
  }

  /** KC23, defined: no input is known to fail, so the test injects a trainer that does. */
  @Test
  void reportsNoVersionForARecordOnWhichTheMachineFails() throws Exception {
    String failingId;
    try (var node = startNode()) {
      failingId = node.beginStatement().commit(CountingMachine.encodeRecord(-1)).recordId();
    }
    try (var node = startNode()) {
      String laterId = node.beginStatement().commit(CountingMachine.encodeRecord(1)).recordId();
      waitUntil("the later record is trained", () -> node.findRecordVersion(laterId).isPresent());
      assertThat(node.findRecordVersion(failingId)).isEmpty();
      assertThat(node.getCurrentModel().model()).containsOnlyKeys(1L);
    }
  }

  @Test
  void refusesInvalidUse() throws Exception {
    var node = startNode();
    try (node) {
      assertThatThrownBy(this::startNode)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("in use");
      assertThatThrownBy(() -> node.findRecordVersion("x")).hasMessageContaining("malformed");
      assertThatThrownBy(() -> node.appendAsync(new byte[ClusterNode.MAXIMUM_RECORD_SIZE + 1]))
          .hasMessageContaining("exceeds the limit");
    }
    assertThatThrownBy(node::beginStatement).isInstanceOf(NoQuorumException.class);
  }
}
