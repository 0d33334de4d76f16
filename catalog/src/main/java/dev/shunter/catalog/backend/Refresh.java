package dev.shunter.catalog.backend;

import static dev.shunter.catalog.backend.StatementWaits.waitInStatement;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.sql.RelationName;
import java.util.concurrent.CompletableFuture;

/**
 * A discovery of one backend that a statement has requested.
 *
 * @param run fails with HV00N once the backend is unavailable
 */
record Refresh(ManagedBackend managed, CompletableFuture<?> run) {
  static Refresh startRefresh(ManagedBackend managed) {
    return new Refresh(managed, managed.discovery.requestRunUntilOutage());
  }

  CompletableFuture<?> ignoreOutage() {
    return run.exceptionally(_ -> null);
  }

  void waitForCompletion() {
    waitInStatement(ignoreOutage());
  }

  boolean hasSucceeded() {
    return run.state() == CompletableFuture.State.SUCCESS
        && managed.discovery.getFailureReason() == null;
  }

  /** Waits for the discovery, and throws HV00N if it fails. */
  void requireSuccess() {
    waitInStatement(run);
    if (managed.discovery.getFailureReason() instanceof String failure) {
      throw new BackendUnavailableException(managed.backend.getName(), failure, null);
    }
  }

  /** Returns false only if the backend confirms that {@code name} does not exist. */
  boolean mayFindRelation(RelationName name) {
    CompletableFuture<Boolean> search =
        managed.discovery.startRelationSearch(name).exceptionally(_ -> true);
    waitInStatement(search);
    return search.resultNow();
  }

  /** Only a discovery shows a change of declared columns; inferred ones are proposed before it. */
  boolean mayChangeColumns() {
    return !(managed.backend.getConnector().findInferredSchema() instanceof InferredSchema schema)
        || managed.getRelations().tables().stream().anyMatch(schema::isOutdated);
  }
}
