package dev.shunter.engine.run;

import dev.shunter.cluster.Permit;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.RunLimits;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.planner.Decision;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.experiment.Experiment;
import dev.shunter.planner.experiment.ExperimentSampler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Repeats sampled queries with a challenger, after they have ended and under a permit. Thread-safe.
 */
final class ExperimentRunner implements AutoCloseable {
  private final RunRecorder recorder;
  private final ExperimentSampler sampler;
  private final long rowCap;
  private final Set<CancellationToken> runningTokens = ConcurrentHashMap.newKeySet();

  ExperimentRunner(RunRecorder recorder, long rowCap) {
    this.recorder = recorder;
    this.rowCap = rowCap;
    sampler = new ExperimentSampler(() -> ThreadLocalRandom.current().nextDouble(), rowCap);
    recorder.cluster().addMemberCountListener(sampler::setNodeCount);
  }

  /** Starts an experiment against the run {@code rival}, if one is due. Does not block. */
  void sampleQuery(QueryRequest request, Decision decision, RunResult rival, boolean isFallback) {
    if (sampler.trySampleQuery(decision, System.nanoTime())) {
      CompletionStage<?> search =
          decision.search() == null ? CompletableFuture.completedStage(true) : decision.search();
      var _ =
          search.thenRun(
              () ->
                  Thread.startVirtualThread(
                      () -> requestExperiment(request, decision, rival, isFallback)));
    }
  }

  @Override
  public void close() {
    runningTokens.forEach(ExperimentRunner::cancelExperiment);
  }

  private void requestExperiment(
      QueryRequest request, Decision decision, RunResult rival, boolean isFallback) {
    Experiment experiment;
    try {
      experiment =
          isFallback
              ? sampler.proposeRetest(decision, rival, recorder.runner()::isOverloaded)
              : sampler.proposeExperiment(
                  decision, rival, recorder.runner()::isOverloaded, System.nanoTime());
    } catch (SqlException _) {
      // A backend was removed since the query ran.
      return;
    }
    if (experiment == null) {
      return;
    }
    var limits = RunLimits.createForExperiment(System.nanoTime(), new CancellationToken(), rowCap);
    try (var _ = limits.readIndexes()) {
      requestReadIndexes(request, decision, experiment, limits);
      Optional<Permit> permit =
          recorder
              .cluster()
              .requestPermit(
                  experiment.getPlan().getBackends(),
                  Duration.ofNanos(experiment.getReservationNanos()))
              .join();
      sampler.recordResponse(experiment, permit.isPresent(), System.nanoTime());
      permit.ifPresent(granted -> runExperiment(request, decision, experiment, granted, limits));
    }
  }

  /**
   * The barriers run beside the request for a permit, as the rival's ran beside its first round.
   */
  private void requestReadIndexes(
      QueryRequest request, Decision decision, Experiment experiment, RunLimits limits) {
    try {
      recorder
          .runner()
          .requestReadIndexes(decision.subject(), experiment.getPlan(), request, limits);
    } catch (SqlException _) {
      // The experiment's run has the same error, and records it.
    }
  }

  private void runExperiment(
      QueryRequest request,
      Decision decision,
      Experiment experiment,
      Permit permit,
      RunLimits requestLimits) {
    CancellationToken cancellation = requestLimits.cancellation();
    long startNanos = System.nanoTime();
    var limits =
        requestLimits.withDeadline(
            startNanos + experiment.computeTimeout(permit.getDeadlineNanos() - startNanos),
            requestLimits.readIndexes());
    var attempt =
        new Attempt(
            recorder.runner(),
            decision.subject(),
            experiment.getPlan(),
            request.context(),
            request.policy(),
            limits);
    runningTokens.add(cancellation);
    Future<?> cutOff =
        Timeouts.scheduleAction(() -> cancelExperiment(cancellation), experiment.getCutOffNanos());
    Throwable failure = null;
    try {
      recorder
          .runner()
          .getExecutor()
          .runMetered(request.user(), cancellation, limits.deadlineNanos(), attempt::run)
          .close();
    } catch (RuntimeException | Error thrown) {
      failure = thrown;
    }
    cutOff.cancel(false);
    runningTokens.remove(cancellation);
    RunResult result = recorder.recordAttempt(request, decision, attempt, true, failure);
    RunTrace trace = attempt.getTrace();
    permit.release(RunTrace.sumBusyTime(List.of(trace)));
    recorder.appendObservation(request, trace, result.status(), experiment.listSamples(result));
    recorder
        .log()
        .addExperiment(
            request,
            decision,
            trace,
            recorder.cluster().getCurrentModel().version(),
            failure == null,
            experiment.getRivalNanos());
  }

  private static void cancelExperiment(CancellationToken cancellation) {
    cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the experiment was cut off"));
  }
}
