package dev.shunter.segments.read;

import com.google.common.collect.ImmutableSet;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.PartRights;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.segments.replication.PinnedRound;
import dev.shunter.segments.replication.ReadRecord;
import dev.shunter.segments.replication.ReadTicket;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.TaskScheduler;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One run's use of the copies of one backend. A run that reads only the versions of one round needs
 * no further proof. One that also sends statements, or has moved to a later round, is checked by
 * its reads' keys in {@link #validateReads}. Thread-safe.
 */
public final class CopyReads {
  /** Bounds the wait for a publisher that is lost. One that runs refuses a request earlier. */
  static final long ROUND_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long NEGLIGIBLE_BARRIER_NANOS = Duration.ofMillis(1).toNanos();

  /** Bounds the memory of a fragment that runs once for each row of another. */
  private static final int MAXIMUM_READ_COUNT = 100_000;

  /** {@code roundNumber} counts the rounds that the run has pinned. */
  private record Entry(
      ReadRecord read,
      CopySource.Scope scope,
      int roundNumber,
      long savedNanos,
      long expectedNanos) {}

  private final String backendName;
  private final BackendCopies backend;
  private final Replica replica;
  private final TaskScheduler scheduler;
  private final List<PlannedFragment> plannedFragments;
  private final boolean isMultiStatement;
  private final ReadOptions readOptions;
  private final AtomicLong waitNanos = new AtomicLong();
  private final ReadScopes scopes;
  private volatile RightsChecks rightsChecks;
  private final List<Entry> entries = new ArrayList<>(4);
  private final List<ReadTicket> tickets = new ArrayList<>(1);
  private final Set<FragmentScans> pendingFragments = new HashSet<>(0);
  private @Nullable SoftReference<PinnedRound> pinnedRound;
  private int roundNumber;
  private boolean hasPlannedScopes;
  private boolean mayRequestRounds = true;
  private @Nullable List<Table> sessionTables;
  private @Nullable Map<Table, TableState> sessionStates;

  CopyReads(
      String backendName,
      BackendCopies backend,
      Replica replica,
      List<PlannedFragment> plannedFragments,
      boolean isMultiStatement,
      ReadOptions readOptions) {
    this.backendName = backendName;
    this.backend = backend;
    this.replica = replica;
    this.plannedFragments = plannedFragments;
    this.isMultiStatement = isMultiStatement;
    this.readOptions = readOptions;
    scheduler = backend.getAccess().getScheduler();
    if (readOptions.readIndexes().takeRequest(replica) instanceof ReadIndexes.Request request) {
      scopes = request.scopes();
      tickets.add(request.ticket());
      rightsChecks = request.rightsChecks();
    } else {
      rightsChecks = new RightsChecks(replica);
      scopes = new ReadScopes(backend);
    }
  }

