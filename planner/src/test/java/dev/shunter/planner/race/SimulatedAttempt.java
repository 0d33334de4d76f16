package dev.shunter.planner.race;

import dev.shunter.model.WorkSample;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.race.Run.Result;
import dev.shunter.planner.race.Run.Status;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs the statements of a plan one after another, and then its central operators. */
final class SimulatedAttempt {
  final List<WorkSample> workSamples = new ArrayList<>();
  private final Simulation simulation;
  private final PhysicalPlan plan;
  private final EstimationContext estimation;
  private final Consumer<Result> endListener;
  private final List<Work> works;
  private final Runnable waiter = this::startWork;
  private long workStartNanos = -1;
  private boolean hasEnded;

  SimulatedAttempt(
      Simulation simulation,
      PhysicalPlan plan,
      EstimationContext estimation,
      Consumer<Result> endListener) {
    this.simulation = simulation;
    this.plan = plan;
    this.estimation = estimation;
    this.endListener = endListener;
    works = listWorks(plan);
    getBackend().acquireWorker(waiter);
  }

  static List<Work> listWorks(PhysicalPlan plan) {
    List<Work> works = new ArrayList<>(plan.getStatements().stream().map(Statement::work).toList());
    works.add(plan.getCentralWork());
    return works;
  }

  List<Statement> listPendingStatements() {
    return plan.getStatements().stream().skip(workSamples.size()).limit(1).toList();
  }

  void cancelAttempt() {
    if (!hasEnded) {
      endWork(true);
      endAttempt(Status.CUT_OFF);
    }
  }

  private void startWork() {
    workStartNanos = simulation.loop.getNanoTime();
    double nanos = getBackend().computeNanos(works.get(workSamples.size()), estimation);
    simulation.loop.scheduleTask(simulation.addNoise(nanos), this::completeWork);
  }

  private void completeWork() {
    if (hasEnded) {
      return;
    }
    endWork(false);
    if (workSamples.size() == works.size()) {
      endAttempt(Status.COMPLETED);
    } else {
      getBackend().acquireWorker(waiter);
    }
  }

  private void endWork(boolean isCancelled) {
    getBackend().releaseWorker(waiter);
    if (workStartNanos >= 0) {
      long nanos = simulation.loop.getNanoTime() - workStartNanos;
      workSamples.add(works.get(workSamples.size()).createSample(estimation, nanos, isCancelled));
      workStartNanos = -1;
    }
  }

  private void endAttempt(Status status) {
    hasEnded = true;
    long nanos = 1;
    double weightedLogLoad = 0;
    for (WorkSample sample : workSamples) {
      nanos += sample.nanos();
      weightedLogLoad += sample.nanos() * estimation.model().getLogLoad(sample.site());
    }
    endListener.accept(new Result(status, plan, nanos, nanos, (float) (weightedLogLoad / nanos)));
  }

  private SimulatedBackend getBackend() {
    return simulation.getBackend(works.get(workSamples.size()).site());
  }
}
