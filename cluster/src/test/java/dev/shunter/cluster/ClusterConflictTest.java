package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.admin.ClusterAdmin.DefinitionCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Related clusters whose members do not all list or reach one another. */
class ClusterConflictTest {
  private static final Set<String> LOST_NAMES = Set.of("node1", "node2");

  @TempDir Path directory;

  /** OPS309 */
  @Test
  void handsOverRecordsToALeaderThatTheLostMemberDoesNotList() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = connectAdmin(cluster, 0, TIMEOUT)) {
      separateFirstNode(cluster);
      cluster.commitRecords(1, 20);
      cluster.stopNode(2);
      recoverWithReplacementLeader(cluster, admin);

      cluster.repairLinks();

      cluster.waitForRefusal(1, "the cluster has all its observations");
      admin.addMember(cluster.getMembers().get(1));
      cluster.assertRecordsTrainedOnce();
    }
  }

  /** OPS308 */
  @Test
  void keepsAClusterWhoseLeaderTheOtherOneDoesNotList() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = connectAdmin(cluster, 0, TIMEOUT)) {
      separateFirstNode(cluster);
      recoverWithReplacementLeader(cluster, admin);
      cluster.repairLinks();
      waitForConflict(cluster, 0, 1, 2);

      admin.keepCluster("node0");

      assertThat(cluster.getDataDirectory(1).resolve("raft.quarantined")).exists();
      assertThat(cluster.getDataDirectory(2).resolve("raft.quarantined")).exists();
      cluster.commitRecords(0, 1);
    }
  }

  /** LIM24, OPS308 */
  @Test
  void movesNoFollowerWhileOnlyAnotherMemberReachesTheOtherLeader() throws Exception {
    try (var cluster = new LocalCluster(directory, 5);
        var admin = connectAdmin(cluster, 0, TIMEOUT);
        var shortAdmin = connectAdmin(cluster, 0, Duration.ofSeconds(5))) {
      recoverFirstTwoNodes(cluster, admin);
      cluster.repairLinks();
      for (int index = 0; index < 2; index++) {
        cluster.waitForRefusal(index, "one with node2, node3, node4;");
      }
      int otherLeader = waitForLeader(cluster, 2, 3, 4);
      cluster.cutLink(waitForLeader(cluster, 0, 1), otherLeader);

      assertThatThrownBy(() -> shortAdmin.keepCluster("node0")).isInstanceOf(IOException.class);

      for (int index = 2; index < 5; index++) {
        assertThat(cluster.getDataDirectory(index).resolve("raft.quarantined")).doesNotExist();
      }
      cluster.repairLinks();
      admin.keepCluster("node0");
      cluster.commitRecords(0, 1);
    }
  }

  /** OPS1120: `keep` advises `add`, so `add` must not just advise `keep`. */
  @Test
  void namesTheStepsThatKeepAClusterThatRestartedBesideAServingOne() throws Exception {
    Set<String> lostNames = Set.of("node2", "node3", "node4");
    try (var cluster = new LocalCluster(directory, 5);
        var admin = connectAdmin(cluster, 0, TIMEOUT)) {
      recoverFirstTwoNodes(cluster, admin);
      cluster.stopNode(0);
      cluster.stopNode(1);
      cluster.repairLinks();
      cluster.cutLink(0, 1);
      for (int index = 0; index < 2; index++) {
        cluster.startNode(index, new CountingMachine(), lostNames);
        cluster.waitForRefusal(index, "is not a member of the cluster of node2, node3, node4");
      }
      cluster.repairLinks();
      waitForLeader(cluster, 0, 1);

      assertThatThrownBy(() -> admin.addMember(cluster.getMembers().get(2)))
          .hasMessageContaining("to keep it, stop node2");

      for (int index = 2; index < 5; index++) {
        cluster.stopNode(index);
      }
      // The command is refused until the leader has noticed those stops.
      waitUntil(
          "the kept cluster serves",
          () ->
              catchThrowable(
                      () -> {
                        admin.keepCluster("node0");
                        cluster.getNode(0).beginStatement().finish();
                      })
                  == null);
    }
  }

  /** CORE123 */
  @Test
  void refusesToKeepAClusterThatAnEarlierCommandHasDropped() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var firstAdmin = connectAdmin(cluster, 0, TIMEOUT);
        var admin = cluster.connectAdmin()) {
      separateFirstNode(cluster);
      firstAdmin.forceRecovery(LOST_NAMES, 0);
      cluster.repairLinks();
      waitForConflict(cluster, 0, 1, 2);
      waitForLeader(cluster, 1, 2);
      assertThat(firstAdmin.listRivalMembers(firstAdmin.listMembers()))
          .extracting(status -> status.member().name())
          .containsAll(LOST_NAMES);
      // OPS623.
      assertThat(firstAdmin.listRivalMembers(firstAdmin.listMembers()))
          .filteredOn(status -> status.member().name().equals("node0"))
          .noneMatch(MemberStatus::isLeader);

      admin.keepCluster("node1");

      assertThatThrownBy(() -> admin.keepCluster("node0"))
          .hasMessageContaining("has dropped the cluster of node node0");
      cluster.stopNode(0);
      cluster.startAndWait(0);
      assertThatThrownBy(() -> admin.keepCluster("node0"))
          .hasMessageContaining("has dropped the cluster of node node0");
      admin.keepCluster("node1");
    }
  }

  /** LIM16 */
  @Test
  void refusesToDropAChangeOfAProtectedDefinition() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var firstAdmin = connectAdmin(cluster, 0, TIMEOUT);
        var admin = cluster.connectAdmin()) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      LocalCluster.storeDefinition(cluster.getNode(0), "/accounts/changed", 2);
      LocalCluster.storeDefinition(cluster.getNode(0), "/accounts/unchanged", 2);
      SplitBrainTest.isolateNewNode(cluster, 0, 1);
      LocalCluster.storeDefinition(cluster.getNode(1), "/accounts/changed", 1);
      LocalCluster.storeDefinition(cluster.getNode(1), "view", 1);
      cluster.waitForRefusal(0, "waits for node1, node2");
      firstAdmin.forceRecovery(LOST_NAMES, 0);
      cluster.repairLinks();
      waitForConflict(cluster, 0, 1, 2);
      cluster.waitForRefusal(0, "one with node1, node2;");
      List<String> keys = new ArrayList<>();

      assertThatThrownBy(() -> admin.keepCluster("node0", createCheck(keys)))
          .hasMessageContaining("may have revoked rights");
      assertThat(keys).containsExactly("/accounts/changed", "view");

      keys.clear();
      admin.keepCluster("node1", createCheck(keys));
      assertThat(keys).as("the dropped cluster has changed nothing").isEmpty();
      assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(1))).contains("view");
    }
  }

  static DefinitionCheck createCheck(List<String> differingKeys) {
    return new DefinitionCheck(Set.of("/accounts/"), differingKeys::addAll);
  }

  private static ClusterAdmin connectAdmin(LocalCluster cluster, int index, Duration timeout)
      throws IOException {
    return new ClusterAdmin(cluster.getMembers().subList(index, index + 1), null, timeout);
  }

  private static void separateFirstNode(LocalCluster cluster) throws Exception {
    cluster.createProxies();
    cluster.startAndWait(0, 1, 2);
    SplitBrainTest.isolateNewNode(cluster, 0, 1);
    cluster.waitForRefusal(0, "waits for node1, node2");
  }

  private static void recoverFirstTwoNodes(LocalCluster cluster, ClusterAdmin admin)
      throws Exception {
    cluster.createProxies();
    cluster.startAndWait(0, 1, 2, 3, 4);
    cluster.partitionNodes(Set.of(0, 1));
    cluster.waitForRefusal(0, "waits for node2, node3, node4");
    cluster.waitForRefusal(1, "waits for node2, node3, node4");
    cluster.waitForHeartbeats(0, MemberStatus.State.NO_QUORUM);
    cluster.waitForHeartbeats(1, MemberStatus.State.NO_QUORUM);
    admin.forceRecovery(Set.of("node2", "node3", "node4"), 0);
  }

  private static void recoverWithReplacementLeader(LocalCluster cluster, ClusterAdmin admin)
      throws Exception {
    admin.forceRecovery(LOST_NAMES, 0);
    cluster.configureMember();
    cluster.configureMember();
    for (int index = 3; index < 5; index++) {
      cluster.startNode(index, new CountingMachine(), LOST_NAMES);
      admin.addMember(cluster.getMembers().get(index));
    }
    cluster.stopNode(0);
    waitForLeader(cluster, 3, 4);
    cluster.startNode(0, new CountingMachine(), LOST_NAMES);
    assertThat(cluster.getNode(0).waitUntilReady(TIMEOUT)).isTrue();
  }

  private static int waitForLeader(LocalCluster cluster, int... indexes) throws Exception {
    int[] leader = new int[1];
    waitUntil(
        "one of the nodes leads",
        () -> {
          leader[0] =
              IntStream.of(indexes)
                  .filter(index -> cluster.getNode(index).isLeader())
                  .findAny()
                  .orElse(-1);
          return leader[0] >= 0;
        });
    return leader[0];
  }

  private static void waitForConflict(LocalCluster cluster, int... indexes) throws Exception {
    for (int index : indexes) {
      cluster.waitForRefusal(index, "shunter cluster keep");
    }
  }
}
