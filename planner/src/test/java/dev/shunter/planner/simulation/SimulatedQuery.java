package dev.shunter.planner.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.shunter.model.WorkSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.experiment.Experiment;
import dev.shunter.planner.fallback.PlanSequence;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.sql.algebra.PlanProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs one query and its experiment on the simulated clock, and asserts their invariants. */
final class SimulatedQuery {
  private static final double MESSAGE_NANOS = 0.5e6;
  private static final double TICK_NANOS = 5e6;
  private static final double ABORT_NANOS = 20e6;

  final String text;
  final Decision decision;
  boolean isAnswered;
  long latencyNanos;
  long busyNanos;
  long discardedBusyNanos;
  long experimentBusyNanos;
  boolean hasUsedFallback;

  private final Simulation simulation;
  private final Simulation.Node node;
  private final long startNanos;
  private final boolean isPlanFixed;
  private final PlanSequence sequence;
  private final List<WorkSample> workSamples = new ArrayList<>();
  private SimulatedAttempt attempt;

  SimulatedQuery(Simulation simulation, String text, Decision decision, Simulation.Node node) {
    this.simulation = simulation;
    this.text = text;
    this.decision = decision;
    this.node = node;
    startNanos = simulation.loop.getNanoTime();
    isPlanFixed =
        decision.queryClass() == null || PlanProperties.isVolatile(decision.plan().getRoot());
    sequence =
        new PlanSequence(
            decision,
            !isPlanFixed,
            0,
            simulation.timerDelayNanos,
            node.timeouts(),
            simulation.loop::getNanoTime);
    startStep(sequence.getStep());
    if (!isPlanFixed) {
      checkTimeout();
    }
  }

  boolean hasEndedAllRuns() {
    return isAnswered && attempt.hasEnded();
  }

  private void startStep(PlanSequence.Step step) {
    hasUsedFallback |= step.isFallback();
    startAttempt(step.plan(), "client", this::endStep);
  }

  private void startAttempt(PhysicalPlan plan, String user, Consumer<RunResult> endListener) {
    assertThat(attempt == null || attempt.hasEnded()).as("one run at a time").isTrue();
    attempt =
        new SimulatedAttempt(
            simulation,
            plan,
            decision.subject().estimation(),
            site -> simulation.getQueue(node, site),
            user,
            endListener);
  }

  private void checkTimeout() {
    if (!isAnswered) {
      sequence.setTimerDelay(simulation.timerDelayNanos);
      sequence.checkTimeout(attempt.getProgress());
      if (sequence.hasNextStep()) {
        simulation.loop.scheduleTask(ABORT_NANOS, attempt::cancelAttempt);
      }
      simulation.loop.scheduleTask(
          Math.max(TICK_NANOS, sequence.getCheckDelayNanos(attempt.getProgress()))
              + simulation.timerDelayNanos,
          this::checkTimeout);
    }
  }

  private void endStep(RunResult result) {
    workSamples.addAll(attempt.workSamples);
    Streams.forEachPair(
        result.lastPlan().getStatements().stream(),
        attempt.workSamples.stream().filter(sample -> !sample.isLowerBound()),
        (statement, sample) -> sequence.recordCompletion(statement, sample.nanos()));
    busyNanos += result.costNanos();
    var totalResult =
        new RunResult(result.status(), result.lastPlan(), busyNanos, busyNanos, result.logLoad());
    if (result.status() != RunResult.Status.COMPLETED) {
      discardedBusyNanos = busyNanos;
      startStep(sequence.startNextStep(totalResult));
      return;
    }
    assertThat(sequence.getDiscardedNanos()).isLessThanOrEqualTo(2 * sequence.getLowerBoundNanos());
    isAnswered = true;
    latencyNanos = simulation.loop.getNanoTime() - startNanos;
    simulation.addObservation(sequence.finishQuery(totalResult), workSamples);
    if (!isPlanFixed
        && (sequence.hasRunOnlyIncumbent() || sequence.findUnpairedFallback() != null)
        && node.sampler().trySampleQuery(decision, simulation.loop.getNanoTime())) {
      Objects.<CompletionStage<?>>requireNonNullElse(
              decision.search(), CompletableFuture.completedStage(true))
          .thenRun(
              () -> simulation.loop.scheduleTask(MESSAGE_NANOS, () -> startExperiment(result)));
    }
  }

  private void startExperiment(RunResult rival) {
    long nowNanos = simulation.loop.getNanoTime();
    Predicate<PhysicalPlan> isOverloaded =
        plan ->
            plan.getBackends().stream().anyMatch(name -> simulation.getBackend(name).hasQueue());
    Experiment experiment =
        sequence.findUnpairedFallback() instanceof RunResult fallback
            ? node.sampler().proposeRetest(decision, fallback, isOverloaded)
            : node.sampler().proposeExperiment(decision, rival, isOverloaded, nowNanos);
    if (experiment == null) {
      return;
    }
    long reservedNanos = simulation.grantPermit(experiment.getReservationNanos());
    node.sampler().recordResponse(experiment, reservedNanos > 0, nowNanos);
    if (reservedNanos > 0) {
      startAttempt(
          experiment.getPlan(),
          "",
          result -> {
            experimentBusyNanos = result.costNanos();
            Map<String, Long> busyNanosByBackend = new HashMap<>();
            Streams.forEachPair(
                experiment.getPlan().getStatements().stream(),
                attempt.workSamples.stream(),
                (statement, sample) ->
                    busyNanosByBackend.merge(
                        sample.site(), sample.nanos() * statement.work().splitCount(), Long::sum));
            assertThat(busyNanosByBackend.values())
                .as("KC18: the busy time of all ranges")
                .allMatch(nanos -> nanos <= reservedNanos);
            simulation.addObservation(experiment.listSamples(result), attempt.workSamples);
          });
      simulation.loop.scheduleTask(
          Math.min(experiment.getCutOffNanos(), experiment.computeTimeout(reservedNanos)),
          attempt::cancelAttempt);
    }
  }
}
