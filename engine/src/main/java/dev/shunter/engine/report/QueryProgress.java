package dev.shunter.engine.report;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.planner.search.PlanAnnotation;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far one statement has come. Its session's thread writes, and any thread reads. */
public final class QueryProgress {
  /** What a statement is doing. */
  public enum Phase {
    PLANNING,
    EXECUTING,
    /** Waits until a majority has stored the observation. */
    REPLICATING
  }

  /**
   * The state of the plan that runs for the client.
   *
   * @param awaitedBackends those for whose queue, statement or read index the query waits
   * @param queuedBackends those of them at which a statement waits for a connection
   */
  public record Snapshot(
      Phase phase,
      List<String> awaitedBackends,
      List<String> queuedBackends,
      int completedStatementCount,
      int statementCount,
      long receivedRows) {}

  private final long arrivalNanos;
  private final QueryTimes times;

  private volatile boolean isPlanVisible = true;
  private volatile List<Table> tables = List.of();
  private volatile @Nullable Attempt attempt;
  private volatile QueryLog.@Nullable Entry logEntry;

  public QueryProgress(long arrivalNanos) {
    this.arrivalNanos = arrivalNanos;
    times = new QueryTimes(System::nanoTime, arrivalNanos);
  }

  public QueryTimes getTimes() {
    return times;
  }

  /** Records that the statement's user may not learn about its plan. */
  public void hidePlan() {
    isPlanVisible = false;
  }

  public boolean isPlanVisible() {
    return isPlanVisible;
  }

  public long getAgeNanos() {
    return System.nanoTime() - arrivalNanos;
  }

  private Phase getPhase() {
    return switch (times.getPhase()) {
      case EXECUTION -> Phase.EXECUTING;
      case COMMIT -> Phase.REPLICATING;
      default -> Phase.PLANNING;
    };
  }

  /** Records the start of the planning of a query that will read {@code queryTables}. */
  public void startPlanning(List<Table> queryTables) {
    tables = queryTables;
  }

  /** Lists the backends from which the query has yet to read. */
  public List<String> listNeededBackends() {
    Phase currentPhase = getPhase();
    if (currentPhase == Phase.REPLICATING) {
      return List.of();
    }
    if (currentPhase == Phase.EXECUTING
        && attempt instanceof Attempt current
        && current.getRunningPlan() instanceof Attempt.RunningPlan running) {
      ExecutionStatistics statistics = running.getStatistics();
      return running.plan().getStatements().stream()
          .map(PlanAnnotation.Statement::remote)
          .filter(
              remote ->
                  !(statistics.findFragment(remote.fragmentId())
                          instanceof FragmentStatistics fragment
                      && fragment.isComplete()))
          .map(PlanNode.Remote::backend)
          .toList();
    }
    return tables.stream().map(Table::backend).toList();
  }

  public void startAttempt(Attempt newAttempt) {
    attempt = newAttempt;
  }

  public void setLogEntry(QueryLog.Entry entry) {
    logEntry = entry;
  }

  /** Returns the entry of the statement's last execution, or null if it has read no backend. */
  public QueryLog.@Nullable Entry getLogEntry() {
    return logEntry;
  }

  public Snapshot takeSnapshot() {
    Attempt.RunningPlan running =
        attempt instanceof Attempt current ? current.getRunningPlan() : null;
    List<FragmentStatistics> fragments =
        running == null ? List.of() : running.getStatistics().fragments();
    List<QueryTimes.Part> waits = times.listOpenWaits();
    return new Snapshot(
        getPhase(),
        listBackends(waits.stream()),
        listBackends(waits.stream().filter(part -> part.activity() == Activity.BACKEND_QUEUE)),
        (int) fragments.stream().filter(FragmentStatistics::isComplete).count(),
        running == null ? 0 : running.plan().getStatements().size(),
        fragments.stream().mapToLong(FragmentStatistics::rowCount).sum());
  }

  private static List<String> listBackends(Stream<QueryTimes.Part> waits) {
    return waits.map(QueryTimes.Part::backend).distinct().toList();
  }
}
