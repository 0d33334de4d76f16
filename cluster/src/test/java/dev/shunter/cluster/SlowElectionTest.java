package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HIST720: each vote takes longer than the configured election timeout, as on a slow disk. */
class SlowElectionTest {
  @Test
  void electsALeaderAlthoughEachVoteIsLate(@TempDir Path directory) throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      int leader = cluster.findLeader();
      int first = (leader + 1) % 3;
      int second = (leader + 2) % 3;
      cluster.getProxies(first, second).forEach(proxy -> proxy.setLatency(Duration.ofMillis(1600)));

      cluster.partitionNodes(Set.of(leader));

      waitUntil(
          "a remaining member leads",
          () -> cluster.getNode(first).isLeader() || cluster.getNode(second).isLeader());
    }
  }
}
