package dev.shunter.engine.run;

import com.google.common.base.Throwables;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.fallback.PlanSequence;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The end of a query's runs, with either its rows or its failure.
 *
 * @param samples those that belong in the query's own observation
 */
public record RunOutcome(
    PlanSequence sequence,
    RunTrace trace,
    List<PlanSample> samples,
    @Nullable BatchSource rows,
    @Nullable Throwable failure) {
  /** Returns the rows, or throws the failure. */
  public BatchSource getRowsOrThrow() {
    if (rows == null) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(failure));
      throw new IllegalStateException(failure);
    }
    return rows;
  }
}
