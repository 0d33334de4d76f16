package dev.shunter.segments.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.VisibleRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copy of a table of immutable parts. Each chunk belongs to one piece of a part. */
final class PartCopy extends TableCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartCopy.class);
  private static final long REFRESH_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Enough for the small part of an insert, which takes about as long as a query's statement. */
  private static final long AWAITED_REFRESH_NANOS = Duration.ofMillis(30).toNanos();

  /** Merges can replace a new part before it is read. */
  private static final int MAXIMUM_ATTEMPT_COUNT = 3;

  /** Refreshes fail under overload, which dropping the copy at once would prolong. */
  private static final int MAXIMUM_FAILURE_COUNT = 6;

  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MINIMUM_REFRESH_BYTE_LIMIT = 4 << 20;

  private record Refresh(CountDownLatch completion, long lateNanos) {
    boolean waitForCompletion() {
      return Uninterruptibles.awaitUninterruptibly(
          completion, lateNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private final AtomicReference<@Nullable Refresh> runningRefresh = new AtomicReference<>();

  /** The pieces of each part of the copy's state. */
  private volatile Map<Object, Set<?>> piecesByPart = Map.of();

  private volatile long retryNanos = System.nanoTime();
  private int failureCount;

  PartCopy(Table table, BackendAccess backend, Barriers barriers) {
    super(table, ChangeTracking.Coarse.PARTS, backend, barriers);
  }

  @Override
  public boolean advanceTo(TableState target) {
    if (isEmpty() || hasSameParts(findState(), target)) {
      return true;
    }
    Refresh refresh =
        new Refresh(
            new CountDownLatch(1),
            System.nanoTime() + barriers.scaleTimeout(AWAITED_REFRESH_NANOS));
    if (runningRefresh.compareAndExchange(null, refresh) instanceof Refresh other) {
      return other.waitForCompletion();
    }
    Thread.ofVirtual().name("segment-refresh").start(() -> runRefresh(refresh));
    return refresh.waitForCompletion();
  }

  @Override
  public boolean isValid(TableRead read, TableState target) {
    if (hasSameParts(read.state(), target)) {
      return true;
    }
    Set<?> readParts = ((TableState.Parts) read.state()).parts();
    Set<VisibleRows> currentChunks = new HashSet<>();
    synchronized (this) {
      if (!hasSameParts(findState(), target)
          || !(read.hasAllChunks() || hasAllParts(findState(), readParts))
          || read.segments().stream().anyMatch(Segment::isDropped)) {
        return false;
      }
      read.segments().forEach(segment -> currentChunks.addAll(segment.getChunks()));
    }
    // If no part was removed, the current chunks can replace those of a collected list.
    Set<VisibleRows> readChunks =
        read.hasAllChunks()
            ? Sets.newHashSet(Iterables.concat(read.chunkLists()))
            : selectChunks(currentChunks, readParts);
    return Sets.symmetricDifference(currentChunks, readChunks).stream()
        .allMatch(changed -> changed.findRows(read.constraints()).isEmpty());
  }

  @Override
  public boolean isLate() {
    return System.nanoTime() - retryNanos < 0
        || (runningRefresh.get() instanceof Refresh refresh
            && System.nanoTime() - refresh.lateNanos > 0);
  }

  @Override
  public void loadSegments(SegmentLoad load) {
    PartRows rows = readLatestParts(load, Map.of());
    rows.chunks.forEach(Segment::setChunks);
    if (!load.hasWholeTable() && findState() != null && !hasSameParts(findState(), rows.state)) {
      // Parts that were replaced meanwhile can be large, so they are read without the lock.
      rows = readLatestParts(load, rows.piecesByPart);
      rows.chunks.forEach(Segment::setChunks);
    }
    updateLock.lock();
    try {
      if (load.hasWholeTable()) {
        // It replaces all segments, so it keeps its own state and pieces. A refresh catches up.
        dropSegments(getSegmentMap().getSegments());
      } else if (getSegmentMap().findWholeTable() != null) {
        return;
      }
      if (isEmpty()) {
        commitState(findState(), rows.state, Map.of());
        piecesByPart = rows.piecesByPart;
      } else if (!hasSameParts(findState(), rows.state)) {
        refreshSegments();
      }
      if (!(findState() instanceof TableState.Parts current)) {
        throw createChangeError();
      }
      readParts(load, rows.piecesByPart, current, divideParts(load, rows.piecesByPart, current))
          .chunks
          .forEach(Segment::setChunks);
      addSegments(load.segments(), current);
    } finally {
      updateLock.unlock();
    }
  }

  /** The chunks in {@code state} of the segments that have changed. */
  private record PartRows(
      TableState.Parts state,
      Map<Object, Set<?>> piecesByPart,
      Map<Segment, List<VisibleRows>> chunks) {}

  private void runRefresh(Refresh refresh) {
    updateLock.lock();
    try {
      refreshSegments();
      failureCount = 0;
    } catch (RuntimeException failure) {
      LOGGER.debug("Could not read the new parts of {}", getTable(), failure);
      retryNanos = System.nanoTime() + (RETRY_DELAY_NANOS << failureCount);
      if (++failureCount == MAXIMUM_FAILURE_COUNT) {
        failureCount = 0;
        resetCopy();
      }
    } finally {
      updateLock.unlock();
      runningRefresh.set(null);
      refresh.completion.countDown();
    }
  }

  /** Reads its own barrier, since a query's may be narrowed, or older than the copy. */
  private void refreshSegments() {
    if (!(findState() instanceof TableState.Parts oldState)) {
      return;
    }
    long startNanos = System.nanoTime();
    SegmentLoad load =
        new SegmentLoad(
            getSegmentMap().getSegments(),
            Math.max(MINIMUM_REFRESH_BYTE_LIMIT, 2 * getByteCount()),
            startNanos + REFRESH_TIMEOUT_NANOS);
    PartRows rows = readLatestParts(load, piecesByPart);
    commitState(oldState, rows.state, rows.chunks);
    piecesByPart = rows.piecesByPart;
    double nanosPerByte =
        (System.nanoTime() - startNanos)
            / (1.0 + rows.chunks.keySet().stream().mapToLong(Segment::getByteCount).sum());
    rows.chunks
        .keySet()
        .forEach(segment -> segment.chargeUpkeep((long) (nanosPerByte * segment.getByteCount())));
  }

  private PartRows readLatestParts(SegmentLoad load, Map<Object, Set<?>> heldParts) {
    Map<Object, Set<?>> knownParts = heldParts;
    for (int attempt = 1; ; attempt++) {
      TableState.Parts current = (TableState.Parts) readCurrentState();
      try {
        // The merge of a small part must not repeat the division of a large one.
        knownParts = divideParts(load, knownParts, current);
        return readParts(load, heldParts, current, knownParts);
      } catch (SnapshotChangedException change) {
        if (attempt == MAXIMUM_ATTEMPT_COUNT) {
          throw change;
        }
      }
    }
  }

  /**
   * Returns the chunks in {@code target} of those segments that differ from {@code heldParts}.
   *
   * @param targetParts the pieces of each part of {@code target}
   */
  private PartRows readParts(
      SegmentLoad load,
      Map<Object, Set<?>> heldParts,
      TableState.Parts target,
      Map<Object, Set<?>> targetParts) {
    Set<?> pieces = collectPieces(targetParts);
    Set<?> addedPieces = Set.copyOf(Sets.difference(pieces, collectPieces(heldParts)));
    Map<Segment, List<VisibleRows>> chunks =
        addedPieces.isEmpty() || load.segments().isEmpty()
            ? new HashMap<>()
            : new SegmentReader(this, load).readParts(addedPieces);
    for (Segment segment : load.segments()) {
      List<VisibleRows> kept = new ArrayList<>(segment.getChunks());
      if (kept.removeIf(rows -> !pieces.contains(rows.part())) || chunks.containsKey(segment)) {
        kept.addAll(chunks.getOrDefault(segment, List.of()));
        chunks.put(segment, kept);
      }
    }
    return new PartRows(target, targetParts, chunks);
  }

  /** Ranges keep the copy's division of a part, since all its segments must have the same. */
  private Map<Object, Set<?>> divideParts(
      SegmentLoad load, Map<Object, Set<?>> knownParts, TableState.Parts target) {
    Map<Object, Set<?>> divided = new HashMap<>(knownParts);
    if (!load.hasWholeTable()) {
      divided.putAll(piecesByPart);
    }
    divided.keySet().retainAll(target.parts());
    // An equal part can have a new name.
    target.parts().forEach(part -> divided.replace(part, Set.of(part), Set.of(part)));
    Set<?> newParts = Set.copyOf(Sets.difference(target.parts(), divided.keySet()));
    if (!newParts.isEmpty()) {
      long deadlineNanos = load.deadlineNanos();
      long heldRowCount =
          load.hasWholeTable()
              ? Long.MAX_VALUE
              : load.segments().stream().mapToLong(Segment::getRowCount).sum();
      divided.putAll(
          backend.runLoad(
              deadlineNanos,
              () ->
                  backend
                      .getCopySource()
                      .divideParts(getTable(), newParts, heldRowCount, deadlineNanos)));
    }
    return divided;
  }

  /** Returns those {@code chunks} that are known to belong to one of {@code parts}. */
  private Set<VisibleRows> selectChunks(Set<VisibleRows> chunks, Set<?> parts) {
    Set<?> pieces = collectPieces(Maps.filterKeys(piecesByPart, parts::contains));
    return Sets.filter(chunks, rows -> parts.contains(rows.part()) || pieces.contains(rows.part()));
  }

  private static Set<?> collectPieces(Map<Object, Set<?>> parts) {
    return parts.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  private static boolean hasAllParts(@Nullable TableState whole, Set<?> parts) {
    return whole instanceof TableState.Parts held && held.parts().containsAll(parts);
  }

  /** Compares the state of a whole table with {@code target}, within the latter's scope. */
  private static boolean hasSameParts(@Nullable TableState whole, TableState target) {
    if (!(whole instanceof TableState.Parts held && target instanceof TableState.Parts listed)) {
      return false;
    }
    int matchCount = 0;
    for (Object part : held.parts()) {
      if (listed.parts().contains(part)) {
        matchCount++;
      } else if (listed.isInScope().test(part)) {
        return false;
      }
    }
    return matchCount == listed.parts().size();
  }
}
