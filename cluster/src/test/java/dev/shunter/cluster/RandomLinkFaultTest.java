package dev.shunter.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * P2 on real Ratis servers, under faults of single links and of processes that are not repaired.
 * The properties of {@link RandomScheduleTest} select the seeds.
 */
class RandomLinkFaultTest {
  private static final int MEMBER_COUNT = 5;
  private static final int FAULT_COUNT = 8;
  private static final Duration TRAINING_LIMIT = Duration.ofSeconds(30);

  private final List<String> faults = new ArrayList<>();

  /** CORE52 */
  @ParameterizedTest
  @MethodSource("dev.shunter.cluster.RandomScheduleTest#listSeeds")
  void trainsWhileAnyMemberAcceptsStatements(long seed, @TempDir Path directory) throws Exception {
    var random = new SplittableRandom(seed);
    try (var cluster = new LocalCluster(directory, MEMBER_COUNT)) {
      cluster.createProxies();
      cluster.startAndWait(IntStream.range(0, MEMBER_COUNT).toArray());
      try (var _ = BackgroundLoad.startToleratingRefusals(cluster, Duration.ofMillis(100))) {
        for (int count = 0; count < FAULT_COUNT; count++) {
          injectFault(cluster, random);
          Thread.sleep(random.nextLong(random.nextBoolean() ? 300 : 3000));
          if (count % 2 == 1) {
            assertRecordsTrainedInTime(cluster, seed);
          }
        }
      }
    }
  }

  private void injectFault(LocalCluster cluster, SplittableRandom random) throws IOException {
    int first = random.nextInt(MEMBER_COUNT);
    int second = (first + random.nextInt(1, MEMBER_COUNT)) % MEMBER_COUNT;
    switch (random.nextInt(6)) {
      case 0, 1 -> {
        faults.add("cut %d-%d".formatted(first, second));
        cluster.cutLink(first, second);
      }
      case 2, 3 -> {
        faults.add("hold %d>%d".formatted(first, second));
        cluster.setDirectionHeld(first, second, true);
      }
      default -> {
        if (cluster.getNode(first) != null) {
          faults.add("stop " + first);
          cluster.stopNode(first);
        }
        if (random.nextInt(3) > 0) {
          faults.add("start " + first);
          cluster.startNode(first);
        }
      }
    }
  }

  /** A member that refuses statements is exempt, since it may have no majority. */
  private void assertRecordsTrainedInTime(LocalCluster cluster, long seed)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    int recordCount = cluster.countAcknowledgedRecords();
    while (IntStream.range(0, MEMBER_COUNT)
        .filter(index -> cluster.getNode(index) != null)
        .filter(index -> cluster.getNode(index).findConnectionRefusal().isEmpty())
        .anyMatch(index -> cluster.countConfirmedRecords(index) <= recordCount)) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("training delay of seed %d, after %s", seed, faults)
          .isLessThan(TRAINING_LIMIT);
      Thread.sleep(100);
    }
  }
}
