package dev.shunter.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.admin.ClusterAdmin;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's probe file is a named pipe, whose opening blocks as on a hung disk. */
class HungDiskMembershipTest {
  @TempDir Path directory;

  /** HIST1001 */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAMemberWhoseDiskHangs(boolean isLeader) throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0, 1, 2);
      int hungIndex = (cluster.findLeader() + (isLeader ? 0 : 1)) % 3;
      Member added = startFourthNode(cluster);
      try (var _ = blockProbe(cluster, hungIndex)) {
        LocalCluster.waitUntil(
            "another member reports the disk",
            () ->
                cluster.getNode((hungIndex + 1) % 3).getMembers().stream()
                    .map(status -> String.valueOf(status.refusal()))
                    .anyMatch(refusal -> refusal.contains("the disk of node" + hungIndex)));

        admin.replaceMember("node" + hungIndex, added);

        assertThat(admin.listMembers())
            .extracting(status -> status.member().name())
            .hasSize(3)
            .contains(added.name())
            .doesNotContain("node" + hungIndex);
      }
    }
  }

  /** OPS1123. The command starts before the heartbeats report the disk. */
  @Test
  void refusesAnAdditionBesideADiskThatHasJustHung() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = new ClusterAdmin(cluster.getMembers(), null, Duration.ofSeconds(10))) {
      cluster.startAndWait(0, 1, 2);
      int hungIndex = (cluster.findLeader() + 1) % 3;
      Member added = startFourthNode(cluster);
      try (var _ = blockProbe(cluster, hungIndex)) {
        assertThatThrownBy(() -> admin.addMember(added)).isInstanceOf(IOException.class);

        assertThat(cluster.getNode(hungIndex).getMembers()).hasSize(3);
      }
    }
  }

  /** OPS1123 */
  @Test
  void refusesARemovalBesideADiskThatHasJustHung() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0, 1, 2);
      int leader = cluster.findLeader();
      try (var _ = blockProbe(cluster, (leader + 1) % 3)) {
        assertThatThrownBy(() -> admin.removeMember("node" + (leader + 2) % 3))
            .hasMessageContaining("no majority");
      }
    }
  }

  private static Member startFourthNode(LocalCluster cluster) throws Exception {
    Member member = cluster.configureMember();
    cluster.startNode(3);
    cluster.waitForRefusal(3, "is not a member");
    return member;
  }

  /** Blocks the probes of the node {@code index} until the result is closed. */
  private AutoCloseable blockProbe(LocalCluster cluster, int index) throws Exception {
    Path pipe = directory.resolve("pipe");
    Path probe = cluster.getDataDirectory(index).resolve("probe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Files.move(pipe, probe, StandardCopyOption.ATOMIC_MOVE);
    return () -> {
      try (var _ = new RandomAccessFile(probe.toFile(), "rw")) {
        Files.delete(probe);
      }
    };
  }
}
