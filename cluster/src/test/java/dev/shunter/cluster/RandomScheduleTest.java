package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded schedules of overlapping faults on real Ratis servers, under load. The properties
 * schedule.firstSeed and schedule.seedCount select the seeds; threads make the timing vary.
 */
class RandomScheduleTest {
  private static final int FAULT_COUNT = 12;

  @TempDir Path directory;

  /** The nodes that have lost their disks and have not been ready since. */
  private final Set<Integer> unrepairedNodes = new HashSet<>();

  private final Set<Integer> backedUpNodes = new HashSet<>();

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("schedule.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("schedule.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsRecordsAndVersions(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    int memberCount = seed % 2 == 0 ? 3 : 5;
    try (var cluster = new LocalCluster(directory, memberCount)) {
      cluster.createProxies();
      cluster.startAndWait(IntStream.range(0, memberCount).toArray());
      try (var _ = BackgroundLoad.startToleratingRefusals(cluster)) {
        for (int count = 0; count < FAULT_COUNT; count++) {
          injectFault(cluster, random);
          Thread.sleep(random.nextLong(random.nextBoolean() ? 300 : 4000));
        }
      }
      cluster.partitionNodes(Set.of());
      cluster.startAndWait(
          IntStream.range(0, memberCount)
              .filter(index -> cluster.getNode(index) == null)
              .toArray());
      for (int index = 0; index < memberCount; index++) {
        int nodeIndex = index;
        waitUntil("node" + index + " commits", () -> cluster.tryCommitRecord(nodeIndex));
        assertThat(cluster.getDataDirectory(index).resolve("raft.quarantined"))
            .as("a diverged log")
            .doesNotExist();
      }
      cluster.assertRecordsTrainedOnce();
    }
  }

  private void injectFault(LocalCluster cluster, SplittableRandom random) throws IOException {
    int memberCount = cluster.getMembers().size();
    unrepairedNodes.removeIf(
        index -> cluster.getNode(index) != null && cluster.getNode(index).isReady());
    if (random.nextBoolean()) {
      cluster.partitionNodes(
          random.ints(random.nextInt(3), 0, memberCount).boxed().collect(Collectors.toSet()));
    }
    for (int index = 0; index < memberCount; index++) {
      if (cluster.getNode(index) != null && random.nextInt(memberCount + 1) == 0) {
        cluster.stopNode(index);
        replaceOrBackUpDisk(cluster, index, random);
      }
      if (cluster.getNode(index) == null && random.nextInt(4) > 0) {
        cluster.startNode(index);
      }
    }
  }

  private void replaceOrBackUpDisk(LocalCluster cluster, int index, SplittableRandom random)
      throws IOException {
    if (unrepairedNodes.size() >= cluster.getMembers().size() / 2 || random.nextInt(3) == 0) {
      cluster.backUpDisk(index);
      backedUpNodes.add(index);
      return;
    }
    unrepairedNodes.add(index);
    if (random.nextInt(4) > 0 && backedUpNodes.contains(index)) {
      cluster.restoreDisk(index);
    } else {
      cluster.wipeDisk(index);
    }
  }
}
