package dev.shunter.core.concurrent;

import dev.shunter.core.error.OversizedPlanningException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time and memory of one analysis or plan search. The traversals of plans and
 * expressions charge it, so every loop that is built on them yields and notices a cancellation or a
 * timeout. Outside {@link #runPlanning} a charge has no effect.
 */
public final class PlanningBudget {
  private static final long MAXIMUM_STEP_COUNT = 200_000_000;
  private static final long MAXIMUM_BYTE_COUNT = 128L << 20;
  private static final int NODE_BYTE_COUNT = 32;
  private static final int CHECK_INTERVAL_STEPS = 64;
  private static final ScopedValue<PlanningBudget> CURRENT = ScopedValue.newInstance();

  private final WorkMeter meter = WorkMeter.getCurrent();
  private long stepCount;
  private long byteCount;
  private long chargedByteCount;

  private PlanningBudget() {}

  /** Runs {@code action} under a new budget, whose bytes are reserved for the current statement. */
  public static <T extends @Nullable Object> T runPlanning(Supplier<T> action) {
    PlanningBudget budget = new PlanningBudget();
    long initialByteCount = budget.meter.getChargedByteCount();
    try {
      return ScopedValue.where(CURRENT, budget).call(action::get);
    } catch (SqlException error) {
      // Includes the tokens of expanded views, which the lexer charges directly to the meter.
      budget.chargedByteCount = budget.meter.getChargedByteCount() - initialByteCount;
      if (error.getState() == SqlState.OUT_OF_MEMORY
          && budget.chargedByteCount > MAXIMUM_BYTE_COUNT) {
        throw createLimitError(MAXIMUM_BYTE_COUNT + " bytes");
      }
      throw error.getState() == SqlState.OUT_OF_MEMORY
              && budget.chargedByteCount > budget.meter.getByteLimit() / 2
          ? new OversizedPlanningException(error)
          : error;
    } finally {
      budget.meter.releaseBytes(budget.chargedByteCount);
    }
  }

  /** Counts a unit of work of about the size of one node's visit. */
  public static void chargeStep() {
    chargeBytes(0);
  }

  /** Counts a step that creates {@code nodeCount} nodes of an expression. */
  public static void chargeNodes(int nodeCount) {
    chargeBytes(nodeCount * NODE_BYTE_COUNT);
  }

  /** Counts a step that allocates {@code allocatedByteCount} bytes which planning may retain. */
  public static void chargeBytes(int allocatedByteCount) {
    if (CURRENT.isBound()) {
      PlanningBudget budget = CURRENT.get();
      budget.byteCount += allocatedByteCount;
      if (++budget.stepCount % CHECK_INTERVAL_STEPS == 0) {
        budget.checkLimits();
      }
    }
  }

  private void checkLimits() {
    long addedByteCount = byteCount - chargedByteCount;
    chargedByteCount = byteCount;
    meter.chargeBytes(addedByteCount);
    meter.checkLimits();
    if (byteCount > MAXIMUM_BYTE_COUNT || stepCount > MAXIMUM_STEP_COUNT) {
      throw createLimitError(
          byteCount > MAXIMUM_BYTE_COUNT
              ? MAXIMUM_BYTE_COUNT + " bytes"
              : MAXIMUM_STEP_COUNT + " steps");
    }
  }

  private static SqlException createLimitError(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "planning the statement exceeds the limit of " + limit);
  }
}
