package dev.shunter.planner.race;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** Decides which of one node's executions request a permit. Thread-safe. */
public final class ExperimentSampler {
  /** The time for the result of an experiment to appear in the model. */
  private static final long FEEDBACK_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final DoubleSupplier random;
  private final DecayingValue deniedPriority = new DecayingValue();
  private volatile int nodeCount = 1;

  /** {@code random} returns uniformly distributed values from 0 to 1. */
  public ExperimentSampler(DoubleSupplier random) {
    this.random = random;
  }

  public void setNodeCount(int count) {
    nodeCount = count;
  }

  /** Returns an interval at which all nodes together sample a class about twice per feedback. */
  long drawIntervalNanos() {
    return (long) (FEEDBACK_NANOS * (1 + random.getAsDouble() * (nodeCount - 1)));
  }

  /** While permits are denied, samples experiments in proportion to their {@code priority}. */
  boolean isSampled(double priority, long nowNanos) {
    return priority >= random.getAsDouble() * deniedPriority.getValue(nowNanos);
  }

  /** Moves the priority below which experiments are thinned out. */
  void recordResponse(double priority, boolean isGranted, long nowNanos) {
    double target = isGranted ? 0 : priority;
    deniedPriority.addValue((target - deniedPriority.getValue(nowNanos)) / 2, nowNanos);
  }
}
