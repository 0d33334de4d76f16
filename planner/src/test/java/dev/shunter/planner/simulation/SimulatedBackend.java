package dev.shunter.planner.simulation;

import dev.shunter.model.Hashes;
import dev.shunter.model.WorkFeature;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.Work;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;

/** A site with a fixed number of workers, and speeds that the planner never sees. */
final class SimulatedBackend {
  private final long seed;
  private final double[] unitNanos = new double[WorkFeature.COUNT];
  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private final Map<Long, Double> accessFactors = new HashMap<>();
  private int freeWorkerCount;

  SimulatedBackend(long seed, int workerCount) {
    this.seed = seed;
    freeWorkerCount = workerCount;
    for (WorkFeature feature : WorkFeature.values()) {
      unitNanos[feature.ordinal()] = feature.getPriorNanos() * drawFactor(feature.ordinal(), 1);
    }
  }

  void multiplyUnitCost(WorkFeature feature, double factor) {
    unitNanos[feature.ordinal()] *= factor;
  }

  /** Returns the time without noise. Each table access deviates from the additive model. */
  double computeNanos(Work work, EstimationContext estimation) {
    float[] features = work.withSplitCount(1).createSample(estimation, 0, false).features();
    double nanos = 0;
    for (int index = 0; index < features.length; index++) {
      nanos += unitNanos[index] * features[index];
    }
    return nanos
        * drawFactor(work.accessShape(), 0.7)
        * accessFactors.getOrDefault(work.accessShape(), 1.0);
  }

  void multiplyAccessCost(long accessShape, double factor) {
    accessFactors.merge(accessShape, factor, (first, second) -> first * second);
  }

  boolean hasQueue() {
    return !waiters.isEmpty();
  }

  /** Runs {@code waiter} once it has a worker. */
  void acquireWorker(Runnable waiter) {
    if (freeWorkerCount > 0) {
      freeWorkerCount--;
      waiter.run();
    } else {
      waiters.add(waiter);
    }
  }

  /** Releases the worker of {@code waiter}, or withdraws its request. */
  void releaseWorker(Runnable waiter) {
    if (!waiters.remove(waiter)) {
      freeWorkerCount++;
      if (hasQueue()) {
        acquireWorker(waiters.remove());
      }
    }
  }

  private double drawFactor(long key, double logDeviation) {
    return Math.exp(logDeviation * new SplittableRandom(Hashes.combine(seed, key)).nextGaussian());
  }
}
