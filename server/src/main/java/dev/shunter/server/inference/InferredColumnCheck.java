package dev.shunter.server.inference;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Throwables;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.executor.Backend;
import dev.shunter.server.backend.BackendRegistry;
import dev.shunter.sql.QueryTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Verifies a {@link SchemaAssumption} before each execution of a template. Thread-safe. */
public final class InferredColumnCheck {
  private static final Duration FRACTION_SEARCH_TIMEOUT = Duration.ofSeconds(5);
  private static final LoadingCache<QueryTemplate, List<InferredColumnCheck>> CHECKS_BY_TEMPLATE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(
              template ->
                  SchemaAssumption.listAssumptions(template.getPlan()).stream()
                      .map(InferredColumnCheck::new)
                      .toList());

  private final SchemaAssumption assumption;
  private final SharedCheck newRowSample = new SharedCheck();
  private final SharedCheck fractionSearch = new SharedCheck();
  private volatile boolean wasSearchComplete;

  /** Concurrent scans would slow each other down until their timeout refuses the queries. */
  private final ReentrantLock snapshotSearchLock = new ReentrantLock(true);

  private @Nullable String searchedSnapshotId;

  InferredColumnCheck(SchemaAssumption assumption) {
    this.assumption = assumption;
  }

  public static List<InferredColumnCheck> listChecks(QueryTemplate template) {
    for (Table table : template.getTables()) {
      if (InferredSchema.isInferred(table)) {
        return CHECKS_BY_TEMPLATE.get(template);
      }
    }
    return List.of();
  }

  /** Tests whether one fraction in the table would change an operator of the query. */
  public boolean hasIntegerDivision() {
    return !assumption.dividedColumnIndexes().isEmpty();
  }

  /** Tests whether the facts, which a query's reads can extend, imply other columns. */
  public boolean isOutdated(BackendRegistry backends) {
    Table table = assumption.table();
    return backends.getBackend(table.backend()).getConnector().findInferredSchema()
            instanceof InferredSchema schema
        && schema.getColumnSearch().isOutdated(table);
  }

  /**
   * Returns once the catalog has the columns that the table's current rows imply.
   *
   * @param searchesFractions false to omit the search that scans the table
   * @param snapshotIds the states that the query has read, by backend; empty before it runs
   * @param timeout zero for none
   */
  public void updateCatalog(
      BackendRegistry backends,
      boolean searchesFractions,
      Map<String, String> snapshotIds,
      CancellationToken cancellation,
      Duration timeout) {
    Backend backend = backends.getBackend(assumption.table().backend());
    if (!backend.isAvailable()) {
      return;
    }
    CompletableFuture<Boolean> update = new CompletableFuture<>();
    String snapshotId = hasIntegerDivision() ? snapshotIds.get(backend.getName()) : null;
    Predicate<ColumnSearch> tableSearch =
        search ->
            (snapshotId != null && search.readsPastSnapshots())
                ? searchSnapshot(search, snapshotId, update)
                : searchTable(search, searchesFractions);
    var _ =
        update.completeAsync(
            () -> {
              refreshAcrossPauses(backends, backend, tableSearch);
              return true;
            },
            Thread::startVirtualThread);
    backend.failOnOutage(update);
    cancellation.addListener(update::completeExceptionally);
    try {
      (timeout.isZero() ? update : update.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS))
          .join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof Throwable cause) {
        Throwables.throwIfUnchecked(cause);
      }
      throw new SqlException(
          SqlState.QUERY_CANCELED, "canceling statement due to statement timeout", exception);
    }
  }

  /** A driver's timeout can expire while this process is paused, although the backend responds. */
  private void refreshAcrossPauses(
      BackendRegistry backends, Backend backend, Predicate<ColumnSearch> tableSearch) {
    while (true) {
      long startNanos = System.nanoTime();
      try {
        refreshIfOutdated(backends, backend, tableSearch);
        return;
      } catch (SqlException failure) {
        if (!backends.wasPausedSince(startNanos)) {
          throw failure;
        }
      }
    }
  }

  private void refreshIfOutdated(
      BackendRegistry backends, Backend backend, Predicate<ColumnSearch> tableSearch) {
    Table table = assumption.table();
    if (backend.getConnector().findInferredSchema() instanceof InferredSchema schema
        && tableSearch.test(schema.getColumnSearch())) {
      backends.refreshTables(List.of(table.backend()));
      if (backends.listTables().contains(table)) {
        throw new SnapshotChangedException(table.backend());
      }
    }
  }

  /** Returns whether the table's columns have changed. */
  boolean searchTable(ColumnSearch search, boolean searchesFractions) {
    Table table = assumption.table();
    SharedCheck.Reading reading = new SharedCheck.Reading(null, System.nanoTime());
    if (assumption.dependsOnNewRows()) {
      newRowSample.runUnlessCovered(reading, () -> {}, () -> search.sampleNewRows(table));
    }
    if (searchesFractions && hasIntegerDivision()) {
      fractionSearch.runUnlessCovered(
          reading,
          () -> {},
          () ->
              wasSearchComplete =
                  search.searchFractions(
                      table, assumption.dividedColumnIndexes(), FRACTION_SEARCH_TIMEOUT));
      if (!wasSearchComplete) {
        throw createRefusal();
      }
    }
    return search.isOutdated(table);
  }

  /** As {@link #searchTable}, but in a past state, and not once {@code update} has failed. */
  private boolean searchSnapshot(ColumnSearch search, String snapshotId, Future<?> update) {
    Table table = assumption.table();
    snapshotSearchLock.lock();
    try {
      if (!update.isDone() && !snapshotId.equals(searchedSnapshotId)) {
        if (!search.searchSnapshotFractions(
            table, assumption.dividedColumnIndexes(), FRACTION_SEARCH_TIMEOUT, snapshotId)) {
          throw createRefusal();
        }
        searchedSnapshotId = snapshotId;
      }
    } finally {
      snapshotSearchLock.unlock();
    }
    return search.isOutdated(table);
  }

  private SqlException createRefusal() {
    String names =
        assumption.dividedColumnIndexes().stream()
            .map(index -> '"' + assumption.table().columns().get(index).name() + '"')
            .collect(Collectors.joining(", "));
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot tell whether / on inferred column %s is integer division: searching table \"%s\" for a fraction takes over %d s"
                .formatted(names, assumption.table(), FRACTION_SEARCH_TIMEOUT.toSeconds()))
        .withHint(
            "Write div(x, y) for integer division or x::numeric / y for a fraction, or declare the table's columns.");
  }
}
