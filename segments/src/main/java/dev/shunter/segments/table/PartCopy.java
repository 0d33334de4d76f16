package dev.shunter.segments.table;

import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.chunk.VisibleRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copy of a table of immutable parts. Each chunk belongs to one piece of a part. */
final class PartCopy extends TableCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartCopy.class);
  private static final long REFRESH_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Merges can replace a new part before it is read. */
  private static final int MAXIMUM_ATTEMPT_COUNT = 3;

  private static final long MINIMUM_REFRESH_BYTE_LIMIT = 4 << 20;

  /** The pieces of each part of the copy's state. */
  private volatile Map<Object, Set<?>> piecesByPart = Map.of();

  PartCopy(Table table, BackendAccess backend, Barriers barriers) {
    super(table, ChangeTracking.Coarse.PARTS, backend, barriers);
  }

  @Override
  public void advanceTo(TableState target) {
    if (!(target instanceof TableState.Parts parts)) {
      resetCopy(DropCause.NEW_TRACKING);
      return;
    }
    try {
      updateLock.runExclusively(() -> refreshSegments(parts));
    } catch (SqlException error) {
      if (error.getState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw error;
      }
      LOGGER.info("Could not read the new parts of {}: {}", getTable(), error.getMessage());
      resetCopy(DropCause.FAILED_UPDATE);
    }
  }

  @Override
  public List<Region> listPendingRanges(TableState from, TableState target) {
    if (!(from instanceof TableState.Parts held && target instanceof TableState.Parts listed)) {
      return super.listPendingRanges(from, target);
    }
    return Sets.symmetricDifference(held.parts(), listed.parts()).stream()
        .filter(part -> listed.parts().contains(part) || listed.isInScope().test(part))
        .map(part -> backend.getCopySource().findKeyRange(getTable(), part))
        .map(
            range ->
                range == null
                    ? Region.WHOLE_TABLE
                    : new Region(range.columnIndex(), range.low(), range.high()))
        .distinct()
        .toList();
  }

  @Override
  public void loadSegments(SegmentLoad load) {
    PartRows rows = readLatestParts(load, Map.of(), null);
    rows.chunks.forEach(Segment::setChunks);
    if (!load.hasWholeTable() && findState() != null && !rows.state.isShownBy(findState())) {
      // Parts that were replaced meanwhile can be large, so they are read without the lock.
      rows = readLatestParts(load, rows.piecesByPart, null);
      rows.chunks.forEach(Segment::setChunks);
    }
    PartRows loadedRows = rows;
    updateLock.runExclusively(() -> addLoadedSegments(load, loadedRows));
  }

  private void addLoadedSegments(SegmentLoad load, PartRows rows) {
    if (load.hasWholeTable() || isEmpty()) {
      // They replace all segments, so they keep their own state and pieces. A refresh catches up.
      piecesByPart = rows.piecesByPart;
      replaceSegments(load.segments(), rows.state);
      return;
    }
    if (getSegmentMap().findWholeTable() != null) {
      return;
    }
    if (!rows.state.isShownBy(findState())) {
      refreshSegments(null);
    }
    if (!(findState() instanceof TableState.Parts current)) {
      throw createChangeError();
    }
    readParts(load, rows.piecesByPart, current, divideParts(load, rows.piecesByPart, current))
        .chunks
        .forEach(Segment::setChunks);
    addSegments(load.segments(), current);
  }

  /** The chunks in {@code state} of the segments that have changed. */
  private record PartRows(
      TableState.Parts state,
      Map<Object, Set<?>> piecesByPart,
      Map<Segment, List<VisibleRows>> chunks) {}

  /** Moves to {@code target} if that lists the whole table, and else to the latest state. */
  private void refreshSegments(TableState.@Nullable Parts target) {
    if (!(findState() instanceof TableState.Parts oldState)
        || (target != null && target.isShownBy(oldState))) {
      return;
    }
    long startNanos = System.nanoTime();
    SegmentLoad load =
        new SegmentLoad(
            getSegmentMap().getSegments(),
            Math.max(MINIMUM_REFRESH_BYTE_LIMIT, 2 * getByteCount()),
            startNanos + REFRESH_TIMEOUT_NANOS);
    PartRows rows =
        readLatestParts(
            load, piecesByPart, target != null && target.isWholeTable() ? target : null);
    commitState(oldState, rows.state, rows.chunks, List.of(), RowImages.NONE);
    piecesByPart = rows.piecesByPart;
    double nanosPerByte =
        (System.nanoTime() - startNanos)
            / (1.0 + rows.chunks.keySet().stream().mapToLong(Segment::getByteCount).sum());
    rows.chunks
        .keySet()
        .forEach(segment -> segment.chargeUpkeep((long) (nanosPerByte * segment.getByteCount())));
  }

  /** Reads the parts of {@code firstTarget} if they still exist, and else those of a barrier. */
  private PartRows readLatestParts(
      SegmentLoad load, Map<Object, Set<?>> heldParts, TableState.@Nullable Parts firstTarget) {
    Map<Object, Set<?>> knownParts = heldParts;
    for (int attempt = 1; ; attempt++) {
      TableState.Parts current =
          attempt == 1 && firstTarget != null ? firstTarget : (TableState.Parts) readCurrentState();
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

  private static Set<?> collectPieces(Map<Object, Set<?>> parts) {
    return parts.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
  }
}
