package dev.shunter.engine.run;

import dev.shunter.core.vector.BatchSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import java.util.Objects;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.fallback.PlanSequence;
import dev.shunter.engine.execution.RunTrace;
import com.google.common.base.Throwables;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.RunResult.Status;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.experiment.Experiment;

/**
 * The end of a query's runs, with either its rows or its failure.
 *
 * @param samples those that belong in the query's own observation
 */
public record RunOutcome(PlanSequence sequence, RunTrace trace, List<PlanSample> samples, @Nullable BatchSource rows, @Nullable Throwable failure) {
  /** Returns the rows, or throws the failure. */
  public BatchSource getRowsOrThrow() {
    if (rows == null) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(failure));
      throw new IllegalStateException(failure);
    }
    return rows;
  }
}
