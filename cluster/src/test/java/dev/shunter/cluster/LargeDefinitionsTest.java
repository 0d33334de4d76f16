package dev.shunter.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.admin.Backups;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Definitions of 200,000 keys and 48 MB, which exceed both a Raft entry and a message. */
class LargeDefinitionsTest {
  private static final int CHANGE_COUNT = 5;
  private static final int KEYS_PER_CHANGE = 40_000;

  private final Map<String, byte[]> expectedValues = new HashMap<>();

  @Test
  void surviveARelayAForcedRecoveryARestartAndARestore(@TempDir Path directory) throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 3;
      cluster.cutLink(leader, follower);
      for (int index = 0; index < CHANGE_COUNT; index++) {
        commitChange(cluster.getNode(follower), new SplittableRandom(index));
      }
      assertValues(cluster.getNode(follower));
      // Only its own Raft log lets it recover.
      cluster.stopNode(follower);
      cluster.startAndWait(follower);
      cluster.repairLinks();

      stopAndWipe(cluster, leader, (leader + 2) % 3);
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index);
      }
      for (int index = 0; index < 3; index++) {
        cluster.waitForRefusal(index, "have lost their data");
      }
      admin.forceRecovery(Set.of(), 0);
      assertValues(cluster.getNode(leader));

      Path file = directory.resolve("backup");
      Backups.writeFile(file, admin.readBackup());
      stopAndWipe(cluster, 0, 1, 2);
      cluster.restoreBackup(0, file, 0);
      cluster.startAndWait(0, 1, 2);
      assertValues(cluster.getNode(2));
    }
  }

  private static void stopAndWipe(LocalCluster cluster, int... wipedIndexes) throws IOException {
    IntStream.range(0, 3).forEach(cluster::stopNode);
    for (int index : wipedIndexes) {
      cluster.wipeDisk(index);
    }
  }

  private void commitChange(ClusterNode<?> node, SplittableRandom random) {
    Map<String, byte[]> changes = new HashMap<>();
    changes.put("long key/".repeat(10_000) + random.nextLong(), new byte[] {1});
    while (changes.size() < KEYS_PER_CHANGE) {
      byte[] value = new byte[210];
      random.nextBytes(value);
      changes.put("section/" + random.nextLong(), value);
    }
    DefinitionStore store = node.getDefinitionStore();
    assertThat(store.changeDefinitions(store.getDefinitions().getRevision(), changes)).isTrue();
    expectedValues.putAll(changes);
  }

  private void assertValues(ClusterNode<?> node) {
    node.beginStatement().finish();
    Map<String, byte[]> values = node.getDefinitionStore().getDefinitions().values();
    long equalCount =
        values.entrySet().stream()
            .filter(entry -> Arrays.equals(entry.getValue(), expectedValues.get(entry.getKey())))
            .count();
    assertThat(equalCount).isEqualTo(expectedValues.size()).isEqualTo(values.size());
  }
}
