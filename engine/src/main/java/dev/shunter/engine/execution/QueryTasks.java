package dev.shunter.engine.execution;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.executor.QueryExecutor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The threads that help one query without answering it. They share its user's CPU and memory and
 * its deadline, and none outlives {@link #close}. Used by the query's thread.
 */
final class QueryTasks implements AutoCloseable {
  private final QueryExecutor executor;
  private final RunLimits limits;
  private final CancellationToken cancellation = new CancellationToken();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  QueryTasks(QueryExecutor executor, RunLimits limits) {
    this.executor = executor;
    this.limits = limits;
  }

  /** Returns the token that {@link #close} cancels. */
  CancellationToken getCancellation() {
    return cancellation;
  }

  /** Starts {@code task}, whose {@link SqlException} ends only itself. */
  void startTask(Runnable task) {
    threads.execute(
        () -> {
          try {
            executor.runMetered(
                limits.user(),
                cancellation,
                limits.deadlineNanos(),
                () -> {
                  task.run();
                  return true;
                });
          } catch (SqlException _) {
            // The query continues without the task's result.
          }
        });
  }

  /** Waits for the end of all tasks. No further one may start. */
  void joinTasks() {
    threads.close();
  }

  /** Cancels the tasks, and waits for their end. */
  @Override
  public void close() {
    cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the task's run has ended"));
    joinTasks();
  }
}
