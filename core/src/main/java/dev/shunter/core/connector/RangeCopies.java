package dev.shunter.core.connector;

import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A connector's copies of the most read key ranges of tables of any size. Thread-safe. */
public interface RangeCopies {
  /** The handle of a table whose connector has such copies. */
  interface Handle {}

  /** Sets the memory of all copies together. It is initially 0, which allows none. */
  void setByteLimit(long byteLimit);

  long getByteCount();

  void discardCopies();

  /**
   * Returns, for each scan of {@code fragment}, at least the rows that pass the filters directly
   * above it. They belong to one state that the backend had after {@code startNanos}.
   *
   * @return null if the fragment should run in the backend
   */
  @Nullable Map<PlanNode.Scan, List<Batch>> readScans(
      PlanNode fragment, EvaluationContext context, long startNanos);
}
