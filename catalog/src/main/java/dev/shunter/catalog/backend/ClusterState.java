package dev.shunter.catalog.backend;

import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * What a backend needs from the cluster, besides its catalog. No function blocks.
 *
 * @param readiness false while this planner may lack entries that the cluster has long had
 * @param leadership whether this planner leads the cluster
 * @param releasedFacts returns what releases up to 38670cd3 stored in the model about a backend
 */
public record ClusterState(
    BooleanSupplier readiness,
    BooleanSupplier leadership,
    Function<String, SortedSet<String>> releasedFacts) {
  /** Returns a test that stays true once it has seen this planner ready. */
  BooleanSupplier createRecoveryTest() {
    AtomicBoolean wasReady = new AtomicBoolean();
    return () -> {
      if (!wasReady.get() && readiness.getAsBoolean()) {
        wasReady.set(true);
      }
      return wasReady.get();
    };
  }
}
