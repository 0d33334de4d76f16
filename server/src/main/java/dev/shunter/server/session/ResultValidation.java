package dev.shunter.server.session;

import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.catalog.backend.BackendRegistry;
import dev.shunter.catalog.backend.CatalogPrimaryStore;
import dev.shunter.catalog.inference.InferredColumnCheck;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.engine.QueryResult;
import dev.shunter.engine.retry.RetryCause;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.algebra.PlanProperties;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the inferred columns, views and primaries that change during one execution of a query. */
final class ResultValidation {
  private final ClientSession session;
  private final QueryHandle handle;
  private final CancellationToken cancellation;
  private final BackendRegistry backends;
  private final long viewRevision;
  private final Predicate<String> hasNewPrimary;
  private boolean mayRepeatForView;
  private boolean hasCheckedColumns;

  /** {@code viewRevision} precedes the latest update of the query. */
  ResultValidation(
      ClientSession session,
      QueryHandle handle,
      long viewRevision,
      CancellationToken cancellation) {
    this.session = session;
    this.handle = handle;
    this.viewRevision = viewRevision;
    this.cancellation = cancellation;
    backends = session.getServices().backends();
    hasNewPrimary = CatalogPrimaryStore.createChangeTest(session.getServices().catalogStore());
    mayRepeatForView = handle.isRepeatable();
  }

  static boolean hasIntegerDivision(QueryTemplate template) {
    return InferredColumnCheck.listChecks(template).stream()
        .anyMatch(InferredColumnCheck::hasIntegerDivision);
  }

  /** Checks the inferred columns before the first run, and returns the snapshots for the next. */
  Map<String, PinnedSnapshot> prepareRun() {
    if (hasCheckedColumns) {
      return Map.of();
    }
    hasCheckedColumns = true;
    return checkColumns(Map.of());
  }

  @Nullable RetryCause validateResult(QueryResult result) {
    PreparedQuery executed = handle.getQuery();
    QueryTemplate template = executed.getTemplate();
    try {
      if (isWidened(template, result)) {
        return new RetryCause.ChangedDefinition(
            new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "inferred columns changed during each run of the query")
                .withHint(
                    "Name the columns instead of * or a whole row, or declare the table's columns."));
      }
    } catch (SnapshotChangedException change) {
      // An update during the search for fractions may have removed one that the query's state had.
      if (!hasIntegerDivision(handle.getQuery().getTemplate())) {
        throw change;
      }
      handle.refreshQuery();
      return new RetryCause.ChangedDefinition(change);
    }
    if (handle.hasOtherTableQuery(executed)) {
      return new RetryCause.ChangedDefinition(
          new SqlException(
                  SqlState.SERIALIZATION_FAILURE,
                  "the table's columns changed during each run of the COPY")
              .withHint("Run the command again."));
    }
    return mayRepeatForView
            && session.getViewRevision() != viewRevision
            && (handle.refreshChangesQuery() || readsChangedSource())
        ? repeatForView()
        : null;
  }

  /** Returns the cause of a retry if a changed view may have raised {@code error}, or throws it. */
  RetryCause diagnoseError(SqlException error) {
    if (mayRepeatForView
        && session.analysis.updateViewsAfter(error)
        && session.getViewRevision() != viewRevision
        && handle.refreshChangesQuery()) {
      return repeatForView();
    }
    throw error;
  }

  private RetryCause repeatForView() {
    mayRepeatForView = false;
    hasCheckedColumns = false;
    return new RetryCause.ChangedView();
  }

  /** Tests whether the query reads a backend with a new primary, or the system catalogs. */
  private boolean readsChangedSource() {
    return handle.getQuery().getTemplate().getTables().stream()
        .filter(table -> !(table.handle() instanceof Table.Created))
        .map(Table::backend)
        .anyMatch(hasNewPrimary.or(BackendDirectory.SYSTEM_BACKEND::equals));
  }

  /**
   * Tests whether a column of an integer division now has a fraction, which may have arrived
   * between the first search and the query's snapshot, or the query has met a field without a
   * column.
   */
  private boolean isWidened(QueryTemplate template, QueryResult result) {
    if (InferredColumnCheck.listChecks(template).stream()
        .noneMatch(check -> check.hasIntegerDivision() || check.isOutdated(backends))) {
      return false;
    }
    checkColumns(result.snapshotIds());
    boolean isWidened = isInvalidated(template);
    if (isWidened
        && PlanProperties.isVolatile(template.getPlan())
        && !hasIntegerDivision(template)) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "inferred columns changed during a query that calls a volatile function")
          .withHint("Run the query again.");
    }
    return isWidened;
  }

  /** Tests whether the query has changed by more than a column that {@code template} ignores. */
  private boolean isInvalidated(QueryTemplate template) {
    QueryTemplate current = handle.getQuery().getTemplate();
    return current.getFingerprint() != template.getFingerprint()
        && (!current.getViews().equals(template.getViews())
            || !QueryHandle.createColumns(current).equals(QueryHandle.createColumns(template))
            || !current.getRelationUses().equals(template.getRelationUses())
            || InferredColumnCheck.listChecks(template).stream()
                .anyMatch(check -> check.invalidatesResult(backends)));
  }

  private Map<String, PinnedSnapshot> checkColumns(Map<String, String> snapshotIds) {
    return handle.checkInferredColumns(
        true,
        snapshotIds,
        cancellation,
        () ->
            Duration.ofNanos(
                Math.max(1, session.getRecorder().getDeadlineNanos() - System.nanoTime())));
  }
}
