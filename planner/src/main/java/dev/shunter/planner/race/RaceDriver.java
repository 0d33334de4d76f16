package dev.shunter.planner.race;

import dev.shunter.model.PlanSample;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.List;

/** The clock and the effects of one {@link Race}. No method blocks or calls the race back. */
public interface RaceDriver {
  long getNanoTime();

  /** Runs a search off the incumbent's path. */
  void runAsync(Runnable task);

  /** Tests whether a backend of {@code plan} is unavailable or has a queue. */
  boolean isOverloaded(PhysicalPlan plan);

  /** Requests a permit, and later calls {@link Race#handlePermit} once. */
  void requestPermit(PhysicalPlan plan, long timeoutNanos);

  /** Starts a challenger or a suspended incumbent, and later calls {@link Race#handleEnd} once. */
  void startRun(Run run);

  void cancelRun(Run run);

  /** Lists the statements that a run is waiting for. */
  List<Statement> listPendingStatements(Run run);

  /**
   * Lists the backends in which a run may be waiting for a worker: its statement has returned no
   * row, and the backend completes no others.
   */
  List<String> listBlockingBackends(Run run);

  /** Ends the query with the rows or the error of {@code run}. Called once. */
  void finishQuery(Run run, List<PlanSample> samples);

  /** Reports any run other than the one that ends the query. */
  void reportLoser(Run run, List<PlanSample> samples);
}
