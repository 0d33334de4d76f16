package dev.shunter.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.simulation.InvariantViolation.Invariant;
import dev.shunter.cluster.simulation.Simulation.Summary;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The properties simulation.firstSeed and simulation.seedCount select the seeds. */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 300);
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

  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGE_BEFORE_FSYNC, DURABILITY",
    "QUORUM_TOO_SMALL, DURABILITY",
    "NO_VERSION_WRITE_BACK, MONOTONIC_VERSIONS",
    "NO_RECOVERY_BARRIER, DURABILITY",
    "TRUST_RESTARTED_WITNESS, ONE_LOG",
    "NO_ELECTION_TOKEN, NO_FORGOTTEN_VOTE"
  })
  void detectsPlantedBug(PlantedBug bug, Invariant expected) {
    assertThat(
            LongStream.range(0, SEED_LIMIT_PER_BUG)
                .anyMatch(seed -> findViolation(seed, bug).equals(Optional.of(expected))))
        .isTrue();
  }

  private static Summary runSeed(long seed) {
    try {
      return new Simulation(seed, PlantedBug.NONE).run();
    } catch (RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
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
