package dev.shunter.server.inference;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Throwables;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.PinnedSnapshot;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Verifies a template's {@link SchemaAssumption}s about one backend, for each execution.
 * Thread-safe.
 */
public final class InferredColumnCheck {
  private static final LoadingCache<QueryTemplate, List<InferredColumnCheck>> CHECKS_BY_TEMPLATE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(
              template ->
                  SchemaAssumption.listAssumptions(template).stream()
                      .collect(Collectors.groupingBy(one -> one.table().backend()))
                      .values()
                      .stream()
                      .map(InferredColumnCheck::new)
                      .toList());

  private final List<SchemaAssumption> assumptions;
  private final SharedCheck newRowSample = new SharedCheck();
  private final FractionSearch fractionSearch;

  private InferredColumnCheck(List<SchemaAssumption> assumptions) {
    this.assumptions = assumptions;
    fractionSearch = new FractionSearch(assumptions);
  }

  public static List<InferredColumnCheck> listChecks(QueryTemplate template) {
    for (Table table : template.getTables()) {
      if (InferredSchema.isInferred(table)) {
        return CHECKS_BY_TEMPLATE.get(template);
      }
    }
    return List.of();
  }

  public String getBackendName() {
    return assumptions.getFirst().table().backend();
  }

  /** Tests whether one fraction in a table would change an operator of the query. */
  public boolean hasIntegerDivision() {
    return !fractionSearch.isEmpty();
  }

  /** Tests whether the facts, which a query's reads can extend, imply other columns. */
  public boolean isOutdated(BackendRegistry backends) {
    return backends.getBackend(getBackendName()).getConnector().findInferredSchema()
            instanceof InferredSchema schema
        && !listOutdatedTables(schema.getColumnSearch()).isEmpty();
  }

  /**
   * Returns once the catalog has the columns that the tables' current rows imply.
   *
   * @param searchesFractions false to omit the search that scans the tables
   * @param snapshotIds the states that the query has read, by backend; empty before it runs
   * @param timeout zero for none
   * @return a state that the query can read without another search for fractions
   */
  public Optional<PinnedSnapshot> updateCatalog(
      BackendRegistry backends,
      boolean searchesFractions,
      Map<String, String> snapshotIds,
      CancellationToken cancellation,
      Duration timeout) {
    Backend backend = backends.getBackend(getBackendName());
    Connector connector = backend.getConnector();
    if (!backend.isAvailable()
        || !(connector.findInferredSchema() instanceof InferredSchema schema)) {
      return Optional.empty();
    }
    ColumnSearch search = schema.getColumnSearch();
    CompletableFuture<Optional<PinnedSnapshot>> update = new CompletableFuture<>();
    String snapshotId = hasIntegerDivision() ? snapshotIds.get(backend.getName()) : null;
    Supplier<Optional<PinnedSnapshot>> check =
        () -> {
          Optional<PinnedSnapshot> snapshot = Optional.empty();
          if (snapshotId != null && search.readsPastSnapshots()) {
            fractionSearch.searchSnapshot(search, snapshotId, update::isDone);
          } else {
            SharedCheck.Reading reading = new SharedCheck.Reading(null, System.nanoTime());
            sampleNewRows(search, reading);
            if (searchesFractions && hasIntegerDivision()) {
              snapshot = fractionSearch.searchCurrentState(search, connector::pinSnapshot, reading);
            }
          }
          refreshIfOutdated(backends, search);
          return snapshot;
        };
    var _ =
        update.completeAsync(() -> runAcrossPauses(backends, check), Thread::startVirtualThread);
    backend.failOnOutage(update);
    cancellation.addListener(update::completeExceptionally);
    try {
      return (timeout.isZero()
              ? update
              : update.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS))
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
  private static <T> T runAcrossPauses(BackendRegistry backends, Supplier<T> check) {
    while (true) {
      long startNanos = System.nanoTime();
      try {
        return check.get();
      } catch (SqlException failure) {
        if (!backends.wasPausedSince(startNanos)) {
          throw failure;
        }
      }
    }
  }

  private void sampleNewRows(ColumnSearch search, SharedCheck.Reading reading) {
    List<Table> tables =
        assumptions.stream()
            .filter(SchemaAssumption::dependsOnNewRows)
            .map(SchemaAssumption::table)
            .toList();
    if (!tables.isEmpty()) {
      newRowSample.runUnlessCovered(reading, () -> {}, () -> tables.forEach(search::sampleNewRows));
    }
  }

  private void refreshIfOutdated(BackendRegistry backends, ColumnSearch search) {
    List<Table> tables = listOutdatedTables(search);
    if (!tables.isEmpty()) {
      backends.refreshTables(List.of(getBackendName()));
      if (tables.stream().anyMatch(backends.listTables()::contains)) {
        throw new SnapshotChangedException(getBackendName());
      }
    }
  }

  private List<Table> listOutdatedTables(ColumnSearch search) {
    return assumptions.stream().map(SchemaAssumption::table).filter(search::isOutdated).toList();
  }
}
