package dev.shunter.segments.read;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import dev.shunter.segments.replication.PinnedRound;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run's use of the copies of all backends. It waits once for each backend's read index, pins
 * those versions, and then reads. No row or error may reach a client before {@link
 * CopyReads#validateReads} has succeeded for each backend. Thread-safe.
 */
public final class QueryReads implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryReads.class);

  /** The leaves of a fragment in one backend, and the versions in which they are read. */
  private static final class Part {
    final CopyReads backend;
    final Map<Integer, CopySource.Scope> scopesByLeaf = new LinkedHashMap<>(4);
    PinnedRound round = new PinnedRound(Map.of());

    Part(CopyReads backend) {
      this.backend = backend;
    }
  }

  private final ReadOptions options;
  private final Map<String, CopyReads> readsByBackend = new ConcurrentHashMap<>(4);

  /** {@code tableSizes} returns the model's row count of a table, or NaN. */
  public QueryReads(ToDoubleFunction<Table> tableSizes) {
    this(new ReadOptions(tableSizes, () -> Long.MAX_VALUE));
  }

  public QueryReads(ReadOptions options) {
    this.options = options;
  }

  /**
   * Lets the run read the copies of a backend.
   *
   * @param plannedFragments all that the run has in the backend. They may also scan others
   * @param isMultiStatement whether they are several, or one that may run repeatedly
   */
  public CopyReads addBackend(
      String name,
      BackendCopies copies,
      Replica replica,
      List<PlannedFragment> plannedFragments,
      boolean isMultiStatement) {
    CopyReads reads =
        new CopyReads(name, copies, replica, plannedFragments, isMultiStatement, options);
    if (readsByBackend.put(name, reads) instanceof CopyReads replaced) {
      replaced.closeReads();
    }
    return reads;
  }

  public Map<String, CopyReads> getReadsByBackend() {
    return Collections.unmodifiableMap(readsByBackend);
  }

  /** As {@link CopyReads#requestReadIndex}, for all backends at once. */
  public CompletableFuture<?> requestReadIndexes(EvaluationContext context) {
    return CompletableFuture.allOf(
        readsByBackend.values().stream()
            .map(reads -> reads.requestReadIndex(context))
            .toArray(CompletableFuture[]::new));
  }

  /** Leaves the run's read indexes to the statement's next run. No read may follow. */
  public void transferReadIndexes() {
    readsByBackend.values().forEach(CopyReads::transferReadIndex);
  }

  /** Returns the duration of the slowest barrier that grows with a table of {@code fragment}. */
  public long findSlowestBarrierNanos(FragmentScans fragment) {
    long nanos = 0;
    for (TableVersion version : listLatestVersions(fragment)) {
      nanos = Math.max(nanos, version == null ? 0 : version.durations().barrierNanos());
    }
    return nanos;
  }

  /**
   * As {@link #readFragment}, but on the latest versions, which may be outdated. Neither waits nor
   * records anything, so its rows must not be used.
   */
  public @Nullable FragmentRead predictRead(
      FragmentScans fragment,
      EvaluationContext context,
      List<List<Batch>> sentTables,
      long estimateNanos) {
    return canServeFragment(fragment, estimateNanos)
        ? findSegments(fragment, listLatestVersions(fragment), context, sentTables, estimateNanos)
        : null;
  }

  /**
   * Finds the segments of a fragment, whose scans may lie in several backends, in current versions.
   *
   * @param estimateNanos the model's duration of the fragment's statement, or {@link
   *     FragmentRead#NO_STATEMENT}
   * @param blockingRunner runs any wait, on the calling thread
   * @return null if copies cannot serve the fragment at present, whatever they hold
   */
  public @Nullable FragmentRead readFragment(
      FragmentScans fragment,
      EvaluationContext context,
      List<List<Batch>> sentTables,
      long estimateNanos,
      Executor blockingRunner) {
    FragmentRead read =
        canServeFragment(fragment, estimateNanos)
            ? readVersions(
                fragment,
                context,
                versions -> findSegments(fragment, versions, context, sentTables, estimateNanos),
                blockingRunner)
            : null;
    fragment.recordOutcome(read != null && read.isHit());
    return read;
  }

  /** Sums {@link CopyReads#getWaitNanos}. */
  public long getWaitNanos() {
    return readsByBackend.values().stream().mapToLong(CopyReads::getWaitNanos).sum();
  }

  /** Ends the open requests, and releases the pinned versions. */
  @Override
  public void close() {
    readsByBackend.values().forEach(CopyReads::closeReads);
  }

  private @Nullable FragmentRead readVersions(
      FragmentScans fragment,
      EvaluationContext context,
      Function<List<@Nullable TableVersion>, @Nullable FragmentRead> resolver,
      Executor blockingRunner) {
    List<@Nullable TableVersion> latestVersions = listLatestVersions(fragment);
    FragmentRead read = null;
    if (needsPrediction(fragment, latestVersions)) {
      read = resolver.apply(latestVersions);
      if (read == null || !read.isHit()) {
        return read;
      }
      if (checksRightsEarly(fragment)) {
        getBackend(read.getScanRead(0).getScan()).startRightsCheck(read.getScanRead(0));
      }
    }
    List<Part> parts = divideFragment(fragment, context);
    waitForAll(
        parts,
        Activity.READ_INDEX,
        CopyReads::requestRound,
        _ -> CopyReads.ROUND_TIMEOUT_NANOS,
        context,
        blockingRunner);
    List<@Nullable TableVersion> versions = pinVersions(fragment, parts, false);
    if (read == null || versions == null || !hasSameInstances(versions, latestVersions)) {
      read = versions == null ? null : resolver.apply(versions);
    }
    if (read != null
        && read.isHit()
        && (isPending(read, parts)
            || parts.stream().anyMatch(part -> part.backend.risksRepeat(part.round)))) {
      long statementNanos = read.getExpectedStatementNanos();
      waitForAll(
          parts,
          Activity.PENDING_RANGE,
          CopyReads::getFinalAnswer,
          backend -> backend.getPendingTimeoutNanos(statementNanos),
          context,
          blockingRunner);
      versions = pinVersions(fragment, parts, true);
      read = versions == null ? null : resolver.apply(versions);
    }
    if (read == null || !read.isHit()) {
      return read;
    }
    if (isPending(read, parts)) {
      parts.forEach(part -> part.backend.recordPendingRead(fragment));
      return null;
    }
    return addReads(read, parts) ? read : null;
  }

  private boolean canServeFragment(FragmentScans fragment, long estimateNanos) {
    long statementNanos =
        estimateNanos == FragmentRead.NO_STATEMENT
            ? FragmentRead.NO_STATEMENT
            : Math.max(estimateNanos, fragment.getStatementDuration().getNanos());
    boolean hasScan = false;
    for (FilteredScan scan : fragment.getScans()) {
      if (scan != null
          && !(readsByBackend.get(scan.getTable().backend()) instanceof CopyReads backend
              && backend.canServeScan(scan, statementNanos))) {
        return false;
      }
      hasScan |= scan != null;
    }
    return hasScan;
  }

  private List<@Nullable TableVersion> listLatestVersions(FragmentScans fragment) {
    List<@Nullable TableVersion> versions = new ArrayList<>(fragment.getScans().size());
    for (FilteredScan scan : fragment.getScans()) {
      versions.add(
          scan == null ? null : getBackend(scan).getReplica().findLatestVersion(scan.getTable()));
    }
    return versions;
  }

  /** A miss should not wait for a barrier, and a hit should not find its segments twice. */
  private boolean needsPrediction(FragmentScans fragment, List<@Nullable TableVersion> versions) {
    boolean isCertainlyCovered = true;
    boolean isAnswered = true;
    for (int index = 0; index < versions.size(); index++) {
      if (fragment.getScans().get(index) instanceof FilteredScan scan) {
        if (!(versions.get(index) instanceof TableVersion version)) {
          return true;
        }
        isCertainlyCovered &= version.hasAllRows(scan.getColumns());
        isAnswered &= getBackend(scan).isAnswered();
      }
    }
    // A local plan has no statement that could be cheaper, so it is a hit whenever it is covered.
    boolean expectsHit = fragment.expectsHit() || options.localWorkLimitNanos() > 0;
    return !isAnswered && (!isCertainlyCovered || !expectsHit || checksRightsEarly(fragment));
  }

  private boolean checksRightsEarly(FragmentScans fragment) {
    return fragment.getScans().size() == 1
        && !fragment.isLimitedScan()
        && getBackend(Objects.requireNonNull(fragment.getScans().getFirst())).hasPartRights();
  }

  private List<Part> divideFragment(FragmentScans fragment, EvaluationContext context) {
    Map<CopyReads, Part> parts = new LinkedHashMap<>(4);
    for (int index = 0; index < fragment.getScans().size(); index++) {
      if (fragment.getScans().get(index) instanceof FilteredScan scan) {
        Part part = parts.computeIfAbsent(getBackend(scan), Part::new);
        part.scopesByLeaf.put(index, part.backend.addScan(scan, context));
      }
    }
    return List.copyOf(parts.values());
  }

  /** Makes all requests before the first wait. */
  private void waitForAll(
      List<Part> parts,
      Activity activity,
      Function<CopyReads, CompletableFuture<?>> requester,
      ToLongFunction<CopyReads> timeoutNanos,
      EvaluationContext context,
      Executor blockingRunner) {
    List<CompletableFuture<?>> answers = new ArrayList<>(parts.size());
    parts.forEach(part -> answers.add(requester.apply(part.backend)));
    for (int index = 0; index < parts.size(); index++) {
      CopyReads backend = parts.get(index).backend;
      CompletableFuture<?> answer = answers.get(index);
      if (!answer.isDone()) {
        blockingRunner.execute(
            () ->
                backend.waitForResult(
                    activity,
                    answer,
                    Math.min(
                        timeoutNanos.applyAsLong(backend), options.remainingNanos().getAsLong()),
                    context.cancellation()));
      }
    }
  }

  /** Returns the version of each leaf, or null if a table has segments that no round proves. */
  private static @Nullable List<@Nullable TableVersion> pinVersions(
      FragmentScans fragment, List<Part> parts, boolean isPinnedRoundPending) {
    List<@Nullable TableVersion> versions =
        new ArrayList<>(Collections.nCopies(fragment.getScans().size(), null));
    for (Part part : parts) {
      part.round = part.backend.selectRound(part.scopesByLeaf.values(), isPinnedRoundPending);
      for (var leaf : part.scopesByLeaf.entrySet()) {
        if (part.round.pins().get(leaf.getValue()) instanceof PinnedRound.Pin pin) {
          versions.set(leaf.getKey(), pin.version());
        } else if (part.backend.getReplica().findLatestVersion(leaf.getValue().table()) != null) {
          return null;
        }
      }
    }
    return versions;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean hasSameInstances(
      List<@Nullable TableVersion> first, List<@Nullable TableVersion> second) {
    return IntStream.range(0, first.size())
        .allMatch(index -> first.get(index) == second.get(index));
  }

  private static boolean isPending(FragmentRead read, List<Part> parts) {
    for (Part part : parts) {
      for (var leaf : part.scopesByLeaf.entrySet()) {
        if (Objects.requireNonNull(part.round.pins().get(leaf.getValue()))
            .isPending(read.getScanRead(leaf.getKey()).getTableRead().constraints())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean addReads(FragmentRead read, List<Part> parts) {
    return parts.stream()
        .allMatch(part -> part.backend.addReads(read, part.scopesByLeaf, part.round));
  }

  private static @Nullable FragmentRead findSegments(
      FragmentScans fragment,
      List<@Nullable TableVersion> versions,
      EvaluationContext context,
      List<List<Batch>> sentTables,
      long estimateNanos) {
    try {
      return new FragmentRead(fragment, versions, context, sentTables, estimateNanos);
    } catch (SqlException error) {
      // The statement decides whether the query has this error.
      LOGGER.debug("Could not evaluate a filter on segments", error);
      return null;
    }
  }

  private CopyReads getBackend(FilteredScan scan) {
    return Objects.requireNonNull(readsByBackend.get(scan.getTable().backend()));
  }
}