  /** Tests, without reading a row, whether copies will probably serve a planned fragment. */
  public boolean expectsHit(EvaluationContext context) {
    for (PlannedFragment fragment : plannedFragments) {
      if (fragment.scans().expectsHit()
          || listOwnScans(fragment).stream()
              .allMatch(scan -> isCovered(scan, fragment.hasAllParameters(), context))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Requests the read index of all planned fragments that copies may serve, unless that is done.
   *
   * @return completes when it is answered, and never fails
   */
  public synchronized CompletableFuture<?> requestReadIndex(EvaluationContext context) {
    addPlannedScopes(context);
    return requestRound();
  }

  /** Tests whether a read would not have to wait for a read index. */
  public synchronized boolean isAnswered() {
    return sessionTables != null
        || (!tickets.isEmpty() && tickets.getLast().getFirstAnswer().isDone());
  }

  /**
   * Waits for the read index, for a run that is about to hold slots.
   *
   * @param isLastRound whether those may be all slots, so that no further barrier could get one
   */
  public void waitForReadIndex(
      EvaluationContext context, boolean isLastRound, CancellationToken cancellation) {
    waitForResult(
        Activity.READ_INDEX, requestReadIndex(context), ROUND_TIMEOUT_NANOS, cancellation);
    synchronized (this) {
      mayRequestRounds = !isLastRound;
    }
  }

  /**
   * Returns null unless a pending range has just kept copies from serving {@code fragment}. Once
   * the result completes, they probably can.
   */
  public synchronized @Nullable CompletableFuture<?> findPendingAnswer(FragmentScans fragment) {
    return pendingFragments.remove(fragment) ? getFinalAnswer() : null;
  }

  /**
   * Reports a miss before its statement waits for a slot. An overloaded backend would otherwise
   * delay the demand that relieves it, or lose it to timeouts and refusals.
   *
   * @return {@code missedRead} if its cost was only an estimate, so that {@link #recordStatement}
   *     must report it again; otherwise null
   */
  public @Nullable FragmentRead reportMissEarly(@Nullable FragmentRead missedRead) {
    if (missedRead == null) {
      return null;
    }
    long nanos = missedRead.getFragment().getRecentStatementNanos();
    if (nanos == 0) {
      missedRead.recordMisses(replica.getDemand(), 0, readOptions.tableSizes());
      return missedRead;
    }
    reportMiss(missedRead, nanos);
    return null;
  }

  /**
   * Records the statement of a fragment.
   *
   * @param missedRead what {@link QueryReads#readFragment} has returned for it
   */
  public void recordStatement(
      FragmentScans fragment, @Nullable FragmentRead missedRead, long nanos, long slotWaitNanos) {
    backend.recordSlotWait(slotWaitNanos);
    fragment.recordStatement(nanos);
    if (missedRead != null) {
      reportMiss(missedRead, nanos);
    }
  }

  private void reportMiss(FragmentRead missedRead, long statementNanos) {
    if (readOptions.isCounted()) {
      backend.recordMiss();
    }
    missedRead.recordMisses(replica.getDemand(), statementNanos, readOptions.tableSizes());
  }

  /**
   * Opens the run's session, whose state all reads must then show. If it is a {@link StateSession}
   * and {@link #hasReads}, its states must be passed to {@link #setSessionStates}.
   *
   * @return null if the run will read no copy, so that an ordinary session serves
   */
  public synchronized @Nullable StateSession openSession(SessionOptions options) {
    sessionTables = List.of();
    if (!isMultiStatement || !(backend.findSource() instanceof CopySource source)) {
      return null;
    }
    Set<Table> tables = new LinkedHashSet<>();
    scopes.getScopes().forEach(scope -> tables.add(scope.table()));
    visitPlannedScans((scan, _) -> tables.add(scan.getTable()));
    sessionTables = List.copyOf(tables);
    return tables.isEmpty()
        ? null
        : source.openSession(options, sessionTables, this::findHeldState);
  }

  public synchronized void setSessionStates(Map<Table, TableState> states) {
    sessionStates = states;
  }

  public synchronized boolean hasReads() {
    return !entries.isEmpty();
  }

  /** Returns for how long the run has waited for read indexes, pending ranges and rights. */
  public long getWaitNanos() {
    return waitNanos.get();
  }

  /** Tests whether the run has also sent statements. */
  public synchronized boolean hasSession() {
    return sessionTables != null;
  }

  /**
   * Tests, after the last read, whether all reads and the session show one state, and whether the
   * backend lets their files be read. That may need a slot, so the caller must hold none.
   */
  public boolean validateReads(CancellationToken cancellation, long deadlineNanos) {
    if (!hasReads()) {
      return true;
    }
    if (!(hasRights(cancellation, deadlineNanos)
        && (hasSession() ? showsSessionState(cancellation, deadlineNanos) : showsOneRound()))) {
      backend.recordRepeat();
      return false;
    }
    entries.forEach(entry -> replica.getDemand().recordHit(entry.read, entry.savedNanos));
    return true;
  }

  /** Ends the run's open requests, and releases its versions. */
  synchronized void closeReads() {
    rightsChecks.cancelChecks();
    releaseRounds();
  }

  synchronized void transferReadIndex() {
    if (!tickets.isEmpty() && tickets.getLast().getScopes().size() == scopes.getScopes().size()) {
      readOptions
          .readIndexes()
          .addRequest(replica, new ReadIndexes.Request(scopes, tickets.removeLast(), rightsChecks));
      rightsChecks = new RightsChecks(replica);
    }
  }

  Replica getReplica() {
    return replica;
  }

  /** Tests whether copies can serve {@code scan} at all, at less cost than a statement. */
  boolean canServeScan(FilteredScan scan, long statementNanos) {
    if (scan.discoversFields() || !backend.mayCopyTable(scan.getTable())) {
      return false;
    }
    if (replica.findLatestVersion(scan.getTable()) instanceof TableVersion version
        && version.durations().barrierNanos()
            > Math.max(NEGLIGIBLE_BARRIER_NANOS, readOptions.localWorkLimitNanos())
        && version.durations().barrierNanos() / 2
            > (statementNanos == FragmentRead.NO_STATEMENT
                ? version.durations().statementNanos()
                : statementNanos)) {
      replica.getDemand().recordAvoidedBarrier(version.table());
      return false;
    }
    return true;
  }

  boolean hasPartRights() {
    return backend.findSource() instanceof PartRights source && source.hasPartRights();
  }

  /** Lets the check of a read that will probably follow run beside the barrier. */
  void startRightsCheck(ScanRead predictedRead) {
    rightsChecks.addRead(predictedRead, false);
  }

  /** Returns the scope that the next {@link #requestRound} will have for {@code scan}. */
  synchronized CopySource.Scope addScan(FilteredScan scan, EvaluationContext context) {
    addPlannedScopes(context);
    return scopes.addScan(scan, context);
  }

  /** Returns the first answer of a request for all scopes so far, if the run may wait for one. */
  synchronized CompletableFuture<?> requestRound() {
    boolean isRequested =
        tickets.isEmpty()
            ? scopes.getScopes().isEmpty()
            : tickets.getLast().getScopes().size() == scopes.getScopes().size();
    if (!isRequested && sessionTables == null && mayRequestRounds) {
      tickets.add(replica.requestReadIndex(ImmutableSet.copyOf(scopes.getScopes())));
    }
    return tickets.isEmpty() || sessionTables != null
        ? CompletableFuture.completedFuture(true)
        : tickets.getLast().getFirstAnswer();
  }

  /**
   * Returns the versions in which to read {@code readScopes}, which may lack some of them.
   *
   * @param isPinnedRoundPending whether the run's present round cannot serve the read
   */
  synchronized PinnedRound selectRound(
      Collection<CopySource.Scope> readScopes, boolean isPinnedRoundPending) {
    if (!isPinnedRoundPending
        && findPinnedRound() instanceof PinnedRound round
        && round.pins().keySet().containsAll(readScopes)) {
      return round;
    }
    for (ReadTicket ticket : tickets.reversed()) {
      if (ticket.getFirstAnswer().isDone() && ticket.getScopes().containsAll(readScopes)) {
        return ticket.getRound();
      }
    }
    Map<CopySource.Scope, PinnedRound.Pin> pins = new HashMap<>();
    for (CopySource.Scope scope : readScopes) {
      // The session's state will prove them.
      if (sessionTables != null
          && replica.findLatestVersion(scope.table()) instanceof TableVersion version) {
        pins.put(scope, new PinnedRound.Pin(version, List.of()));
      }
    }
    return new PinnedRound(pins);
  }

  /** Tests whether pinning {@code round} could make a later fragment move the run to another. */
  synchronized boolean risksRepeat(PinnedRound round) {
    return isMultiStatement
        && entries.isEmpty()
        && round.pins().values().stream().anyMatch(pin -> !pin.pendingRanges().isEmpty());
  }

  synchronized void recordPendingRead(FragmentScans fragment) {
    pendingFragments.add(fragment);
  }

  synchronized CompletableFuture<?> getFinalAnswer() {
    return tickets.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : tickets.getLast().getFinalAnswer();
  }

  /** A longer wait could cost more than the statement, which alone could delay the update. */
  long getPendingTimeoutNanos(long statementNanos) {
    return (statementNanos + backend.getRecentSlotWaitNanos()) / 2;
  }

  boolean waitForResult(
      Activity activity,
      CompletableFuture<?> result,
      long timeoutNanos,
      CancellationToken cancellation) {
    if (result.isDone()) {
      return true;
    }
    long startNanos = scheduler.getNanos();
    try (var _ = readOptions.times().startWait(activity, backendName)) {
      return scheduler.waitForResult(result, timeoutNanos, cancellation);
    } finally {
      waitNanos.addAndGet(scheduler.getNanos() - startNanos);
    }
  }

  /**
   * Records the scans of {@code read} in this backend, unless they could not be validated.
   *
   * @param scopesByLeaf their scopes in {@code round}
   */
  synchronized boolean addReads(
      FragmentRead read, Map<Integer, CopySource.Scope> scopesByLeaf, PinnedRound round) {
    for (CopySource.Scope scope : scopesByLeaf.values()) {
      if (entries.size() > MAXIMUM_READ_COUNT
          || (sessionTables != null && !sessionTables.contains(scope.table()))) {
        return false;
      }
    }
    pinRound(round);
    long savedNanos = read.getStatementNanos() / read.listReads().size();
    scopesByLeaf.forEach(
        (leafIndex, scope) -> {
          ScanRead scan = read.getScanRead(leafIndex);
          if (hasPartRights()) {
            rightsChecks.addRead(scan, read.getFragment().isLimitedScan());
          }
          entries.add(
              new Entry(
                  new ReadRecord(scan.getTableRead()),
                  scope,
                  roundNumber,
                  savedNanos,
                  read.getExpectedStatementNanos()));
        });
    if (readOptions.isCounted()) {
      backend.recordHit();
    }
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  private void pinRound(PinnedRound round) {
    if (!isMultiStatement) {
      roundNumber++;
      // A local run is short, and may still be abandoned for a plan that needs its round.
      if (readOptions.localWorkLimitNanos() == 0) {
        releaseRounds();
      }
    } else if (round != findPinnedRound()) {
      roundNumber++;
      pinnedRound = new SoftReference<>(round);
    }
  }

  private @Nullable PinnedRound findPinnedRound() {
    return pinnedRound == null ? null : pinnedRound.get();
  }

  private void releaseRounds() {
    for (ReadTicket ticket : tickets) {
      if (!ticket.getFinalAnswer().isDone()) {
        replica.cancelTicket(ticket);
      }
    }
    tickets.clear();
    pinnedRound = null;
  }

  private @Nullable TableState findHeldState(Table table) {
    return replica.findLatestVersion(table) instanceof TableVersion version
        ? version.state()
        : null;
  }

  private void addPlannedScopes(EvaluationContext context) {
    if (!hasPlannedScopes) {
      hasPlannedScopes = true;
      visitPlannedScans((scan, fragment) -> addPlannedScan(scan, fragment, context));
    }
  }

  private void addPlannedScan(
      FilteredScan scan, PlannedFragment fragment, EvaluationContext context) {
    if (scopes.addPlannedScan(scan, fragment.hasAllParameters(), context)
        && fragment.hasAllParameters()
        && !fragment.scans().isLimitedScan()
        && hasPartRights()) {
      rightsChecks.addPlannedScan(scan, fragment.scans().getScans().size() == 1, context);
    }
  }

  /** Visits the scans that the run may read from copies, so that one state serves all. */
  private void visitPlannedScans(BiConsumer<FilteredScan, PlannedFragment> visitor) {
    for (PlannedFragment fragment : plannedFragments) {
      long statementNanos = fragment.scans().expectsHit() ? Long.MAX_VALUE : 0;
      List<FilteredScan> scans = listOwnScans(fragment);
      if (scans.stream()
          .allMatch(
              scan ->
                  replica.findLatestVersion(scan.getTable()) != null
                      && canServeScan(scan, statementNanos))) {
        scans.forEach(scan -> visitor.accept(scan, fragment));
      }
    }
  }

  private List<FilteredScan> listOwnScans(PlannedFragment fragment) {
    List<FilteredScan> scans = new ArrayList<>(fragment.scans().getScans().size());
    for (FilteredScan scan : fragment.scans().getScans()) {
      if (scan != null && scan.getTable().backend().equals(backendName)) {
        scans.add(scan);
      }
    }
    return scans;
  }

  private boolean isCovered(
      FilteredScan scan, boolean hasAllParameters, EvaluationContext context) {
    return replica.findLatestVersion(scan.getTable()) instanceof TableVersion version
        && (version.hasAllRows(scan.getColumns())
            || (hasAllParameters
                && version.readRows(scan.createConstraints(context), scan.getColumns()) != null));
  }

  private boolean hasRights(CancellationToken cancellation, long deadlineNanos) {
    for (CompletableFuture<Boolean> check : rightsChecks.completeChecks()) {
      if (!waitForResult(
              Activity.READ_INDEX, check, deadlineNanos - System.nanoTime(), cancellation)
          || !check.join()) {
        return false;
      }
    }
    return true;
  }

  /** Tests whether the reads of earlier rounds would be the same in the last. */
  private synchronized boolean showsOneRound() {
    for (Entry entry : entries) {
      if (entry.roundNumber != roundNumber
          && !(findPinnedRound() instanceof PinnedRound round
              && round.pins().get(entry.scope) instanceof PinnedRound.Pin pin
              && !pin.isPending(entry.read.getConstraints())
              && replica.isUnchangedIn(entry.read, pin.version()))) {
        return false;
      }
    }
    return true;
  }

  private boolean showsSessionState(CancellationToken cancellation, long deadlineNanos) {
    List<Entry> unproven = listUnprovenEntries(entries);
    if (unproven.isEmpty()) {
      return true;
    }
    // The replica lacks the changes up to that state. A round also drops an outdated copy.
    Map<Table, ReadTicket> ticketsByTable = new LinkedHashMap<>();
    long statementNanos = 0;
    for (Entry entry : unproven) {
      ticketsByTable.computeIfAbsent(
          entry.scope.table(),
          table -> replica.requestReadIndex(Set.of(new CopySource.Scope(table, null))));
      statementNanos = Math.max(statementNanos, entry.expectedNanos);
    }
    synchronized (this) {
      tickets.addAll(ticketsByTable.values());
      if (sessionStates == null) {
        return false;
      }
    }
    for (ReadTicket ticket : ticketsByTable.values()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      waitForResult(
          Activity.READ_INDEX,
          ticket.getFirstAnswer(),
          Math.min(remainingNanos, ROUND_TIMEOUT_NANOS),
          cancellation);
      waitForResult(
          Activity.PENDING_RANGE,
          ticket.getFinalAnswer(),
          Math.min(remainingNanos, getPendingTimeoutNanos(statementNanos)),
          cancellation);
    }
    return listUnprovenEntries(unproven).isEmpty();
  }

  private synchronized List<Entry> listUnprovenEntries(List<Entry> candidates) {
    Map<Table, TableState> states = Objects.requireNonNullElse(sessionStates, Map.of());
    return candidates.stream()
        .filter(
            entry ->
                !(states.get(entry.scope.table()) instanceof TableState state
                    && replica.isUnchangedAt(entry.read, state)))
        .toList();
  }
}
