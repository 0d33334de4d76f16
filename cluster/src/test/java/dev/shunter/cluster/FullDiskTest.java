package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.findFiles;
import static dev.shunter.cluster.LocalCluster.readDefinitionKeys;
import static dev.shunter.cluster.LocalCluster.storeDefinition;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All members share one volume that runs out of space. */
class FullDiskTest {
  @TempDir Path directory;

  /** CORE10: the followers cannot store the term of the election. */
  @Test
  void keepsTheStoredTermDuringAnElection() throws Exception {
    try (var volume = new SmallVolume(directory);
        var cluster = new LocalCluster(volume.getRoot(), 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      int leader = cluster.findLeader();
      storeDefinition(cluster.getNode(leader), "view", 10);
      List<Path> metadataFiles = findFiles(volume.getRoot(), "raft-meta");
      assertThat(metadataFiles).hasSize(3);
      waitUntil("the spare segments are allocated", () -> hasSpareSegments(cluster));

      volume.fillSpace();
      cluster.partitionNodes(Set.of(leader));
      for (int count = 0; count < 500; count++) {
        volume.fillSpace();
        assertThat(metadataFiles).allSatisfy(file -> assertThat(file).content().contains("term="));
        Thread.sleep(20);
      }
      volume.freeSpace();
      cluster.partitionNodes(Set.of());
      IntStream.range(0, 3).forEach(cluster::stopNode);

      assertRecovery(cluster);
    }
  }

  private static boolean hasSpareSegments(LocalCluster cluster) {
    return IntStream.range(0, cluster.getMembers().size())
        .allMatch(
            index ->
                cluster
                        .getDataDirectory(index)
                        .resolve("batches/0000000000000001.segment")
                        .toFile()
                        .length()
                    == 8 << 20);
  }

  /** CORE1: deleting the spare segment frees enough for the batch log, and nothing for Raft. */
  @Test
  void keepsIntactStateWhenTheStartFails() throws Exception {
    try (var volume = new SmallVolume(directory);
        var cluster = new LocalCluster(volume.getRoot(), 3)) {
      cluster.startAndWait(0, 1, 2);
      storeDefinition(cluster.getNode(0), "view", 10);
      cluster.close();

      for (int index = 0; index < 3; index++) {
        int nodeIndex = index;
        // Leaves one empty segment. Ratis deletes its lock file when the process exits.
        for (Path file : findFiles(cluster.getDataDirectory(index), "in_use.lock|0*1.segment")) {
          Files.delete(file);
        }
        volume.fillSpace();
        assertThatThrownBy(() -> cluster.startNode(nodeIndex)).isInstanceOf(IOException.class);
      }
      volume.freeSpace();

      assertRecovery(cluster);
    }
  }

  /** KC29: Ratis asks for the snapshot again after every entry, and logs each failure. */
  @Test
  void pausesAfterAFailedSnapshot() throws Exception {
    var encodingCount = new AtomicInteger();
    var machine =
        new CountingMachine() {
          @Override
          public byte[] encodeModel(SortedMap<Long, Integer> model, int writeFormat) {
            encodingCount.incrementAndGet();
            return super.encodeModel(model, writeFormat);
          }
        };
    try (var volume = new SmallVolume(directory);
        var cluster = new LocalCluster(volume.getRoot(), 1);
        var admin = cluster.connectAdmin()) {
      cluster.startNode(0, machine);
      cluster.startAndWait();
      waitUntil("the spare segment is allocated", () -> hasSpareSegments(cluster));
      volume.fillSpace();
      long startNanos = System.nanoTime();

      for (int count = 0; count < 400; count++) {
        admin.setExplorationPaused(false);
      }

      // The first status also encodes the model.
      long maximumCount = 3 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() / 10;
      assertThat(encodingCount).hasValueBetween(2, (int) maximumCount);
      volume.freeSpace();
      while (findFiles(cluster.getDataDirectory(0), "snapshot.*md5").isEmpty()) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isLessThan(TIMEOUT.multipliedBy(2));
        admin.setExplorationPaused(false);
        Thread.sleep(200);
      }
    }
  }

  private static void assertRecovery(LocalCluster cluster) throws Exception {
    assertThat(findFiles(cluster.getDataDirectory(0).getParent(), "raft.quarantined.*")).isEmpty();
    cluster.startAndWait(0, 1, 2);
    assertThat(readDefinitionKeys(cluster.getNode(0))).containsExactly("view");
    cluster.commitRecords(0, 1);
    cluster.assertRecordsTrainedOnce();
  }
}
