package dev.shunter.catalog.inference;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Throwables;
import dev.shunter.catalog.backend.BackendRegistry;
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
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.executor.Backend;
import dev.shunter.sql.QueryTemplate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Verifies for each execution that a template has the committed columns of one backend, and that
 * its {@link SchemaAssumption}s hold. Thread-safe.
 */
public final class InferredColumnCheck {
  private static final LoadingCache<QueryTemplate, List<InferredColumnCheck>> CHECKS_BY_TEMPLATE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(InferredColumnCheck::createChecks);

  private final List<Table> inferredTables;
  private final List<SchemaAssumption> assumptions;
  private final SharedCheck newRowSample = new SharedCheck();
  private final FractionSearch fractionSearch;

  private InferredColumnCheck(List<Table> inferredTables, List<SchemaAssumption> allAssumptions) {
    this.inferredTables = inferredTables;
    assumptions =
        allAssumptions.stream().filter(one -> inferredTables.contains(one.table())).toList();
    fractionSearch = new FractionSearch(assumptions);
  }

  private static List<InferredColumnCheck> createChecks(QueryTemplate template) {
    List<SchemaAssumption> allAssumptions = SchemaAssumption.listAssumptions(template);
    return template.getTables().stream()
        .filter(InferredSchema::isInferred)
        .collect(Collectors.groupingBy(Table::backend))
        .values()
        .stream()
        .map(tables -> new InferredColumnCheck(tables, allAssumptions))
        .toList();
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
    return inferredTables.getFirst().backend();
  }

  /** Tests whether one fraction in a table would change an operator of the query. */
  public boolean hasIntegerDivision() {
    return !fractionSearch.isEmpty();
  }

  /** Tests whether a commit, or what a query has read, calls for other columns. */
  public boolean isOutdated(BackendRegistry backends) {
    return backends.getBackend(getBackendName()).getConnector().findInferredSchema()
            instanceof InferredSchema schema
        && !listOutdatedTables(schema).isEmpty();
  }

  /** As {@link #isOutdated}, but ignores the new columns of a table that is read only by name. */
  public boolean invalidatesResult(BackendRegistry backends) {
    return backends.getBackend(getBackendName()).getConnector().findInferredSchema()
            instanceof InferredSchema schema
        && !listOutdatedTables(schema, SchemaAssumption::dependsOnNewRows).isEmpty();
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
        || !(connector.findInferredSchema() instanceof InferredSchema schema)
        || (assumptions.isEmpty() && listOutdatedTables(schema).isEmpty())) {
      return Optional.empty();
    }
    ColumnSearch search = schema.getColumnSearch();
    CompletableFuture<Optional<PinnedSnapshot>> update = new CompletableFuture<>();
    String snapshotId = hasIntegerDivision() ? snapshotIds.get(backend.getName()) : null;
    Supplier<Optional<PinnedSnapshot>> check =
        () -> {
          Optional<PinnedSnapshot> snapshot = Optional.empty();
          boolean searchesSnapshot = search.readsPastSnapshots(inferredTables.getFirst());
          if (snapshotId != null && searchesSnapshot) {
            fractionSearch.searchSnapshot(search, snapshotId, update::isDone);
          } else {
            SharedCheck.Reading reading = new SharedCheck.Reading(null, System.nanoTime());
            sampleNewRows(search, reading);
            if (searchesFractions && hasIntegerDivision()) {
              snapshot = fractionSearch.searchCurrentState(search, connector::pinSnapshot, reading);
            }
          }
          refreshIfOutdated(backends, schema);
          if (snapshotId != null && !searchesSnapshot) {
            fractionSearch
                .listTables()
                .forEach(table -> connector.verifyRowsRetained(table, snapshotId));
          }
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

  private void refreshIfOutdated(BackendRegistry backends, InferredSchema schema) {
    List<Table> outdatedTables = listOutdatedTables(schema);
    if (!outdatedTables.isEmpty()) {
      backends.getRefresher().refreshTables(outdatedTables);
      if (listOutdatedTables(schema).stream().anyMatch(backends.listTables()::contains)) {
        throw new SnapshotChangedException(getBackendName());
      }
    }
    assumptions.forEach(assumption -> assumption.rejectUncommittedFractions(schema.getCatalog()));
  }

  /** A new column concerns only a query with an assumption about its table. */
  private List<Table> listOutdatedTables(InferredSchema schema) {
    return listOutdatedTables(schema, _ -> true);
  }

  private List<Table> listOutdatedTables(
      InferredSchema schema, Predicate<SchemaAssumption> isRelevant) {
    List<Table> tables = new ArrayList<>(0);
    for (Table table : inferredTables) {
      if (InferredSchema.findColumns(table) instanceof InferredColumns served
          && schema.getCatalog().isRedefined(served)) {
        tables.add(table);
      }
    }
    for (SchemaAssumption assumption : assumptions) {
      if (isRelevant.test(assumption) && schema.isOutdated(assumption.table())) {
        tables.add(assumption.table());
      }
    }
    return tables;
  }
}
