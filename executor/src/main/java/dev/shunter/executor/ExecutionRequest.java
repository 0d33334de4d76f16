package dev.shunter.executor;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.connector.RetainedSnapshot;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.segments.read.ReadIndexes;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one attempt of one query.
 *
 * @param backends resolves the backend name of a {@code Remote}
 * @param deadlineNanos the {@link System#nanoTime} at which the attempt fails with 57014
 * @param resultByteLimit the estimated result size above which the attempt fails with 54000
 * @param isBackground whether the attempt fails with 53000 instead of waiting for a connection slot
 * @param retainedSnapshots by backend name, pinned for the query or from its earlier attempt
 * @param user the user whose share of each queue the attempt takes; empty if it answers no client
 * @param tableSizes returns the model's row count of a table, or NaN; null forbids reading copies
 * @param admission shared by all attempts of the query
 */
public record ExecutionRequest(
    EvaluationContext context,
    Function<String, Backend> backends,
    long deadlineNanos,
    CancellationToken cancellation,
    long resultByteLimit,
    boolean isBackground,
    Map<String, RetainedSnapshot> retainedSnapshots,
    String user,
    @Nullable ToDoubleFunction<Table> tableSizes,
    QueryAdmission admission,
    ReadIndexes readIndexes,
    QueryTimes times) {

  /** Creates the request of a first attempt, on behalf of no user, that reads no copy. */
  public ExecutionRequest(
      EvaluationContext context,
      Function<String, Backend> backends,
      long deadlineNanos,
      CancellationToken cancellation,
      long resultByteLimit,
      boolean isBackground) {
    this(
        context,
        backends,
        deadlineNanos,
        cancellation,
        resultByteLimit,
        isBackground,
        Map.of(),
        "",
        null,
        new QueryAdmission(0),
        new ReadIndexes(),
        new QueryTimes());
  }

  /** Returns the request of a client, which may read copies. */
  public ExecutionRequest withCopies(ToDoubleFunction<Table> newTableSizes) {
    return new ExecutionRequest(
        context,
        backends,
        deadlineNanos,
        cancellation,
        resultByteLimit,
        isBackground,
        retainedSnapshots,
        "client",
        newTableSizes,
        admission,
        readIndexes,
        times);
  }
}
