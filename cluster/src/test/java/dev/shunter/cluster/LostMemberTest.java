package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.admin.Backups;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Forced recoveries whose lost members still run, or that were interrupted. */
class LostMemberTest {
  /** Follows more segments than a log always retains. */
  private static final String LATE_SEGMENT_NAME = "0+10.segment";

  @TempDir Path directory;
  private LocalCluster cluster;
  private ClusterAdmin admin;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new LocalCluster(directory, 3);
    admin = cluster.connectAdmin();
    cluster.createProxies();
    cluster.startAndWait(0, 1, 2);
  }

  @AfterEach
  void stopCluster() throws IOException {
    admin.close();
    cluster.close();
  }

  /** CORE110 */
  @Test
  void handsOverEveryRecordToTheClusterOfARemovedCoordinator() throws Exception {
    cluster.partitionNodes(Set.of(0));
    cluster.waitForRefusal(0, "waits for node1, node2");
    admin.removeMember("node0");
    commitLargeRecords(1);
    forceRecoveryOfFirstNode();

    keepClusterOf(0);

    cluster.stopNode(2);
    admin.addMember(cluster.getMembers().get(1));
    cluster.assertRecordsTrainedOnce();
  }

  /** CORE110 */
  @Test
  void handsOverEveryRecordToTheAbandonedMajority() throws Exception {
    forceRecoveryOfFirstNode();
    commitLargeRecords(0);

    keepClusterOf(1);

    cluster.assertRecordsTrainedOnce();
  }

  @Test
  void deletesTheRecordsForALostMemberOnceItIsForgotten() throws Exception {
    assertThatThrownBy(() -> admin.forgetMember("node2"))
        .hasMessage("node2 is not among the removed members []");
    cluster.stopNode(2);
    waitUntil("node2 is unreachable", () -> cluster.getNode(0).listReachablePeers().size() == 1);
    admin.removeMember("node2");
    admin.removeMember("node1");
    cluster.stopNode(1);
    commitLargeRecords(0);
    assertThat(admin.listLostNames(admin.listMembers())).containsExactly("node2");
    List<Path> segments = LocalCluster.findFiles(cluster.getDataDirectory(0), ".*segment");
    assertThat(segments.getFirst()).hasFileName("0000000000000000.segment");

    admin.forgetMember("node2");

    assertThat(admin.listLostNames(admin.listMembers())).isEmpty();
    waitUntil(
        "the first segment is deleted",
        () -> {
          cluster.commitRecords(0, 4);
          return Files.notExists(segments.getFirst());
        });
  }

  @Test
  @KnownBug(id = "CORE111", symptom = "version of the abandoned majority")
  void lowersNoVersionOnAnAbandonedMajorityBehindAPartition() throws Exception {
    forceRecoveryOfFirstNode();
    long recoveredVersion = cluster.getNode(0).beginStatement().finish().version();

    assertThat(cluster.getNode(1).beginStatement().finish().version())
        .as("version of the abandoned majority")
        .isGreaterThanOrEqualTo(recoveredVersion);
  }

  /** CORE112. A restore writes the disk of a coordinator that has told no participant. */
  @Test
  void completesAnInterruptedRecovery() throws Exception {
    cluster.commitRecords(0, 5);
    Path file = directory.resolve("backup");
    Backups.writeFile(file, admin.readBackup());
    for (int index = 0; index < 3; index++) {
      cluster.stopNode(index);
    }
    cluster.wipeDisk(0);
    cluster.restoreBackup(0, file, 0);
    for (int index = 0; index < 3; index++) {
      cluster.startNode(index);
    }
    cluster.waitForRefusal(0, "node1, node2 belong to another cluster");
    cluster.waitForRefusal(1, "node0 belong to another cluster");
    try (var shortAdmin = new ClusterAdmin(cluster.getMembers(), null, Duration.ofSeconds(3))) {
      assertThatThrownBy(() -> shortAdmin.addMember(cluster.getMembers().get(1)))
          .hasMessage("the cluster has no leader");
      assertThatThrownBy(() -> shortAdmin.keepCluster("node1"))
          .hasMessageContaining("only a cluster with a majority");
    }

    admin.keepCluster("node0");

    cluster.startAndWait();
    cluster.commitRecords(1, 5);
    cluster.assertRecordsTrainedOnce();
  }

  private void forceRecoveryOfFirstNode() throws Exception {
    cluster.partitionNodes(Set.of(0));
    cluster.waitForRefusal(0, "waits for node1, node2");
    try (var minorityAdmin = new ClusterAdmin(cluster.getMembers().subList(0, 1), null, TIMEOUT)) {
      minorityAdmin.forceRecovery(Set.of("node1", "node2"), 0);
    }
  }

  private void keepClusterOf(int index) throws Exception {
    cluster.partitionNodes(Set.of());
    for (int other = 0; other < 3; other++) {
      cluster.waitForRefusal(other, "shunter cluster keep");
    }
    admin.keepCluster("node" + index);
  }

  /** Returns after the versions at which the first records could have been deleted. */
  private void commitLargeRecords(int index) throws Exception {
    cluster.setRecordSize(ClusterNode.MAXIMUM_RECORD_SIZE);
    while (LocalCluster.findFiles(
            cluster.getDataDirectory(index).resolve("batches"), LATE_SEGMENT_NAME)
        .isEmpty()) {
      cluster.commitRecords(index, 4);
      Thread.sleep(10);
    }
    cluster.setRecordSize(Long.BYTES);
    for (int count = 0; count < 4; count++) {
      cluster.commitRecords(index, 1);
      waitUntil(
          "the records are trained",
          () -> cluster.countConfirmedRecords(index) == cluster.countAcknowledgedRecords());
    }
  }
}
