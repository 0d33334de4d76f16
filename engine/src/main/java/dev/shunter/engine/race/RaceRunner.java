package dev.shunter.engine.race;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.connector.RepeatTimeBudget;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.report.BackendMetrics;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.model.Model;
import dev.shunter.planner.Decision;
import dev.shunter.planner.race.ExperimentSampler;
import dev.shunter.planner.race.HedgeLimiter;
import dev.shunter.planner.race.RaceLimits;
import dev.shunter.planner.race.StallRetests;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Runs the races of one node. Thread-safe. */
public final class RaceRunner implements AutoCloseable {
  private final RaceExecution.Services services;

  public RaceRunner(
      ClusterNode<Model> cluster,
      PlanRunner runner,
      QueryLog log,
      BackendMetrics metrics,
      long experimentRowCap) {
    var sampler = new ExperimentSampler(() -> ThreadLocalRandom.current().nextDouble());
    cluster.addMemberCountListener(sampler::setNodeCount);
    var limits = new RaceLimits(new HedgeLimiter(), new StallRetests(), sampler, experimentRowCap);
    services = new RaceExecution.Services(cluster, runner, log, metrics, limits, new RaceTimer());
  }

  /** Blocks until a plan has completed or the query has failed. */
  public RaceOutcome runRace(
      QueryRequest request,
      Decision decision,
      RepeatTimeBudget repeatBudget,
      Set<String> admittedBackends,
      Consumer<Attempt> incumbentListener) {
    return new RaceExecution(
            services, request, decision, repeatBudget, admittedBackends, incumbentListener)
        .runRace();
  }

  @Override
  public void close() {
    services.timer().close();
  }
}
