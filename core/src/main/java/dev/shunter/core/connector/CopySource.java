package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a connector provides so that planners can hold copies of its tables and prove them current.
 * The store of copies decides what to load, shares barriers, applies changes and validates queries;
 * the connector holds no rows. Thread-safe.
 *
 * <p>The store holds one of the backend's slots during {@link #readBarrier}, {@link #loadParts} and
 * each session. A feed may keep one further connection. It starts with {@link #findTracking}, a
 * barrier or a load, which only a publisher and its standbys request. It must not make the backend
 * retain its log without bound.
 *
 * <p>A <i>load fragment</i> is a scan, or a filter directly above a scan, that {@link
 * Connector#prepareFragment} accepts. The filter has no parameters. It is a disjunction of ranges,
 * each of which compares one column with literals; for {@link #loadParts}, also a conjunction of
 * such disjunctions.
 */
public interface CopySource extends StateCodec {
  /**
   * A table, or the subset of its parts that a barrier must list.
   *
   * @param partitions a result of {@link #findPartitions}, or null for the whole table
   */
  record Scope(Table table, @Nullable Object partitions) {}

  /**
   * Returns how changes of {@code table} are detected, or null if it cannot be copied: its rows
   * must be a function of the tracked state alone, which excludes views, row policies and volatile
   * columns. Does no I/O and takes under a microsecond. When the result changes, as when a feed
   * appears, the store drops the table's copies.
   */
  @Nullable ChangeTracking findTracking(Table table);

  /** Returns false only if no planner has a {@link #findTracking} result. Starts no feed. */
  default boolean mayCopyTable(Table table) {
    return findTracking(table) != null;
  }

  /** Releases what the feed holds in the backend, until the next call that starts it. */
  default void stopFeed() {}

  /**
   * Identifies the server that the cluster has accepted among the configured ones. A barrier of a
   * planner with another result may be outdated. Does no I/O.
   */
  default String identifyServer() {
    return "";
  }

  /**
   * Reads a barrier: one state that the backend had at an instant during this call, for all {@code
   * scopes} together. It includes every write that was acknowledged before the call, and every
   * write that a session which ended before the call may have seen.
   *
   * <p>The store shares each call among concurrent queries, and runs few at a time. The connector
   * need not share or pace them, and must not wait for its feed here.
   *
   * @param deadlineNanos the {@link System#nanoTime} at which the call must throw
   * @return the state of each scope. A scope is omitted if a statement on its table would now fail
   *     or mean something else, as after a revoked grant on any column, a changed definition or a
   *     new row policy. The store then drops the table's copies, and queries send statements
   * @throws dev.shunter.core.error.SqlException on any failure; queries then send statements
   */
  Map<Scope, TableState> readBarrier(Set<Scope> scopes, long deadlineNanos);

  /** As {@link #readBarrier(Set, long)}, but only the request's joint scopes share one instant. */
  default Map<Scope, TableState> readBarrier(BarrierRequest request) {
    return readBarrier(request.scopes(), request.deadlineNanos());
  }

  /**
   * Returns a value that is equal for the scopes whose barriers share their requests. A barrier
   * does not wait for those of other groups. Does no I/O.
   */
  default Object getBarrierGroup(Scope scope) {
    return CopySource.class;
  }

  /**
   * As {@link Connector#openSession}, for a query that may also read copies of {@code tables}. If
   * it reads none, it calls {@link BackendSession#verifySnapshot} as usual.
   */
  StateSession openSession(SessionOptions options, List<Table> tables);

  /**
   * As {@link #openSession(SessionOptions, List)}, but starts no feed.
   *
   * @param heldStates returns the state of a table's copy, which may be decoded, or null if there
   *     is none. The session's states need to be comparable only with these
   */
  default StateSession openSession(
      SessionOptions options,
      List<Table> tables,
      Function<Table, @Nullable TableState> heldStates) {
    return openSession(options, tables);
  }

  /**
   * Opens a session for one load fragment of a table that is tracked by rows or by version.
   *
   * <p>An engine without snapshots may skip the proof if it tracks rows and never reports {@link
   * RowChange.Marker#UNCHANGED}. {@link StateSession#readStates} then returns a position from
   * before the statement. Every row that no change after that position affects must be returned
   * exactly once. The others may be missing, torn or repeated, since the store replaces them.
   *
   * @param table as discovered; the fragment scans {@link ChangeTracking.Rows#keyedTable}
   */
  default StateSession openLoadSession(SessionOptions options, Table table) {
    return openSession(options, List.of(table));
  }

  /**
   * Returns the changes that turn the rows of {@code table} at {@code from} into those at {@code
   * to}. Required for {@link ChangeTracking.Rows}. Intervals overlap and recur, so the connector
   * keeps a log that is bounded in bytes, and that should cover a minute of ordinary traffic. Each
   * change is collected with {@link RowChange#addTo} as soon as it is decoded. No query's thread
   * calls this method.
   *
   * @param columns those of {@link ChangeTracking.Rows#keyedTable} that the store holds, which
   *     include the key. The others may be {@link RowChange.Marker#UNKNOWN}, and a change of only
   *     those may be omitted
   * @param from not after {@code to}; decoded if a standby adopts a copy
   * @param timeoutNanos how long to wait for the feed to reach {@code to}
   * @throws dev.shunter.core.error.SqlException on a failure. The store asks again after 57014,
   *     53000 or HV00N, and otherwise drops the table's copies
   */
  default TableChanges readChanges(
      Table table,
      BitSet columns,
      TableState.Position from,
      TableState.Position to,
      long timeoutNanos) {
    return TableChanges.Gap.RESET;
  }

  /** Reports the size of a copy that the feed keeps current, for a {@link FeedBudget}. */
  default void setCopiedByteCount(Table table, long byteCount) {}

  /** Tests whether {@link #readChanges} sends a request, for which the store then holds a slot. */
  default boolean requestsChanges() {
    return false;
  }

  /**
   * Returns the rows of a successful {@link #readChanges} again, after looking up what it can of
   * the values behind their {@link RowChange.Marker}s; or null if it cannot. The store calls it
   * when it would otherwise drop a segment. Takes about as long as a look-up, and throws as that
   * does.
   */
  default @Nullable List<RowChange> completeChanges(
      Table table, BitSet columns, TableState.Position from, TableState.Position to) {
    return null;
  }

  /**
   * Returns those of {@code newParts} whose rows provably come from replaced {@code heldParts}. The
   * store then keeps the rows outside the changed ranges, and loads the other new parts whole.
   */
  default PartRewrites findRewrites(
      Table table, Set<?> heldParts, Set<?> newParts, long deadlineNanos) {
    return PartRewrites.NONE;
  }

  /**
   * Evaluates a load fragment on each of {@code parts}, and passes each batch to {@code sink} with
   * its part, from one thread at a time. Required for {@link ChangeTracking.Coarse#PARTS}. Returns
   * normally only if the rows of all parts are complete. If the sink throws, the load is aborted.
   *
   * @param parts from a recent {@link TableState.Parts} of the whole table
   * @throws SnapshotChangedException if a part no longer exists
   */
  default void loadParts(
      PlanNode fragment, Set<?> parts, long deadlineNanos, BiConsumer<Object, Batch> sink) {
    throw new UnsupportedOperationException("the backend has no parts");
  }

  /** The rows whose integer, date or timestamp column lies in a closed range of stored values. */
  record KeyRange(int columnIndex, long low, long high) {}

  /**
   * Returns, for each column where it is known, a range with all values of {@code part}. A query
   * that excludes one of them does not wait while the part is loaded. Does no I/O.
   */
  default List<KeyRange> findKeyRanges(Table table, Object part) {
    return List.of();
  }

  /**
   * Narrows a barrier whose cost grows with the table's partitions. Does no I/O.
   *
   * @param filter a filter directly above a scan; {@code context} has all of its parameters
   * @return a portable value ({@link StateCodec}) that names at least the partitions, present or
   *     future, in which a row can pass {@code filter}; or null for all
   */
  default @Nullable Object findPartitions(PlanNode.Filter filter, EvaluationContext context) {
    return null;
  }

  /**
   * Describes, in a sentence or two for {@code check-config}, how changes are detected, and the
   * commands or settings that would enable a feed if there is none. May do I/O.
   */
  String describeFeed();
}
