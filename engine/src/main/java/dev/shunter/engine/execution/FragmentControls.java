package dev.shunter.engine.execution;

import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.executor.FragmentControl;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.HashMap;
import java.util.Map;

/** Derives each fragment's caps and parallelism from the search's predictions. */
public final class FragmentControls {
  /** Below this many rows, finishing a statement is cheaper than planning again. */
  private static final long MINIMUM_CAP = 20_000;

  private static final double CAP_MULTIPLIER = 12;

  /** A large statement gets a tighter cap, since its excess rows take seconds. */
  private static final double LARGE_CAP_MULTIPLIER = 2.5;

  private static final double LARGE_CAP_ALLOWANCE = 2e6;

  private static final long FIRST_RUN_MINIMUM_CAP = 10_000;
  private static final double FIRST_RUN_MULTIPLIER = 4;

  /** An engine can be this much slower than the prior; any more is taken to be load. */
  private static final double MAXIMUM_SLOWDOWN = 12;

  private static final int MAXIMUM_SPLIT_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 16);

  private FragmentControls() {}

  /** Returns the controls by fragment id, with the caps at which the query is planned again. */
  static Map<Integer, FragmentControl> createControls(PhysicalPlan plan) {
    Map<Integer, FragmentControl> controls = new HashMap<>();
    boolean hasAlternatives = plan.getStatements().size() > 1 || reducesCentrally(plan.getRoot());
    for (Statement statement : plan.getStatements()) {
      // Catalog queries train no estimates, so a cap would abandon the same plan at every
      // execution.
      boolean isAdaptive =
          hasAlternatives
              && !statement.isRepeated()
              && !statement.remote().backend().equals(BackendDirectory.SYSTEM_BACKEND);
      controls.put(
          statement.remote().fragmentId(),
          new FragmentControl(
              isAdaptive ? getRowCap(statement) : FragmentControl.NO_CAP,
              isAdaptive ? getCap(statement.inputCount()) : FragmentControl.NO_CAP,
              Math.min(statement.work().splitCount(), MAXIMUM_SPLIT_COUNT),
              (long)
                  Math.min(
                      statement.nanos(), MAXIMUM_SLOWDOWN * statement.work().getPriorNanos())));
    }
    return controls;
  }

  /**
   * Returns the control for the first run of a class, whose estimates are the least certain. Input
   * is counted before it is sent, so planning again at a low cap wastes little.
   */
  static FragmentControl tightenInputCap(FragmentControl control, Statement statement) {
    long inputCap =
        Math.max(FIRST_RUN_MINIMUM_CAP, (long) (FIRST_RUN_MULTIPLIER * statement.inputCount()));
    return control.inputCap() == FragmentControl.NO_CAP
        ? control
        : new FragmentControl(
            control.rowCap(), inputCap, control.splitCount(), control.estimateNanos());
  }

  static FragmentControl replaceCaps(FragmentControl control, long cap) {
    return new FragmentControl(cap, cap, control.splitCount(), control.estimateNanos());
  }

  private static boolean reducesCentrally(PlanNode node) {
    return node instanceof PlanNode.Aggregate
        || node instanceof PlanNode.Limit
        || Plans.getChildren(node).stream().anyMatch(FragmentControls::reducesCentrally);
  }

  /** A statement that mostly scans is not cancelled for rows that cost less than repeating it. */
  private static long getRowCap(Statement statement) {
    return Math.max(
        getCap(statement.rowCount()),
        (long) (statement.time().median() / 2 / statement.rowNanos()));
  }

  private static long getCap(double expectedCount) {
    return Math.max(
        MINIMUM_CAP,
        (long)
            Math.min(
                CAP_MULTIPLIER * expectedCount,
                LARGE_CAP_MULTIPLIER * expectedCount + LARGE_CAP_ALLOWANCE));
  }
}
