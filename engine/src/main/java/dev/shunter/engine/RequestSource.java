package dev.shunter.engine;

import dev.shunter.core.error.SqlException;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.report.QueryProgress;
import java.time.Duration;

/** Supplies the request for each try of one statement. All its requests have the same deadline. */
public interface RequestSource {
  QueryRequest createRequest();

  QueryProgress getProgress();

  /** Returns how long the query may wait for its first statement to start; zero for no limit. */
  Duration getQueueTimeout();

  /**
   * Throws if the user may no longer learn anything about the run that has just ended. The error
   * replaces that run's outcome, and is passed to {@link #prepareRetry}.
   */
  void verifyAccess();

  /** Changes the next request so that it may avoid {@code error}, or throws the client's error. */
  void prepareRetry(SqlException error);
}
