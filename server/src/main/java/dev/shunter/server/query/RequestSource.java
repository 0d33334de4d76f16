package dev.shunter.server.query;

import dev.shunter.core.error.SqlException;
import dev.shunter.server.query.execution.QueryRequest;
import dev.shunter.server.query.report.QueryProgress;

/** Supplies the request for each try of one statement. All its requests have the same deadline. */
public interface RequestSource {
  QueryRequest createRequest();

  QueryProgress getProgress();

  /** Changes the next request so that it may avoid {@code error}, or throws the client's error. */
  void prepareRetry(SqlException error);
}
