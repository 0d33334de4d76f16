package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.readDefinitionKeys;
import static dev.shunter.cluster.LocalCluster.storeDefinition;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Links that are cut or slow between some members only. */
class PartialConnectivityTest {
  @TempDir Path directory;

  /** CORE12: Ratis checks its majority only while nothing is appended. */
  @Test
  void replacesALeaderThatReachesOnlyOneFollower() throws Exception {
    try (var cluster = new LocalCluster(directory, 4)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2, 3);
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 4;
      cluster
          .getNode(leader)
          .setBudget(new ExplorationBudget(1, 1000, 1, Map.of(), Duration.ofSeconds(1), 1000));
      cluster.commitRecords(follower, 5);
      cluster.cutLink(leader, (leader + 2) % 4);
      cluster.cutLink(leader, (leader + 3) % 4);

      cluster.commitRecords(follower, 20);

      waitUntil("the majority has trained", () -> cluster.countConfirmedRecords(follower) == 25);
    }
  }

  /** CORE52: the two other followers have longer logs, but reach only the center. */
  @Test
  void trainsIfOnlyAMemberWithAShorterLogReachesAMajority() throws Exception {
    try (var cluster = new LocalCluster(directory, 5)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2, 3, 4);
      int leader = cluster.findLeader();
      int center = (leader + 1) % 5;
      cluster.cutLink((leader + 2) % 5, (leader + 3) % 5);
      cluster.cutLink(leader, center);
      cluster.stopNode((leader + 4) % 5);
      storeDefinition(cluster.getNode(leader), "view", 10);
      cluster.cutLink(leader, (leader + 2) % 5);
      cluster.cutLink(leader, (leader + 3) % 5);

      cluster.commitRecords(center, 1);

      waitUntil("the record is trained", () -> cluster.countConfirmedRecords(center) == 1);
    }
  }

  /** CORE5: the follower gets the change from the other follower. */
  @Test
  void relaysDefinitionsToAFollowerThatIsCutOffFromTheLeader() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 3;
      cluster.cutLink(leader, follower);

      storeDefinition(cluster.getNode(leader), "view", 10);
      cluster.commitRecords(leader, 5);

      waitUntil("the follower has the model", () -> cluster.countConfirmedRecords(follower) == 5);
      assertThat(readDefinitionKeys(cluster.getNode(follower))).containsExactly("view");
    }
  }

  /** CORE90: the other follower forwards the change. */
  @Test
  void changesDefinitionsOnAFollowerThatIsCutOffFromTheLeader() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 3;
      cluster.cutLink(leader, follower);

      storeDefinition(cluster.getNode(follower), "view", 10);

      for (int index = 0; index < 3; index++) {
        assertThat(readDefinitionKeys(cluster.getNode(index))).containsExactly("view");
      }
    }
  }

  /**
   * CORE8: the entry takes longer than both the failure detector and the timeout of a small call.
   */
  @Test
  void catchesUpOverASlowLink() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      cluster.stopNode(2);
      storeDefinition(cluster.getNode(0), "view", 6 << 20);
      for (int index = 0; index < 2; index++) {
        cluster.getProxies(index, 2).forEach(proxy -> proxy.limitBandwidth(512 << 10));
      }

      cluster.startAndWait(2);

      assertThat(readDefinitionKeys(cluster.getNode(2))).containsExactly("view");
    }
  }
}
