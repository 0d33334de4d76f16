package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.waitUntil;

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
}
