package dev.shunter.planner.simulation;

import dev.shunter.model.WorkSample;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.RunResult.Status;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.fallback.PlanSequence;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.scheduler.queue.SiteQueue;
import dev.shunter.scheduler.queue.Slot;
import dev.shunter.scheduler.queue.SlotRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs the statements of a plan one after another, and then its central operators. Each waits in
 * its node's queue of the site, and then for a worker.
 */
final class SimulatedAttempt {

  final List<WorkSample> workSamples = new ArrayList<>();
  private final Simulation simulation;
  private final PhysicalPlan plan;
  private final EstimationContext estimation;
  private final Consumer<RunResult> endListener;
  private final List<Work> works;
  private final Runnable waiter = this::startWork;
  private final Function<String, SiteQueue> queues;
  private final String user;
  private Slot slot;
  private long workStartNanos = -1;

  private boolean hasStatement;
  private boolean hasEnded;

  SimulatedAttempt(
      Simulation simulation,
      PhysicalPlan plan,
      EstimationContext estimation,
      Function<String, SiteQueue> queues,
      String user,
      Consumer<RunResult> endListener) {
    this.queues = queues;
    this.user = user;
    this.simulation = simulation;
    this.plan = plan;
    this.estimation = estimation;
    this.endListener = endListener;
    works = listWorks(plan);
    enqueueWork();
  }

  static List<Work> listWorks(PhysicalPlan plan) {
    List<Work> works = new ArrayList<>(plan.getStatements().stream().map(Statement::work).toList());
    works.add(plan.getCentralWork());
    return works;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  PlanSequence.Progress getProgress() {
    boolean isQueued = slot != null && !hasStatement;
    return new PlanSequence.Progress(
        plan,
        isQueued
            ? 0
            : workSamples.stream().mapToLong(WorkSample::nanos).sum()
                + simulation.loop.getNanoTime()
                - workStartNanos,
        plan.getStatements().stream().skip(workSamples.size()).toList(),
        hasStatement ? plan.getStatements().get(workSamples.size()) : null);
  }

  void cancelAttempt() {
    if (!hasEnded) {
      endWork(true);
      endAttempt(Status.CUT_OFF);
    }
  }

  private void enqueueWork() {
    int index = workSamples.size();
    if (index == plan.getStatements().size()) {
      slot = null;
      sendWork();
      return;
    }
    long estimateNanos = (long) plan.getStatements().get(index).nanos();
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    slot =
        getQueue()
            .enqueue(
                new SlotRequest(user, 31L * works.get(index).shape() + index, estimateNanos, false),
                grant);
    Runnable start =
        bindToSlot(
            () -> {
              getQueue().startStatement(slot);
              hasStatement = true;
              sendWork();
            });
    grant.thenRun(() -> simulation.loop.scheduleTask(0, start));
  }

  /** Returns a task that does nothing once the present slot has been released. */
  private Runnable bindToSlot(Runnable task) {
    Slot boundSlot = slot;
    return () -> {
      if (!hasEnded && slot == boundSlot) {
        task.run();
      }
    };
  }

  /** A planner cannot tell a wait for a worker from execution. */
  private void sendWork() {
    workStartNanos = simulation.loop.getNanoTime();
    getBackend().acquireWorker(waiter);
  }

  private void startWork() {
    double nanos = getBackend().computeNanos(works.get(workSamples.size()), estimation);
    simulation.loop.scheduleTask(simulation.addNoise(nanos), bindToSlot(this::completeWork));
  }

  private void completeWork() {
    endWork(false);
    if (workSamples.size() == works.size()) {
      endAttempt(Status.COMPLETED);
    } else {
      enqueueWork();
    }
  }

  private void endWork(boolean isCancelled) {
    if (slot == null || hasStatement) {
      getBackend().releaseWorker(waiter);
    }
    if (hasStatement) {
      getQueue().finishStatement(slot, !isCancelled);
      hasStatement = false;
    }
    if (slot != null) {
      getQueue().release(slot);
    }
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
    endListener.accept(
        new RunResult(status, plan, nanos, nanos, (float) (weightedLogLoad / nanos)));
  }

  private SimulatedBackend getBackend() {
    return simulation.getBackend(works.get(workSamples.size()).site());
  }

  private SiteQueue getQueue() {
    return queues.apply(works.get(workSamples.size()).site());
  }
}
