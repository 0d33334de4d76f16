package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Access to one backend instance. Thread-safe; blocking methods run on virtual threads.
 *
 * <p>The executor enforces the backend's concurrency limit, so a connector never waits for a
 * connection: it reuses an idle one or opens another, and closes those that stay idle.
 */
public interface Connector extends AutoCloseable {
  /** How long a health check waits. A late response still proves that a busy backend is alive. */
  Duration HEALTH_TIMEOUT = Duration.ofSeconds(3);

  /** The number of parts of a table from which a sample is drawn. */
  int SAMPLE_RUN_COUNT = 16;

  /**
   * Reads the current tables, keys and capabilities from the backend. A relation that cannot be
   * served is reported with its reason, and does not affect the others.
   *
   * @param filter lets the connector skip work; the server also applies it to the result
   * @throws BackendUnavailableException if the backend is unreachable
   */
  Discovery discoverRelations(RelationFilter filter);

  /**
   * As {@link #discoverRelations}, but needs to return only the existing ones among {@code names},
   * at a cost that does not grow with the others. Several reads and a discovery can run at once.
   * Returns null if only a discovery can tell, which the server then runs instead.
   */
  default @Nullable Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
    return null;
  }

  /**
   * Lists the relations that {@code filter} includes, so that a large catalog can be read table by
   * table with {@link #readRelations}. Returns null if the names cost as much as the definitions.
   */
  default @Nullable RelationListing listRelations(RelationFilter filter) {
    return null;
  }

  /** Returns all tables that {@link #discoverRelations} serves. */
  default List<Table> discoverTables() {
    return discoverRelations(RelationFilter.ALL).tables();
  }

  /**
   * Tests whether {@link #discoverRelations} may find a relation that clients would see as {@code
   * schema.name}. It can run during a discovery, so it must change no state. A false positive costs
   * a discovery.
   */
  default boolean mayHaveRelation(String schema, String name) {
    return false;
  }

  /**
   * Returns the entries of {@code names} that pass {@link #mayHaveRelation}. Queries whose search
   * path skips this backend wait for it, so it should take one request for all names.
   */
  default Set<ExposedName> searchRelations(Set<ExposedName> names) {
    return names.stream()
        .filter(name -> mayHaveRelation(name.schema(), name.name()))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the entries of {@code tables} whose columns may have changed since their discovery. A
   * client's first Describe waits for it, so it should read only those tables' metadata. It can run
   * during a discovery, and a false positive costs one.
   */
  default Set<Table> findChangedTables(Set<Table> tables) {
    return Set.of();
  }

  /** Returns null unless the connector infers columns from the data. */
  default @Nullable InferredSchema findInferredSchema() {
    return null;
  }

  /**
   * Returns the current state of {@code tables}, which includes every acknowledged write, or null
   * if the backend cannot read a past state.
   */
  default @Nullable PinnedSnapshot pinSnapshot(List<Table> tables) {
    return null;
  }

  /**
   * Translates a fragment, or returns null unless the backend can evaluate all of it with exactly
   * PostgreSQL's semantics. This is the only declaration of capabilities: the planner probes with
   * candidate fragments, so the method does no I/O and takes microseconds.
   *
   * <p>A bare scan must always translate. Fragments are arbitrary nestings of scan, sent table,
   * filter, project, join, aggregate, window, sort, limit and union, and may have no columns.
   */
  @Nullable PreparedFragment prepareFragment(PlanNode fragment);

  /**
   * Prepares a probe of a table's size whose cost does not grow with the table, or returns null if
   * the engine has none. Does no I/O.
   *
   * <p>The result has one bigint column. Each row estimates the whole table's row count from one
   * sampled part, such as a page range or a file; a single row is a count without sampling error.
   * It needs no snapshot, and may include replaced or deleted rows.
   */
  default @Nullable PreparedFragment prepareRowEstimate(Table table) {
    return null;
  }

  /**
   * Prepares a read of about {@code rowCount} rows of {@code scan} whose cost does not grow with
   * the table, or returns null if the engine has none. Does no I/O.
   *
   * <p>The rows come in storage order, from runs that are spread evenly from the table's start to
   * its end. They need no snapshot.
   */
  default @Nullable PreparedFragment prepareSample(PlanNode.Scan scan, int rowCount) {
    return null;
  }

  /** Returns null if no table can be copied. The result is constant, and takes no I/O. */
  default @Nullable CopySource findCopySource() {
    return null;
  }

  /** Starts the work of one attempt of one query. Does no I/O. */
  BackendSession openSession(SessionOptions options);

  /**
   * If false, the planner probes only scans with filters and projections, which shortens its
   * search.
   */
  default boolean supportsOperators() {
    return true;
  }

  /** Tests whether the backend finds the first rows in an index's order without reading all. */
  default boolean canSortByIndex() {
    return true;
  }

  /**
   * Asks the backend how many cores it may use, from which its default {@code concurrency} follows.
   * Called after each discovery. Returns nothing if the backend does not tell this user.
   */
  default OptionalInt readCoreCount() {
    return OptionalInt.empty();
  }

  /** Tests whether a session can run statements on several connections at once. */
  default boolean allowsConcurrentStatements() {
    return true;
  }

  /**
   * Verifies that no row of {@code table} was updated or deleted since the state {@code
   * snapshotId}, so that a scan of the current rows has seen each fraction of that state. A
   * connector may ignore the rows that had none. Does nothing if the engine cannot tell.
   *
   * @throws SnapshotChangedException if one may have been
   */
  default void verifyRowsRetained(Table table, String snapshotId) {}

  /** Tests whether sessions report {@link BackendSession#findSnapshotId}. */
  default boolean hasSnapshotIds() {
    return false;
  }

  /**
   * Checks that the backend responds. The server calls it periodically and fails the queries of a
   * backend that stops responding.
   *
   * @throws BackendUnavailableException if there is no response within about {@link
   *     #HEALTH_TIMEOUT}
   */
  void checkHealth();

  /**
   * Returns the {@link System#nanoTime} of the backend's latest response. A connector that can
   * complete a statement, barrier or load without a request must report it; for the others, each
   * completion proves that the backend is alive.
   */
  default OptionalLong findLastResponseNanos() {
    return OptionalLong.empty();
  }

  /** As {@link #checkHealth}, but also fails if the backend serves only its open connections. */
  default void checkNewConnection() {
    checkHealth();
  }

  /**
   * Returns the work that the connector asks to do, without I/O. The server runs it under the
   * exploration budget, one task at a time; a connector starts no such work by itself.
   */
  default @Nullable MaintenanceTask findMaintenanceTask() {
    return null;
  }

  /** Closes idle connections beyond {@code retainedCount}, since another node may now use them. */
  default void closeIdleConnections(int retainedCount) {}

  @Override
  void close();
}
