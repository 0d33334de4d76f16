package dev.shunter.segments.read;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run's use of the copies of one backend. Nothing that it has read may reach a client before
 * {@link #validateReads} has succeeded. Thread-safe.
 */
public final class CopyReads {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyReads.class);

  /** The run may hold slots that the barrier needs, so a wait before a read is short. */
  private static final long EARLY_TIMEOUT_NANOS = Duration.ofMillis(30).toNanos();

  private static final long BARRIER_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long CANCELLATION_POLL_NANOS = Duration.ofMillis(30).toNanos();
  private static final long NEGLIGIBLE_BARRIER_NANOS = Duration.ofMillis(1).toNanos();

  /** Bounds the memory of a fragment that runs once for each row of another. */
  private static final int MAXIMUM_READ_COUNT = 100_000;

  private final SegmentStore store;
  private final BackendCopies backend;
  private final List<FragmentScans> plannedFragments;
  private final boolean isMultiStatement;
  private final ToDoubleFunction<Table> tableSizes;
  private final long queryStartNanos;
  private final AtomicLong waitNanos = new AtomicLong();
  private final ReadSet reads = new ReadSet();
  private final RightsChecks rightsChecks;
  private final Set<CopySource.Scope> scopes = new HashSet<>(4);
  private @Nullable CompletableFuture<Map<CopySource.Scope, TableState>> barrier;
  private @Nullable List<Table> sessionTables;
  private @Nullable Map<Table, TableState> sessionStates;

  /**
   * Creates the reads of a run.
   *
   * @param plannedFragments all that the run has in the backend
   * @param isMultiStatement whether they are several, or one that may run repeatedly
   * @param tableSizes returns the model's row count of a table, or NaN
   * @param queryStartNanos a {@link System#nanoTime} that is not before the start of the query
   */
  public CopyReads(
      SegmentStore store,
      BackendCopies backend,
      List<FragmentScans> plannedFragments,
      boolean isMultiStatement,
      ToDoubleFunction<Table> tableSizes,
      long queryStartNanos) {
    this.store = store;
    this.backend = backend;
    this.plannedFragments = plannedFragments;
    this.isMultiStatement = isMultiStatement;
    this.tableSizes = tableSizes;
    this.queryStartNanos = queryStartNanos;
    rightsChecks = new RightsChecks(backend);
  }

  /**
   * Finds the segments of a fragment, and on a hit requests the barrier that will prove them.
   *
   * @param estimateNanos the model's duration of the fragment's statement
   * @param blockingRunner runs any wait, on the calling thread
   * @return null if copies cannot serve the fragment at present, whatever they hold
   */
  public @Nullable FragmentRead readFragment(
      FragmentScans fragment,
      EvaluationContext context,
      List<List<Batch>> sentTables,
      long estimateNanos,
      Executor blockingRunner) {
    FragmentRead read = findSegments(fragment, context, sentTables, estimateNanos);
    if (read != null && read.isHit() && fragment.takeBarrierWait()) {
      List<ScanRead> scans = read.listReads();
      List<CopySource.Scope> readScopes = createScopes(scans, context);
      blockingRunner.execute(() -> advanceCopies(scans, readScopes, context.cancellation()));
      read = findSegments(fragment, context, sentTables, estimateNanos);
    }
    if (read != null && read.isHit() && !addReads(read, createScopes(read.listReads(), context))) {
      read = null;
    }
    fragment.recordOutcome(read != null && read.isHit());
    return read;
  }

  /** Records that the statement of a fragment took {@code nanos}, since {@code read} was no hit. */
  public void recordStatement(FragmentRead read, long nanos) {
    backend.recordMiss();
    read.getFragment().getStatementDuration().addSample(nanos);
    for (Miss miss : read.listMisses(tableSizes)) {
      miss.copy().getStatementDuration().addSample(nanos);
      store.recordMiss(backend, miss);
    }
  }

  /**
   * Opens the run's session, whose state then replaces the barrier. If it is a {@link StateSession}
   * and {@link #hasReads}, its states must be passed to {@link #setSessionStates}.
   *
   * @return null if the run will read no copy, so that an ordinary session serves
   */
  public synchronized @Nullable StateSession openSession(SessionOptions options) {
    sessionTables = List.of();
    if (!isMultiStatement || !(backend.findSource() instanceof CopySource source)) {
      return null;
    }
    sessionTables =
        Stream.concat(scopes.stream(), listPlannedScopes().stream())
            .map(CopySource.Scope::table)
            .distinct()
            .toList();
    return sessionTables.isEmpty() ? null : source.openSession(options, sessionTables);
  }

  public synchronized void setSessionStates(Map<Table, TableState> states) {
    sessionStates = states;
  }

  public synchronized boolean hasReads() {
    return !reads.isEmpty();
  }

  /** Returns for how long the run has waited for barriers and changes. */
  public long getWaitNanos() {
    return waitNanos.get();
  }

  /** Tests whether the run has also sent statements. */
  public synchronized boolean hasSession() {
    return sessionTables != null;
  }

  /**
   * Tests, after the last read, whether all reads and the session show one state that the backend
   * had during the query. Waits for the barrier, so the caller must hold no slot.
   */
  public boolean validateReads(CancellationToken cancellation, long deadlineNanos) {
    if (!hasReads()) {
      return true;
    }
    long startNanos = System.nanoTime();
    boolean isValid;
    if (!rightsChecks.validateAll(
        check -> waitForResult(check, deadlineNanos - System.nanoTime(), cancellation))) {
      isValid = false;
    } else if (findSessionStates() instanceof Map<Table, TableState> states) {
      isValid = reads.validateAll(scope -> states.get(scope.table()), true);
    } else {
      var states =
          waitForResult(
              requestBarrier(List.of()),
              Math.min(BARRIER_TIMEOUT_NANOS, deadlineNanos - System.nanoTime()),
              cancellation);
      isValid = states != null && reads.validateAll(states::get, false);
    }
    waitNanos.addAndGet(System.nanoTime() - startNanos);
    if (!isValid) {
      backend.recordRepeat();
    }
    return isValid;
  }

  /**
   * Brings the copies up to date in the background, in place of {@link #validateReads}. Otherwise
   * outdated rows that fail a query would fail each of its later executions too.
   */
  public synchronized void abandonReads() {
    rightsChecks.cancelChecks();
    if (!hasReads()) {
      return;
    }
    List<CopySource.Scope> readScopes =
        sessionTables == null || sessionTables.isEmpty()
            ? List.copyOf(scopes)
            : sessionTables.stream().map(table -> new CopySource.Scope(table, null)).toList();
    var _ =
        backend
            .getBarriers()
            .requestBarrier(readScopes, queryStartNanos)
            .thenAcceptAsync(
                states -> updateCopies(readScopes, states), Thread::startVirtualThread);
  }

  private void updateCopies(
      List<CopySource.Scope> readScopes, Map<CopySource.Scope, TableState> states) {
    for (CopySource.Scope scope : readScopes) {
      if (backend.findCopy(scope.table()) instanceof TableCopy copy) {
        if (states.get(scope) instanceof TableState state) {
          copy.advanceTo(state);
        } else {
          copy.resetCopy();
        }
      }
    }
  }

  private synchronized @Nullable Map<Table, TableState> findSessionStates() {
    return sessionStates;
  }

  private @Nullable FragmentRead findSegments(
      FragmentScans fragment,
      EvaluationContext context,
      List<List<Batch>> sentTables,
      long estimateNanos) {
    List<@Nullable TableCopy> copies =
        findCopies(
            fragment, 2 * Math.max(estimateNanos, fragment.getStatementDuration().getNanos()));
    try {
      return copies == null
          ? null
          : new FragmentRead(fragment, copies, context, sentTables, estimateNanos);
    } catch (SqlException error) {
      // The statement decides whether the query has this error.
      LOGGER.debug("Could not evaluate a filter on segments", error);
      return null;
    }
  }

  /**
   * Returns the copy for each leaf, or null if one of them cannot be proven in {@code
   * barrierNanos}.
   */
  private @Nullable List<@Nullable TableCopy> findCopies(
      FragmentScans fragment, long barrierNanos) {
    List<@Nullable TableCopy> copies = new ArrayList<>(fragment.getScans().size());
    boolean hasScan = false;
    for (FilteredScan scan : fragment.getScans()) {
      TableCopy copy = scan == null ? null : backend.findCopy(scan.getTable());
      if (scan != null
          && (copy == null
              || scan.discoversFields()
              || copy.isLate()
              || copy.isBarrierSlowerThan(Math.max(NEGLIGIBLE_BARRIER_NANOS, barrierNanos)))) {
        return null;
      }
      hasScan |= scan != null;
      copies.add(copy);
    }
    return hasScan && !backend.getBarriers().isSuspended(this::isPlanned) ? copies : null;
  }

  private boolean isPlanned(Table table) {
    return plannedFragments.stream()
        .flatMap(fragment -> fragment.getScans().stream())
        .anyMatch(scan -> scan != null && scan.getTable().equals(table));
  }

  private List<CopySource.Scope> createScopes(List<ScanRead> scans, EvaluationContext context) {
    List<CopySource.Scope> created = new ArrayList<>(scans.size());
    for (ScanRead read : scans) {
      FilteredScan scan = read.getScan();
      Object partitions =
          scan.findUncorrelatedFilter() instanceof PlanNode.Filter filter
                  && backend.findSource() instanceof CopySource source
              ? source.findPartitions(filter, context)
              : null;
      created.add(new CopySource.Scope(scan.getTable(), partitions));
    }
    return created;
  }

  /** Returns false if the reads could not be validated. */
  private synchronized boolean addReads(FragmentRead read, List<CopySource.Scope> readScopes) {
    for (CopySource.Scope scope : readScopes) {
      if (reads.getReadCount() > MAXIMUM_READ_COUNT
          || (sessionTables != null && !sessionTables.contains(scope.table()))) {
        return false;
      }
    }
    var _ = requestBarrier(readScopes);
    rightsChecks.addReads(read);
    reads.addReads(read, readScopes);
    backend.recordHit();
    return true;
  }

  /** Returns a barrier for all scopes so far and {@code addedScopes}, unless there is a session. */
  private synchronized @Nullable Future<Map<CopySource.Scope, TableState>> requestBarrier(
      List<CopySource.Scope> addedScopes) {
    if (sessionTables != null) {
      return null;
    }
    if (scopes.addAll(addedScopes)) {
      // Where barriers are narrowed, a second one costs less than one for whole tables.
      if (addedScopes.getFirst().partitions() == null) {
        scopes.addAll(listPlannedScopes());
      }
      barrier = backend.getBarriers().requestBarrier(scopes, queryStartNanos);
    }
    return barrier;
  }

  /** Lists the tables that other fragments may read, so that one state serves all. */
  private List<CopySource.Scope> listPlannedScopes() {
    List<CopySource.Scope> planned = new ArrayList<>();
    for (FragmentScans fragment : isMultiStatement ? plannedFragments : List.<FragmentScans>of()) {
      if (findCopies(fragment, fragment.expectsHit() ? Long.MAX_VALUE : 0)
          instanceof List<@Nullable TableCopy> copies) {
        for (TableCopy copy : copies) {
          if (copy != null && !copy.isEmpty()) {
            planned.add(new CopySource.Scope(copy.getTable(), null));
          }
        }
      }
    }
    return planned;
  }

  private void advanceCopies(
      List<ScanRead> scans, List<CopySource.Scope> readScopes, CancellationToken cancellation) {
    long startNanos = System.nanoTime();
    var states = waitForResult(requestBarrier(readScopes), EARLY_TIMEOUT_NANOS, cancellation);
    for (int index = 0; states != null && index < scans.size(); index++) {
      if (states.get(readScopes.get(index)) instanceof TableState state) {
        scans.get(index).getTableRead().copy().advanceTo(state);
      }
    }
    waitNanos.addAndGet(System.nanoTime() - startNanos);
  }

  /** Returns null if there is no {@code result}, or if it fails or is late. */
  private static <T> @Nullable T waitForResult(
      @Nullable Future<T> result, long timeoutNanos, CancellationToken cancellation) {
    for (long nanos = 0; result != null && nanos < timeoutNanos; nanos += CANCELLATION_POLL_NANOS) {
      try {
        return Uninterruptibles.getUninterruptibly(
            result, CANCELLATION_POLL_NANOS, TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        cancellation.throwIfCancelled();
      } catch (ExecutionException _) {
        return null;
      }
    }
    return null;
  }
}
