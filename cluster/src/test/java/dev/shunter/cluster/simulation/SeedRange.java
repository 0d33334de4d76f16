package dev.shunter.cluster.simulation;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs the seeds that the properties simulation.firstSeed and simulation.seedCount select. */
final class SeedRange {
  private SeedRange() {}

  /** Has its own threads, since a parallel stream would share JUnit's pool with waiting tests. */
  static List<String> listViolations(long defaultSeedCount, LongConsumer runSeed) {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    long seedCount = Long.getLong("simulation.seedCount", defaultSeedCount);
    List<CompletableFuture<Optional<String>>> results;
    try (var pool = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      results =
          LongStream.range(firstSeed, firstSeed + seedCount)
              .mapToObj(
                  seed -> CompletableFuture.supplyAsync(() -> findViolation(seed, runSeed), pool))
              .toList();
    }
    return results.stream().flatMap(result -> result.join().stream()).toList();
  }

  private static Optional<String> findViolation(long seed, LongConsumer runSeed) {
    try {
      runSeed.accept(seed);
      return Optional.empty();
    } catch (InvariantViolation violation) {
      return Optional.of("seed " + seed + ": " + violation.getMessage());
    }
  }
}
