package dev.shunter.segments.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.PartRewrites;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.chunk.VisibleRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copy of a table of immutable parts. Each chunk has the label of one part: the part itself, or
 * the first of its predecessors whose rows it has kept, so that a rewrite changes few chunks.
 */
final class PartCopy extends TableCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartCopy.class);
  private static final long REFRESH_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Merges can replace a new part before it is read. */
  private static final int MAXIMUM_ATTEMPT_COUNT = 3;

  private static final long MINIMUM_REFRESH_BYTE_LIMIT = 4 << 20;

  /** The label of each part of the copy's state. */
  private volatile Map<Object, Object> labelsByPart = Map.of();

  private final CopyOnWriteArrayList<Integer> rewriteColumnIndexes = new CopyOnWriteArrayList<>();

  /** The rows of two sets of parts differ only within {@code changedRanges}. */
  private record PatchBounds(Set<?> oldParts, Set<?> newParts, List<Region> changedRanges) {}

  private volatile @Nullable PatchBounds latestPatch;

  PartCopy(Table table, BackendAccess backend, Barriers barriers) {
    super(table, ChangeTracking.Coarse.PARTS, backend, barriers);
  }

  @Override
  public List<Integer> getKeyColumnIndexes() {
    return List.copyOf(rewriteColumnIndexes);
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
    if (latestPatch instanceof PatchBounds patch
        && patch.oldParts.equals(held.parts())
        && patch.newParts.equals(listed.parts())
        && listed.isWholeTable()) {
      return patch.changedRanges;
    }
    return PendingRanges.combineParts(
        Sets.symmetricDifference(held.parts(), listed.parts()).stream()
            .filter(part -> listed.parts().contains(part) || listed.isInScope().test(part))
            .map(part -> backend.getCopySource().findKeyRanges(getTable(), part))
            .toList());
  }

  @Override
  public void loadSegments(SegmentLoad load) {
    PartRows rows = readLatestParts(load, Map.of(), null);
    rows.chunks.forEach(Segment::setChunks);
    if (!load.hasWholeTable() && findState() != null && !rows.state.isShownBy(findState())) {
      // Parts that were replaced meanwhile can be large, so they are read without the lock.
      rows = readLatestParts(load, rows.labelsByPart, null);
      rows.chunks.forEach(Segment::setChunks);
    }
    PartRows loadedRows = rows;
    updateLock.runExclusively(() -> addLoadedSegments(load, loadedRows));
  }

  @Override
  public void loadLargeTable(SegmentLoad load) {
    TableState.Parts listed = (TableState.Parts) readCurrentState();
    Map<Object, Object> labels =
        Maps.toMap(new PartGroupLoad(this, load).readParts(listed.parts()), part -> part);
    PartRows rows =
        labels.size() == listed.parts().size()
            ? new PartRows(listed, labels, Map.of())
            : readLatestParts(load, labels, null);
    rows.chunks.forEach(Segment::setChunks);
    updateLock.runExclusively(() -> addLoadedSegments(load, rows));
  }

  @Override
  void adoptSegments(List<Segment> adopted, TableVersion origin) {
    updateLock.runExclusively(
        () -> {
          if (isEmpty() && origin.state() instanceof TableState.Parts parts) {
            replaceSegments(adopted, parts, origin.labelsByPart());
          }
        });
  }

  @Override
  Map<Object, Object> getLabelsByPart() {
    return labelsByPart;
  }

  private synchronized void replaceSegments(
      List<Segment> segments, TableState.Parts parts, Map<Object, Object> labels) {
    labelsByPart = labels;
    replaceSegments(segments, parts);
  }

  private void addLoadedSegments(SegmentLoad load, PartRows rows) {
    if (load.hasWholeTable() || isEmpty()) {
      // They replace all segments, so they keep their own state and labels. A refresh catches up.
      replaceSegments(load.segments(), rows.state, rows.labelsByPart);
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
    PartRows currentRows = readParts(load, rows.labelsByPart, current);
    Map<Object, Object> copyLabels = new HashMap<>();
    currentRows.labelsByPart.forEach(
        (part, label) -> copyLabels.put(label, requireNonNull(labelsByPart.get(part))));
    for (Segment segment : load.segments()) {
      segment.setChunks(
          relabelChunks(currentRows.chunks.getOrDefault(segment, segment.getChunks()), copyLabels));
    }
    addSegments(load.segments(), current);
  }

  /** The chunks in {@code state} of the segments that have changed. */
  private record PartRows(
      TableState.Parts state,
      Map<Object, Object> labelsByPart,
      Map<Segment, List<VisibleRows>> chunks) {}

  /** Moves to {@code target} if that lists the whole table, and else to the latest state. */
  private void refreshSegments(TableState.@Nullable Parts target) {
    if (!(findState() instanceof TableState.Parts oldState)
        || (target != null && target.isShownBy(oldState))) {
      return;
    }
    long startNanos = backend.getScheduler().getNanos();
    SegmentLoad load =
        new SegmentLoad(
            getSegmentMap().getSegments(),
            Math.max(MINIMUM_REFRESH_BYTE_LIMIT, 2 * getByteCount()),
            System.nanoTime() + REFRESH_TIMEOUT_NANOS);
    PartRows rows =
        readLatestParts(
            load, labelsByPart, target != null && target.isWholeTable() ? target : null);
    synchronized (this) {
      labelsByPart = rows.labelsByPart;
      commitState(oldState, rows.state, rows.chunks, List.of(), RowImages.NONE);
    }
    // Benefits count a backend's unloaded time, so a busy one would make upkeep outweigh them.
    double nanosPerByte =
        barriers.getTimes().removeLoad(backend.getScheduler().getNanos() - startNanos)
            / (1.0 + rows.chunks.keySet().stream().mapToLong(Segment::getByteCount).sum());
    rows.chunks
        .keySet()
        .forEach(segment -> segment.chargeUpkeep((long) (nanosPerByte * segment.getByteCount())));
  }

  /** Reads the parts of {@code firstTarget} if they still exist, and else those of a barrier. */
  private PartRows readLatestParts(
      SegmentLoad load, Map<Object, Object> heldLabels, TableState.@Nullable Parts firstTarget) {
    for (int attempt = 1; ; attempt++) {
      TableState.Parts current =
          attempt == 1 && firstTarget != null ? firstTarget : (TableState.Parts) readCurrentState();
      try {
        return readParts(load, heldLabels, current);
      } catch (SnapshotChangedException change) {
        if (attempt == MAXIMUM_ATTEMPT_COUNT) {
          throw change;
        }
      }
    }
  }

  /** Returns the chunks in {@code target} of the segments, which have {@code heldLabels}. */
  private PartRows readParts(
      SegmentLoad fullLoad, Map<Object, Object> heldLabels, TableState.Parts target) {
    PartRewrites rewrites = findRewrites(fullLoad, heldLabels.keySet(), target);
    if (PendingRanges.findRewrittenRanges(rewrites, heldLabels.keySet(), target.parts())
        instanceof List<Region> ranges) {
      latestPatch = new PatchBounds(heldLabels.keySet(), target.parts(), ranges);
    }
    SegmentLoad load =
        fullLoad.withSegments(
            fullLoad.segments().stream().filter(segment -> !segment.isDropped()).toList());
    try {
      return readParts(load, heldLabels, target, rewrites);
    } catch (PushdownRejectedException rejection) {
      if (rewrites.changedRanges().isEmpty()) {
        throw rejection;
      }
      return readParts(load, heldLabels, target, PartRewrites.NONE);
    }
  }

  private PartRows readParts(
      SegmentLoad load,
      Map<Object, Object> heldLabels,
      TableState.Parts target,
      PartRewrites rewrites) {
    Map<Object, Object> labels = new HashMap<>();
    Map<Object, Object> newLabelsByHeld = new HashMap<>();
    Set<Object> addedParts = new HashSet<>();
    for (Object part : target.parts()) {
      List<?> sources =
          heldLabels.containsKey(part)
              ? List.of(part)
              : rewrites.sourcesByPart().getOrDefault(part, List.of());
      Object label = sources.isEmpty() ? part : requireNonNull(heldLabels.get(sources.getFirst()));
      labels.put(part, label);
      sources.forEach(source -> newLabelsByHeld.put(heldLabels.get(source), label));
      if (sources.isEmpty()) {
        addedParts.add(part);
      }
    }
    PartPatch patch = new PartPatch(rewrites, heldLabels);
    Map<Segment, List<VisibleRows>> chunks = new HashMap<>();
    for (Segment segment : load.segments()) {
      chunks.put(segment, relabelChunks(patch.deleteRows(segment), newLabelsByHeld));
    }
    BiConsumer<Segment, List<VisibleRows>> appender =
        (segment, loaded) ->
            requireNonNull(chunks.get(segment)).addAll(relabelChunks(loaded, labels));
    if (!chunks.isEmpty() && !patch.getChangedParts().isEmpty()) {
      new SegmentReader(this, load, patch::createFragment)
          .readParts(patch.getChangedParts())
          .forEach(appender);
    }
    if (!chunks.isEmpty() && !addedParts.isEmpty()) {
      new SegmentReader(this, load).readParts(addedParts).forEach(appender);
    }
    chunks.entrySet().removeIf(entry -> entry.getValue().equals(entry.getKey().getChunks()));
    return new PartRows(target, labels, chunks);
  }

  /**
   * Returns only rewrites for which all segments that stay held have the columns. A segment is
   * dropped the second time that rewrites need a column which it lacks; its successor gets it.
   */
  private PartRewrites findRewrites(SegmentLoad load, Set<?> heldParts, TableState.Parts target) {
    Set<?> newParts = Set.copyOf(Sets.difference(target.parts(), heldParts));
    if (newParts.isEmpty() || target.parts().containsAll(heldParts) || load.segments().isEmpty()) {
      return PartRewrites.NONE;
    }
    long deadlineNanos = load.deadlineNanos();
    PartRewrites rewrites =
        backend.runLoad(
            deadlineNanos,
            () ->
                backend
                    .getCopySource()
                    .findRewrites(getTable(), heldParts, newParts, deadlineNanos));
    BitSet columns = PartPatch.getRangeColumns(rewrites);
    boolean isRepeated = columns.stream().allMatch(rewriteColumnIndexes::contains);
    columns.stream().forEach(rewriteColumnIndexes::addIfAbsent);
    if (!columns.isEmpty() && rewrites.sortColumnIndex() instanceof Integer index) {
      rewriteColumnIndexes.addIfAbsent(index);
    }
    List<Segment> narrowSegments =
        load.segments().stream().filter(segment -> !segment.hasColumns(columns)).toList();
    if (narrowSegments.isEmpty()) {
      return rewrites;
    }
    LOGGER.info(
        "A segment of {} lacks the columns {}, by which rows have changed", getTable(), columns);
    if (isRepeated && Set.copyOf(getSegmentMap().getSegments()).containsAll(narrowSegments)) {
      dropSegments(narrowSegments, DropCause.MISSING_COLUMN);
      return rewrites;
    }
    return PartRewrites.NONE;
  }

  /** Omits the chunks whose label has no successor. */
  private static List<VisibleRows> relabelChunks(
      List<VisibleRows> chunks, Map<Object, Object> newLabels) {
    List<VisibleRows> kept = new ArrayList<>(chunks.size());
    for (VisibleRows rows : chunks) {
      if (newLabels.get(rows.part()) instanceof Object label) {
        kept.add(
            label.equals(rows.part())
                ? rows
                : new VisibleRows(rows.chunk(), label, rows.deletedRows(), rows.deletedRowCount()));
      }
    }
    return kept;
  }
}
