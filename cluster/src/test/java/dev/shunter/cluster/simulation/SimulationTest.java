package dev.shunter.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.simulation.InvariantViolation.Invariant;
import dev.shunter.cluster.simulation.Simulation.Summary;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The properties simulation.firstSeed and simulation.seedCount select the seeds. */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 5000);
  private static final long SEED_LIMIT_PER_BUG = 5000;

  @Test
  void keepsEveryInvariantUnderFaults() {
    Summary total =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(SimulationTest::runSeed)
            .reduce(Summary::add)
            .orElseThrow();
    System.out.printf("%d seeds: %s%n", SEED_COUNT, total);
    assertThat(total.committedCount()).isPositive();
    assertThat(total.experimentCount()).isPositive();
  }

  @Test
  void repeatsARunFromItsSeed() {
    assertThat(runSeed(FIRST_SEED)).isEqualTo(runSeed(FIRST_SEED));
  }

  /** KC46: the added node waited for removed nodes, with which it exchanged no heartbeats. */
  @Test
  void recoversFromARestartDuringAnAdditionAfterAForcedRecovery() {
    assertThat(replaySeed(16_770).committedCount()).isPositive();
  }

  /**
   * A process that was moved to the new cluster stopped, because of its predecessor's claim there.
   */
  @Test
  void servesAfterAMoveToAClusterThatKnowsAnEarlierProcess() {
    assertThat(replaySeed(5889).committedCount()).isPositive();
  }

  /** CORE9: a replaced process, an empty disk and a restarted member formed a second history. */
  @Test
  void countsNoReplacedProcessAsAnIntactWitness() {
    assertThat(replaySeed(34_795).committedCount()).isPositive();
  }

  /** CORE110: the first cluster removed the coordinator, and deleted batches that its log lacks. */
  @Test
  void keepsBatchesForTheRemovedCoordinatorOfAForcedRecovery() {
    assertThat(replaySeed(51_036).committedCount()).isPositive();
  }

  /** CORE113: the delayed join of a crashed process made its intact disk count as lost. */
  @Test
  void ignoresTheDelayedJoinOfAnEarlierIncarnation() {
    assertThat(replaySeed(102_819).committedCount()).isPositive();
  }

  /** CORE140 */
  @Test
  void ignoresAJoinThatIsDelayedBeyondARemovalAndAnAddition() {
    assertThat(replaySeed(215_503).committedCount()).isPositive();
  }

  /** CORE141 */
  @Test
  void reportsNoConflictAfterEveryMemberHasServed() {
    assertThat(replaySeed(300_781).committedCount()).isPositive();
  }

  /** CORE114 */
  @Test
  void countsNoVoteOfAReplacedProcessAfterEveryPeerHasRestarted() {
    assertThat(replaySeed(119_252).committedCount()).isPositive();
  }

  /** CORE115: a delayed heartbeat confirmed a rival that had already been moved. */
  @Test
  void commitsNoConflictAfterTheOperatorHasEndedIt() {
    assertThat(replaySeed(117_210).committedCount()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGE_BEFORE_FSYNC, DURABILITY, 0",
    "QUORUM_TOO_SMALL, DURABILITY, 0",
    "NO_VERSION_WRITE_BACK, MONOTONIC_VERSIONS, 0",
    "NO_RECOVERY_BARRIER, DURABILITY, 0",
    "TRUST_RESTARTED_WITNESS, ONE_LOG, 0",
    "NO_ELECTION_TOKEN, NO_FORGOTTEN_VOTE, -5000"
  })
  void passesTheSeedThatDetectsAPlantedBug(PlantedBug bug, Invariant expected, long firstSeed) {
    long detectingSeed =
        LongStream.range(firstSeed, firstSeed + SEED_LIMIT_PER_BUG)
            .filter(seed -> findViolation(seed, bug).equals(Optional.of(expected)))
            .findFirst()
            .orElseThrow(() -> new AssertionError("no seed detects " + bug));
    assertThat(runSeed(detectingSeed).committedCount()).isPositive();
  }

  private static Summary runSeed(long seed) {
    try {
      return new Simulation(seed, PlantedBug.NONE).run();
    } catch (RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  /**
   * Runs a seed that has found a bug with every combination of the features that came later. Each
   * of them changes the schedule, so only one combination keeps that of the bug.
   */
  private static Summary replaySeed(long seed) {
    return IntStream.range(0, 8)
        .mapToObj(
            featureBits -> {
              var simulation = new Simulation(seed, PlantedBug.NONE);
              simulation.hasClaimWriteLatency = (featureBits & 1) != 0;
              simulation.detectsHungDisks = (featureBits & 2) != 0;
              if ((featureBits & 4) == 0) {
                simulation.network.omitForeignReports();
              }
              return simulation.run();
            })
        .reduce(Summary::add)
        .orElseThrow();
  }

  private static Optional<Invariant> findViolation(long seed, PlantedBug bug) {
    try {
      new Simulation(seed, bug).run();
      return Optional.empty();
    } catch (InvariantViolation violation) {
      return Optional.of(violation.invariant);
    }
  }
}
