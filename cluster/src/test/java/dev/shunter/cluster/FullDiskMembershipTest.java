package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.MemberStatus.State;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * OPS1360, OPS1551. The disk of node2 is full or nearly so, but its logs still have allocated
 * space.
 */
class FullDiskMembershipTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void refusesARemovalThatLeavesAFullDiskInTheMajority(int freeByteCount) throws Exception {
    try (var volume = new SmallVolume(Files.createDirectory(directory.resolve("volume")));
        var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      startWithFullDisk(cluster, volume, freeByteCount);

      assertThatThrownBy(() -> admin.removeMember("node1")).hasMessageContaining("no majority");

      volume.freeSpace();
      waitUntil("node2 has no problem", () -> !hasProblem(cluster));
      admin.removeMember("node1");
      assertThat(admin.listMembers()).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void reportsAFullDiskInTheStatus(int freeByteCount) throws Exception {
    try (var volume = new SmallVolume(Files.createDirectory(directory.resolve("volume")));
        var cluster = new LocalCluster(directory, 3)) {
      startWithFullDisk(cluster, volume, freeByteCount);

      waitUntil("node2 has a problem", () -> hasProblem(cluster));
    }
  }

  private static void startWithFullDisk(LocalCluster cluster, SmallVolume volume, int freeByteCount)
      throws Exception {
    Files.createSymbolicLink(
        cluster.getDataDirectory(2), Files.createDirectory(volume.getRoot().resolve("data")));
    cluster.startAndWait(0, 1, 2);
    cluster.commitRecords(2, 1);
    cluster.assertRecordsTrainedOnce();
    Path spareSegment = cluster.getDataDirectory(2).resolve("batches/0000000000000001.segment");
    waitUntil("the spare segment is allocated", () -> spareSegment.toFile().length() == 8 << 20);
    volume.fillSpace();
    volume.freeSpace(freeByteCount);
  }

  private static boolean hasProblem(LocalCluster cluster) {
    return cluster.getNode(0).getMembers().stream()
        .filter(status -> status.member().name().equals("node2"))
        .anyMatch(status -> status.state() != State.READY || status.refusal() != null);
  }
}
