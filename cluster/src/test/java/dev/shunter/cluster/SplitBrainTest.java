package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real Ratis servers in situations where a second history could begin. */
class SplitBrainTest {
  private static final Duration REFUSAL_DURATION = Duration.ofSeconds(8);

  @TempDir Path directory;

  @Test
  void keepsRemovedMembersFromFormingAMajorityWithAWipedOne() throws Exception {
    try (var cluster = new LocalCluster(directory, 5);
        var admin = cluster.connectAdmin()) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2, 3, 4);
      cluster.stopNode(3);
      cluster.stopNode(4);
      removeMember(admin, "node3");
      removeMember(admin, "node4");
      cluster.commitRecords(2, 20);

      cluster.partitionNodes(Set.of(0, 1));
      cluster.stopNode(2);
      cluster.wipeDisk(2);
      for (int index = 2; index < 5; index++) {
        cluster.startNode(index);
      }
      cluster.commitRecords(0, 20);
      assertThat(cluster.getNode(3).waitUntilReady(REFUSAL_DURATION)).isFalse();
      cluster.waitForRefusal(2, "waits for node0, node1;");

      cluster.partitionNodes(Set.of());
      cluster.waitForRefusal(3, "it was removed");
      assertThat(cluster.getNode(2).waitUntilReady(TIMEOUT)).isTrue();
      assertThat(admin.listMembers()).hasSize(3);
      cluster.stopNode(3);
      cluster.stopNode(4);
      cluster.assertRecordsTrainedOnce();
    }
  }

  @Test
  void fencesAMajorityThatAnOperatorAbandonedAndMergesItsRecords() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = new ClusterAdmin(List.of(cluster.getMembers().getFirst()), null, TIMEOUT)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      cluster.commitRecords(0, 20);
      assertThatThrownBy(() -> admin.forceRecovery(Set.of(), 0))
          .hasMessageContaining("needs no recovery");
      cluster.partitionNodes(Set.of(0));
      cluster.commitRecords(1, 20);
      waitUntil("the majority has trained", () -> cluster.countConfirmedRecords(1) == 40);
      cluster.commitRecords(1, 1);

      cluster.waitForRefusal(0, "waits for node1, node2");
      assertThatThrownBy(() -> admin.forceRecovery(Set.of("node1"), 0))
          .hasMessageContaining("exactly the missing members [node1, node2]");
      admin.forceRecovery(Set.of("node1", "node2"), 0);
      cluster.commitRecords(0, 20);

      cluster.partitionNodes(Set.of());
      waitForConflict(cluster);
      admin.keepCluster("node0");
      cluster.waitForRefusal(1, "the cluster has all its observations");
      cluster.waitForRefusal(2, "the cluster has all its observations");
      admin.addMember(cluster.getMembers().get(1));
      admin.addMember(cluster.getMembers().get(2));
      cluster.commitRecords(2, 20);
      cluster.assertRecordsTrainedOnce();
    }
  }

  /**
   * Cuts off a node of a cluster that has just started. Until then, the node at {@code
   * servingIndex} may have had its majority only with that node.
   */
  static void isolateNewNode(LocalCluster cluster, int isolatedIndex, int servingIndex)
      throws Exception {
    cluster.partitionNodes(Set.of(isolatedIndex));
    var node = cluster.getNode(servingIndex);
    waitUntil(
        "the other nodes are a majority",
        () -> !node.listReachablePeers().contains("node" + isolatedIndex) && node.isReady());
  }

  private static void waitForConflict(LocalCluster cluster) throws InterruptedException {
    for (int index = 0; index < 3; index++) {
      cluster.waitForRefusal(index, "shunter cluster keep");
    }
  }

  /** CORE100 */
  @Test
  void refusesUntilAnOperatorKeepsTheEarlierClusterAndLowersNoVersion() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var minorityAdmin = new ClusterAdmin(cluster.getMembers().subList(0, 1), null, TIMEOUT);
        var admin = cluster.connectAdmin()) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      isolateNewNode(cluster, 0, 1);
      LocalCluster.storeDefinition(cluster.getNode(1), "earlier", 10);
      cluster.waitForRefusal(0, "waits for node1, node2");
      minorityAdmin.forceRecovery(Set.of("node1", "node2"), 0);
      LocalCluster.storeDefinition(cluster.getNode(0), "later", 10);
      cluster.commitRecords(0, 20);
      long laterVersion = cluster.getNode(0).getCurrentModel().version();

      cluster.partitionNodes(Set.of());
      waitForConflict(cluster);
      assertThatThrownBy(() -> admin.addMember(cluster.getMembers().get(1)))
          .hasMessageContaining("shunter cluster keep");
      waitUntil(
          "the conflict is committed",
          () -> cluster.getNode(1).getCurrentModel().version() > laterVersion);
      for (int index = 0; index < 3; index++) {
        cluster.stopNode(index);
      }
      cluster.wipeDisk(0);
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index);
      }
      waitForConflict(cluster);

      admin.keepCluster("node1");
      assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(0))).containsExactly("earlier");
      cluster.commitRecords(0, 1);
      assertThat(cluster.getDataDirectory(1).resolve("raft.quarantined")).doesNotExist();
    }
  }

  /** CORE122: the links hold each leader's move request until the other leader has sent its own. */
  @Test
  void retainsOneClusterIfOperatorsKeepBothConcurrently() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var minorityAdmin = new ClusterAdmin(cluster.getMembers().subList(0, 1), null, TIMEOUT);
        var admin = cluster.connectAdmin()) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      LocalCluster.storeDefinition(cluster.getNode(0), "view", 10);
      cluster.partitionNodes(Set.of(0));
      cluster.waitForRefusal(0, "waits for node1, node2");
      minorityAdmin.forceRecovery(Set.of("node1", "node2"), 0);
      cluster.partitionNodes(Set.of());
      waitForConflict(cluster);

      for (int index = 1; index < 3; index++) {
        cluster.setDirectionHeld(0, index, true);
        cluster.setDirectionHeld(index, 0, true);
      }
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        var first = executor.submit(() -> catchThrowable(() -> minorityAdmin.keepCluster("node0")));
        var second = executor.submit(() -> catchThrowable(() -> admin.keepCluster("node1")));
        Thread.sleep(Duration.ofSeconds(1));
        cluster.repairLinks();
        assertThat(Stream.of(first.get(), second.get()).filter(Objects::nonNull))
            .isNotEmpty()
            .allSatisfy(
                failure ->
                    assertThat(failure)
                        .message()
                        .containsAnyOf("at the same time", "has dropped the cluster"));
        admin.keepCluster(second.get() == null ? "node1" : "node0");
      }

      assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(0))).containsExactly("view");
    }
  }

  /** CORE100 */
  @Test
  void keepsADisplacedClusterFromServingWhenTheOtherOneStops() throws Exception {
    try (var cluster = new LocalCluster(directory, 4);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0, 1, 2, 3);
      for (int first : new int[] {0, 2}) {
        cluster.close();
        cluster.startNode(first);
        cluster.startNode(first + 1);
        List<String> lostNames = List.of("node" + (2 - first), "node" + (3 - first));
        cluster.waitForRefusal(first, "waits for " + String.join(", ", lostNames) + ";");
        cluster.waitForRefusal(first + 1, "waits for " + String.join(", ", lostNames) + ";");
        admin.forceRecovery(Set.copyOf(lostNames), 0);
      }
      long servingVersion = cluster.getNode(2).getCurrentModel().version();

      cluster.startNode(0);
      cluster.waitForRefusal(0, "is not a member of the cluster of node2, node3");
      cluster.startNode(1);
      waitUntil(
          "the rivals are committed",
          () -> cluster.getNode(0).getCurrentModel().version() > servingVersion);
      cluster.commitRecords(2, 1);
      cluster.stopNode(2);
      cluster.stopNode(3);

      cluster.waitForRefusal(0, "shunter cluster keep");
    }
  }

  @Test
  void servesBesideALoneMemberOfTheEarlierClusterAndCollectsItsRecords() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      isolateNewNode(cluster, 2, 0);
      cluster.commitRecords(0, 20);
      waitUntil("the majority has trained", () -> cluster.countConfirmedRecords(0) == 20);
      cluster.stopNode(1);
      cluster.waitForRefusal(0, "reaches 1 of 3");
      cluster.waitForRefusal(2, "waits for node0, node1");
      admin.forceRecovery(Set.of("node0", "node1"), 0);

      try (var _ = new BackgroundLoad(cluster, 2)) {
        // The empty node hears the earlier cluster first, which still lists it.
        cluster.wipeDisk(1);
        cluster.startNode(1);
        cluster.waitForRefusal(1, "is recovering, and waits for node2");
        cluster.partitionNodes(Set.of());
        cluster.waitForRefusal(1, "it was removed");
        cluster.waitForRefusal(0, "the cluster of node2, and the cluster has all its observations");
      }
      assertThat(cluster.getDataDirectory(0).resolve("raft.quarantined")).doesNotExist();
      admin.addMember(cluster.getMembers().get(1));
      cluster.stopNode(0);
      cluster.assertRecordsTrainedOnce();
    }
  }

  /** CORE100: node 0 has the disk of a coordinator that died before any client used its cluster. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsItsViewsWhenTheCoordinatorOfAForcedRecoveryReturns(boolean isRemoved) throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var minorityAdmin = new ClusterAdmin(cluster.getMembers().subList(0, 1), null, TIMEOUT);
        var majorityAdmin = new ClusterAdmin(cluster.getMembers().subList(1, 3), null, TIMEOUT)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      cluster.partitionNodes(Set.of(0));
      cluster.waitForRefusal(0, "waits for node1, node2");
      minorityAdmin.forceRecovery(Set.of("node1", "node2"), 0);
      cluster.stopNode(0);
      cluster.partitionNodes(Set.of());
      if (isRemoved) {
        removeMember(majorityAdmin, "node0");
      }
      LocalCluster.storeDefinition(cluster.getNode(1), "view", 10);

      cluster.startNode(0);

      cluster.waitForRefusal(0, "is not a member of the cluster of node1, node2");
      assertThat(cluster.getNode(0).waitUntilReady(REFUSAL_DURATION)).isFalse();
      assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(1))).containsExactly("view");

      try (var admin = cluster.connectAdmin()) {
        admin.addMember(cluster.getMembers().getFirst());
      }
      assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(0))).containsExactly("view");
    }
  }

  /** CORE9, ADM1 */
  @Test
  void stopsTheOldProcessOfAMemberThatWasStartedElsewhere() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      cluster.commitRecords(2, 20);
      cluster.partitionNodes(Set.of(2));
      try (var successor = startSuccessor(cluster)) {
        assertThat(successor.waitUntilReady(TIMEOUT)).isTrue();

        cluster.partitionNodes(Set.of());
        cluster.waitForRefusal(
            2, "has stopped serving, because another process has started as node2");
        cluster.stopNode(0);
        LocalCluster.storeDefinition(successor, "view", 10);
        assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(1))).containsExactly("view");
      }
      cluster.waitForRefusal(1, "reaches 1 of 3 members");
      assertThat(cluster.getNode(2).waitUntilReady(REFUSAL_DURATION)).isFalse();

      cluster.stopNode(2);
      cluster.startAndWait(0, 2);
      assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(2))).containsExactly("view");
      cluster.assertRecordsTrainedOnce();
    }
  }

  /** CORE114 */
  @Test
  void stopsTheOldProcessAfterEveryPeerHasRestarted() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      cluster.partitionNodes(Set.of(2));
      try (var successor = startSuccessor(cluster)) {
        assertThat(successor.waitUntilReady(TIMEOUT)).isTrue();
        LocalCluster.storeDefinition(successor, "view", 10);
      }
      cluster.stopNode(0);
      cluster.stopNode(1);
      Files.writeString(cluster.getDataDirectory(0).resolve("claims"), "damaged");

      cluster.partitionNodes(Set.of());
      cluster.startNode(0);
      cluster.startNode(1);
      cluster.waitForRefusal(
          2, "has stopped serving, because another process has started as node2");

      cluster.stopNode(2);
      cluster.startAndWait(2);
      assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(2))).containsExactly("view");
    }
  }

  /** CORE16 */
  @Test
  void keepsTheLaterProcessIfAnEarlierOneHasNeverJoined() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      cluster.stopNode(2);
      cluster.partitionNodes(Set.of(2));
      cluster.startNode(2);
      assertThat(cluster.getNode(2).waitUntilReady(REFUSAL_DURATION)).isFalse();
      try (var successor = startSuccessor(cluster)) {
        assertThat(successor.waitUntilReady(TIMEOUT)).isTrue();

        cluster.partitionNodes(Set.of());
        cluster.waitForRefusal(2, "is suspended, because another process has started as node2");
        assertThat(cluster.getNode(2).waitUntilReady(REFUSAL_DURATION)).isFalse();
        LocalCluster.storeDefinition(successor, "view", 10);
      }
      cluster.startAndWait();
      assertThat(LocalCluster.readDefinitionKeys(cluster.getNode(2))).containsExactly("view");
    }
  }

  /** Starts node 2 at a new address, with an empty disk. */
  private ClusterNode<?> startSuccessor(LocalCluster cluster) throws IOException {
    List<Member> members = new ArrayList<>(cluster.getMembers());
    members.set(2, new Member("node2", "127.0.0.1", ReservedPorts.reservePort()));
    return new ReplicatedNode<>(
        new ClusterOptions("node2", directory.resolve("successor"), members, null),
        new CountingMachine());
  }

  /** The leader refuses until the others' heartbeats have told it that they are ready. */
  static void removeMember(ClusterAdmin admin, String name) throws InterruptedException {
    waitUntil(
        "the leader accepts the removal",
        () -> {
          try {
            admin.removeMember(name);
            return true;
          } catch (IOException e) {
            assertThat(e).hasMessageContaining("no majority");
            return false;
          }
        });
  }

  /** Advances the cluster, stops it, and starts only node 0, from its backup. */
  private static void assertRestoredNodeRefusesAlone(LocalCluster cluster) throws Exception {
    cluster.commitRecords(1, 20);
    cluster.assertRecordsTrainedOnce();
    cluster.commitRecords(1, 1);
    cluster.close();
    cluster.restoreDisk(0);
    cluster.startNode(0);
    assertThat(cluster.getNode(0).waitUntilReady(REFUSAL_DURATION)).isFalse();
  }

  /** ADM2 */
  @Test
  void distrustsTheRemovalsOnARestoredDisk() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0, 1, 2);
      for (int index = 1; index < 3; index++) {
        removeMember(admin, "node" + index);
      }
      cluster.stopNode(0);
      cluster.backUpDisk(0);
      cluster.startNode(0);
      for (int index = 1; index < 3; index++) {
        cluster.stopNode(index);
        cluster.startNode(index);
        admin.addMember(cluster.getMembers().get(index));
      }
      assertRestoredNodeRefusesAlone(cluster);
      cluster.waitForRefusal(0, "waits for node1, node2");

      cluster.startAndWait(1, 2);
      cluster.commitRecords(0, 1);
      cluster.assertRecordsTrainedOnce();
    }
  }

  @Test
  void restartsWithoutAReplacedMemberThatTheConfigurationStillLists() throws Exception {
    try (var cluster = new LocalCluster(directory, 4);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0, 1, 2, 3);
      cluster.stopNode(3);
      removeMember(admin, "node3");
      cluster.commitRecords(0, 5);
      cluster.close();

      cluster.startAndWait(0, 1, 2);
      cluster.assertRecordsTrainedOnce();
    }
  }

  @Test
  void electsNoLeaderFromADiskThatListsOneMember() throws Exception {
    try (var cluster = new LocalCluster(directory, 1)) {
      cluster.startAndWait(0);
      cluster.stopNode(0);
      cluster.backUpDisk(0);
      List<Member> added = List.of(cluster.configureMember(), cluster.configureMember());
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index);
      }
      try (var admin = cluster.connectAdmin()) {
        admin.addMember(added.getFirst());
        admin.addMember(added.getLast());
      }
      assertRestoredNodeRefusesAlone(cluster);
      assertThat(cluster.getNode(0).isLeader()).isFalse();
      cluster.startAndWait(1, 2);
      cluster.commitRecords(0, 1);
      cluster.assertRecordsTrainedOnce();
    }
  }
}
