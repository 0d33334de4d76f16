package dev.shunter.server.query.race;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Permit;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.executor.CapExceededException;
import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanSample;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.server.query.execution.Attempt;
import dev.shunter.server.query.execution.PlanRunner;
import dev.shunter.server.query.execution.QueryRequest;
import dev.shunter.server.query.execution.RunTrace;
import dev.shunter.server.query.report.QueryLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.PriorityBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs challengers as shadow queries: with the parameters of a query that was just served, under a
 * permit, and with no client waiting. The most valuable proposals get the permits.
 */
public final class Explorer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Explorer.class);
  private static final int WORKER_COUNT = 2;
  private static final int MAXIMUM_PROPOSAL_COUNT = 256;

  /** A pair is meaningful only while the load is much as it was for the served run. */
  private static final Duration PROPOSAL_LIFETIME = Duration.ofSeconds(1);

  private static final Duration DENIAL_PAUSE = Duration.ofMillis(40);
  private static final long SMALLEST_ROW_CAP = 100_000;
  private static final double ROW_CAP_RATIO = 20;
  private static final double TIMEOUT_RATIO = 2;
  private static final Duration TIMEOUT_ALLOWANCE = Duration.ofMillis(30);

  private record Proposal(
      QueryRequest request,
      Decision decision,
      QueryClass.Experiment experiment,
      RunTrace served,
      long nanos) {}

  private final ClusterNode<Model> cluster;
  private final PlanRunner runner;
  private final QueryLog log;
  private final long rowCap;
  private final List<Thread> workers = new ArrayList<>();
  private final PriorityBlockingQueue<Proposal> proposals =
      new PriorityBlockingQueue<>(
          MAXIMUM_PROPOSAL_COUNT,
          Comparator.comparingDouble(proposal -> -proposal.experiment().priority()));

  private volatile int nodeCount = 1;

  public Explorer(ClusterNode<Model> cluster, PlanRunner runner, QueryLog log, long rowCap) {
    this.cluster = cluster;
    this.runner = runner;
    this.log = log;
    this.rowCap = rowCap;
    cluster.addMemberCountListener(count -> nodeCount = count);
    while (workers.size() < WORKER_COUNT) {
      workers.add(Thread.ofVirtual().name("explorer").start(this::runProposals));
    }
  }

  /** Offers a served run of the best-known plan as one half of a pair. Never blocks. */
  public void offerRun(QueryRequest request, Decision decision, RunTrace served, Model model) {
    PlanHistory history = model.histories().find(decision.subject().classKey());
    QueryClass queryClass = decision.queryClass();
    if (history == null
        || queryClass == null
        || history.getBestPlan().planId() != decision.plan().getPlanId()) {
      return;
    }
    long nowNanos = System.nanoTime();
    QueryClass.Experiment experiment =
        queryClass.proposeExperiment(history, rowCap, nodeCount, nowNanos);
    if (experiment != null) {
      proposals.removeIf(Explorer::isExpired);
      if (proposals.size() < MAXIMUM_PROPOSAL_COUNT) {
        proposals.add(new Proposal(request, decision, experiment, served, nowNanos));
      }
    }
  }

  @Override
  public void close() {
    workers.forEach(Thread::interrupt);
  }

  private static boolean isExpired(Proposal proposal) {
    return System.nanoTime() - proposal.nanos() > PROPOSAL_LIFETIME.toNanos();
  }

  private void runProposals() {
    try {
      while (true) {
        Proposal proposal = proposals.take();
        try {
          if (!isExpired(proposal) && isRunnable(proposal.experiment().plan())) {
            runIfPermitted(proposal);
          }
        } catch (RuntimeException failure) {
          LOGGER.warn("an experiment failed unexpectedly", failure);
        }
      }
    } catch (InterruptedException _) {
      proposals.clear();
    }
  }

  /** A volatile function's side effect could follow the result of the query that is repeated. */
  private boolean isRunnable(PhysicalPlan plan) {
    PlanRunner.CompiledPlan compiled = runner.compilePlan(plan);
    return runner.hasSpareConnections(plan)
        && !compiled.isVolatile()
        && !compiled.hasOpenBreaker(System.nanoTime());
  }

  private void runIfPermitted(Proposal proposal) throws InterruptedException {
    Duration timeout =
        TIMEOUT_ALLOWANCE.plusNanos((long) (TIMEOUT_RATIO * proposal.served().getElapsedNanos()));
    Optional<Permit> permit =
        cluster.requestPermit(proposal.experiment().plan().getBackends(), timeout).join();
    if (permit.isEmpty()) {
      Thread.sleep(DENIAL_PAUSE);
      return;
    }
    QueryRequest request = proposal.request();
    Attempt attempt =
        new Attempt(
            runner,
            proposal.decision().subject(),
            proposal.experiment().plan(),
            request.context(),
            request.policy(),
            new Attempt.Limits(
                permit.get().getDeadlineNanos(),
                new CancellationToken(),
                getRowCap(proposal.experiment().plan())));
    try {
      attempt.run().close();
      recordRun(proposal, attempt.getTrace(), true, true);
    } catch (CapExceededException _) {
      recordRun(proposal, attempt.getTrace(), false, true);
    } catch (SqlException failure) {
      recordRun(proposal, attempt.getTrace(), false, isPlanFailure(failure));
    } finally {
      permit.get().release(RunTrace.sumBusyTime(List.of(attempt.getTrace())));
    }
  }

  /** A served run would be planned again before it moved this many rows. */
  private long getRowCap(PhysicalPlan plan) {
    return Math.min(
        rowCap, Math.max(SMALLEST_ROW_CAP, (long) (ROW_CAP_RATIO * plan.getLargestTransfer())));
  }

  /** An outage, a full queue or a concurrent write is no evidence against the plan. */
  private static boolean isPlanFailure(SqlException failure) {
    return failure.getState() != SqlState.FDW_UNABLE_TO_ESTABLISH_CONNECTION
        && failure.getState() != SqlState.INSUFFICIENT_RESOURCES
        && failure.getState() != SqlState.SERIALIZATION_FAILURE;
  }

  private void recordRun(
      Proposal proposal, RunTrace trace, boolean isComplete, boolean isEvidence) {
    Decision decision = proposal.decision();
    PhysicalPlan plan = proposal.experiment().plan();
    long servedCostNanos = proposal.served().getCostNanos();
    // A run that failed early must not look fast, so its pair is scaled to count as a clear loss.
    long pairedCostNanos =
        isComplete ? servedCostNanos : Math.min(servedCostNanos, trace.getCostNanos() * 2 / 3);
    PlanSample sample =
        trace.createPlanSample(
            decision.subject(), plan, !isComplete, decision.plan().getPlanId(), pairedCostNanos);
    cluster.appendAsync(
        ObservationCodec.encodeObservation(trace.createObservation(!isEvidence, List.of(sample))));
    log.addExperiment(
        proposal.request(), decision, trace, cluster.getCurrentModel().version(), isComplete);
  }
}
