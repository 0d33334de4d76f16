package dev.shunter.engine;

import dev.shunter.core.error.SqlException;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.report.QueryProgress;
import dev.shunter.engine.retry.RetryCause;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The analysis and authorization of one execution of a query, which its session supplies. */
public interface ClientQuery {
  QueryProgress getProgress();

  /** Returns how long the query may wait for its first statement to start; zero for no limit. */
  Duration getQueueTimeout();

  /**
   * Returns the request under this planner's catalog and rights, which may be outdated, or null if
   * it would read no copy. It reads no backend, and has no side effect.
   */
  @Nullable QueryRequest findUnconfirmedRequest();

  /** Activates all changes that preceded the statement, and throws unless the user may run it. */
  void confirmRights();

  /** Runs {@code action} within the limits of the user and the template, or throws 53000. */
  <T> T runAdmitted(Supplier<T> action);

  /**
   * Returns the request for the next attempt, with the statement's deadline. It is the instance of
   * {@link #findUnconfirmedRequest} if the confirmation has changed nothing.
   */
  QueryRequest createRequest();

  /**
   * Throws if the user may no longer learn anything about the run that has just ended. The error
   * replaces that run's outcome, and is passed to {@link #diagnoseError}.
   */
  void verifyAccess();

  /** Returns null unless a definition behind {@code result} has changed during its run. */
  @Nullable RetryCause validateResult(QueryResult result);

  /**
   * Changes the next request so that it may avoid {@code error}, or throws the client's error.
   *
   * @param history the causes of the statement's earlier retries
   */
  RetryCause diagnoseError(SqlException error, List<RetryCause> history);
}
