package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;

import dev.shunter.cluster.ExplorationBudget;
import dev.shunter.cluster.protocol.PermitClient;
import dev.shunter.cluster.protocol.PermitClient.Grant;
import dev.shunter.cluster.simulation.InvariantViolation.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs experiments on one backend, and checks its own accounting against the budget. */
final class BudgetChecker {
  private static final String BACKEND = "backend";
  private static final int SLOT_COUNT = 4;

  /** The fastest simulated clock relative to the slowest. */
  private static final double CLOCK_TOLERANCE = 1.05;

  static final ExplorationBudget BUDGET =
      new ExplorationBudget(0.2, 5, 0.05, Map.of(BACKEND, SLOT_COUNT), Duration.ofSeconds(1), 2);

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final List<Experiment> experiments = new ArrayList<>();

  private record Experiment(long startNanos, long endNanos) {}

  BudgetChecker(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
  }

  int getExperimentCount() {
    return experiments.size();
  }

  void requestPermit(SimulatedNode node) {
    if (node.isRunning()) {
      PermitClient client = node.replica.getPermitClient();
      Duration timeout = Duration.ofMillis(scheduler.drawEvent(0.7) ? 50 : 1500);
      client.requestPermit(
          Set.of(BACKEND),
          timeout,
          false,
          grant -> grant.ifPresent(value -> runExperiment(node, client, value)));
    }
  }

  /** The backend works until the end even if the node dies, and then the release is never sent. */
  private void runExperiment(SimulatedNode node, PermitClient client, Grant grant) {
    long remainingNanos = grant.deadlineNanos() - node.getNanoTime();
    long busyNanos =
        scheduler.drawEvent(0.5) ? remainingNanos : scheduler.random.nextLong(remainingNanos);
    long nowNanos = scheduler.getNowNanos();
    experiments.add(new Experiment(nowNanos, nowNanos + node.convertToTrueNanos(busyNanos)));
    node.scheduleTask(
        busyNanos, () -> client.releasePermit(grant, Map.of(BACKEND, Duration.ofNanos(busyNanos))));

    long runningCount = experiments.stream().filter(other -> other.endNanos() > nowNanos).count();
    double allowedCount =
        BUDGET.queryBurst() + BUDGET.queryShare() * simulation.history.getSubmittedCount();
    if (runningCount > BUDGET.concurrentExperiments() || experiments.size() > allowedCount) {
      throw new InvariantViolation(
          Invariant.BUDGET,
          "%d experiments run, and %d ran in all",
          runningCount,
          experiments.size());
    }
  }

  /** Checks every interval from the start of one experiment to the end of another. */
  void checkBusyTime() {
    for (Experiment first : experiments) {
      for (Experiment last : experiments) {
        long lengthNanos = last.endNanos() - first.startNanos();
        long busyNanos = 0;
        for (Experiment other : experiments) {
          long startNanos = Math.max(other.startNanos(), first.startNanos());
          busyNanos += Math.max(0, Math.min(other.endNanos(), last.endNanos()) - startNanos);
        }
        double allowedNanos =
            BUDGET.getBusyBurst().toNanos() + BUDGET.busyShare() * SLOT_COUNT * lengthNanos;
        if (lengthNanos > 0 && busyNanos > allowedNanos * CLOCK_TOLERANCE) {
          throw new InvariantViolation(
              Invariant.BUDGET,
              "busy for %d ms of %d ms",
              busyNanos / MILLISECOND,
              lengthNanos / MILLISECOND);
        }
      }
    }
  }
}
