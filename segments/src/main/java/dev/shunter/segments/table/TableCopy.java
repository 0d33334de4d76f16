package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.connector.UnloadedDuration;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.ChunkBuilder;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.file.FileStorage;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The publisher's segments of one table, which all show one state of it. Each change produces a
 * {@link TableVersion}, and queries read only those. Thread-safe.
 *
 * <p>The monitor makes the state, the segments and their chunks change together, and is never held
 * during I/O. {@link #updateLock} serializes those who compute the next state.
 */
public abstract sealed class TableCopy permits FeedCopy, PartCopy, VersionCopy {
  final UpdateLock updateLock;
  final BackendAccess backend;
  final Barriers barriers;

  private final Table table;
  private final ChangeTracking tracking;
  private final long incarnation = UUID.randomUUID().getLeastSignificantBits();
  private final DropLog dropLog;
  private final LongAdder savedNanos = new LongAdder();
  private final UnloadedDuration statementDuration = new UnloadedDuration();
  private volatile SegmentMap segments = SegmentMap.EMPTY;
  private volatile @Nullable TableState state;
  private volatile @Nullable TableVersion version;
  private volatile boolean isPending;
  private RegionMap<SegmentHeader> layout = new RegionMap<>(List.of());
  private VersionListener listener = VersionListener.NONE;
  private long sequence;
  private int resetCount;

  TableCopy(Table table, ChangeTracking tracking, BackendAccess backend, Barriers barriers) {
    this.table = table;
    this.tracking = tracking;
    this.backend = backend;
    this.barriers = barriers;
    updateLock = new UpdateLock(backend);
    dropLog = new DropLog(table);
  }

  public static TableCopy create(
      Table table, ChangeTracking tracking, BackendAccess backend, Barriers barriers) {
    return switch (tracking) {
      case ChangeTracking.Rows rows -> new FeedCopy(table, rows, backend, barriers);
      case ChangeTracking.Coarse.PARTS -> new PartCopy(table, backend, barriers);
      case ChangeTracking.Coarse.VERSION -> new VersionCopy(table, backend, barriers);
    };
  }

  /**
   * Brings the copy to {@code target}, which a barrier has returned, or to a later state, or drops
   * it if that can never succeed. Blocks for as long as that takes.
   *
   * @throws SqlException if the copy has kept its state, and a later call may succeed
   */
  public abstract void advanceTo(TableState target);

  /** Lists the regions outside of which the rows of {@code from} are those of {@code target}. */
  public List<Region> listPendingRanges(TableState from, TableState target) {
    return List.of(Region.WHOLE_TABLE);
  }

  /**
   * Reads the rows of {@code load}, and adds its segments in place of those that they conflict
   * with.
   *
   * @throws SqlException if they could not be read, or not be brought to the copy's state
   */
  public abstract void loadSegments(SegmentLoad load);

  /**
   * Adds the segments of a version that another publisher or process has produced, unless it is
   * tracked in another way. No round can use them before they are proven or brought up to date.
   *
   * @throws SqlException if the changes since its state are unknown, or could not be read
   */
  public void adoptVersion(TableVersion adopted, FileStorage storage) {
    List<Segment> adoptedSegments = new ArrayList<>();
    try {
      for (SegmentHeader header : adopted.layout().getSegments()) {
        Segment segment = new Segment(header.region(), header.columns(), storage);
        adoptedSegments.add(segment);
        segment.setChunks(adopted.chunksBySegmentId().get(header.id()));
      }
      statementDuration.addSample(adopted.durations().statementNanos());
      adoptSegments(adoptedSegments, adopted);
    } finally {
      discardUnlessHeld(adoptedSegments);
    }
  }

  /** {@code adopted} have the rows of the segments of {@code origin}. */
  abstract void adoptSegments(List<Segment> adopted, TableVersion origin);

  /** Is called under the monitor. */
  Map<Object, Object> getLabelsByPart() {
    return Map.of();
  }

  /** As {@link #loadSegments}, for a whole table that is worth several statements. */
  public void loadLargeTable(SegmentLoad load) {
    loadSegments(load);
  }

  /** Records that a query has sent a statement, since the table's barrier takes longer. */
  public void recordAvoidedBarrier() {}

  /** Returns the duration of a barrier if that grows with the table, and otherwise 0. */
  long getBarrierNanos() {
    return 0;
  }

  /** Tests whether queries are waiting for an update that is slow or fails. */
  public boolean isPending() {
    return isPending;
  }

  public void setPending(boolean newIsPending) {
    isPending = newIsPending;
  }

  public Table getTable() {
    return table;
  }

  public ChangeTracking getTracking() {
    return tracking;
  }

  /** Returns the table that loads scan, whose columns start with those of {@link #getTable}. */
  public Table getKeyedTable() {
    return tracking instanceof ChangeTracking.Rows rows ? rows.keyedTable() : table;
  }

  /** Returns the columns that every segment needs. */
  public List<Integer> getKeyColumnIndexes() {
    return tracking instanceof ChangeTracking.Rows rows ? rows.keyColumnIndexes() : List.of();
  }

  /** Returns the duration of a short statement on the table. */
  public UnloadedDuration getStatementDuration() {
    return statementDuration;
  }

  public SegmentMap getSegmentMap() {
    return segments;
  }

  public boolean isEmpty() {
    return segments.getSegments().isEmpty();
  }

  public long getByteCount() {
    return segments.getSegments().stream().mapToLong(Segment::getByteCount).sum();
  }

  /** Returns null before the first load, and after a reset. */
  public @Nullable TableState findState() {
    return state;
  }

  /** Returns the latest version, or null if there is no segment. */
  public @Nullable TableVersion findVersion() {
    return version;
  }

  /** Replaces the listener, which first receives the latest version. */
  synchronized void setListener(VersionListener newListener) {
    listener = newListener;
    if (version != null) {
      listener.acceptVersion(this, version, RowImages.NONE);
    }
  }

  /** Credits segments with the backend time that they have saved. */
  public void recordHits(Map<Long, SegmentHits> hitsBySegmentId) {
    for (Segment segment : segments.getSegments()) {
      if (hitsBySegmentId.get(segment.getHeader().id()) instanceof SegmentHits hits) {
        savedNanos.add(segment.creditHits(hits));
      }
    }
  }

  /** Returns the backend time that all hits have saved. */
  public long getSavedNanos() {
    return savedNanos.sum();
  }

  public synchronized void dropSegments(Collection<Segment> dropped, DropCause cause) {
    if (removeSegments(dropped, cause)) {
      publishVersion(RowImages.NONE);
    }
  }

  /** Drops all segments, and makes running loads and updates fail. */
  public synchronized void resetCopy(DropCause cause) {
    dropSegments(segments.getSegments(), cause);
    state = null;
    resetCount++;
  }

  public synchronized int getResetCount() {
    return resetCount;
  }

  /**
   * Moves to {@code newState}, in which some segments have {@code newChunks}, unless the copy is no
   * longer in {@code oldState}.
   *
   * @param lostSegments those whose rows in {@code newState} are unknown
   */
  @SuppressWarnings("ReferenceEquality")
  synchronized void commitState(
      @Nullable TableState oldState,
      TableState newState,
      Map<Segment, List<VisibleRows>> newChunks,
      Collection<Segment> lostSegments,
      RowImages changes) {
    if (state == oldState) {
      newChunks.forEach(Segment::setChunks);
      state = newState;
      removeSegments(lostSegments, DropCause.UNKNOWN_VALUES);
      publishVersion(changes);
    }
  }

  /** Moves to {@code newState} if the copy has no segment. */
  synchronized void startAt(TableState newState) {
    if (isEmpty()) {
      state = newState;
    }
  }

  /** Replaces all segments, and the state. */
  synchronized void replaceSegments(List<Segment> newSegments, TableState newState) {
    segments.getSegments().forEach(Segment::markDropped);
    setSegments(newSegments.stream());
    state = newState;
    publishVersion(RowImages.NONE);
  }

  /**
   * Adds segments that show {@code addedState}, which must be the copy's, but no range that a whole
   * table includes.
   */
  @SuppressWarnings("ReferenceEquality")
  synchronized void addSegments(List<Segment> loaded, TableState addedState) {
    if (state != addedState) {
      throw createChangeError();
    }
    List<Segment> added = loaded.stream().filter(segment -> !isIncluded(segment)).toList();
    if (added.isEmpty()) {
      return;
    }
    for (Segment segment : added) {
      segments.findConflicting(segment.getRegion()).forEach(Segment::markDropped);
    }
    setSegments(Stream.concat(segments.getSegments().stream(), added.stream()));
    publishVersion(RowImages.NONE);
  }

  /**
   * Replaces all segments by {@code whole}, which gets the rows of {@code ranges}. These must have
   * its columns, and each row of the table once.
   *
   * @return false, without a change, if one of them is no longer held
   */
  boolean joinSegments(List<Segment> ranges, Segment whole) {
    updateLock.runExclusively(
        () -> {
          synchronized (this) {
            if (ranges.stream().noneMatch(Segment::isDropped)) {
              whole.setChunks(ranges.stream().flatMap(each -> each.getChunks().stream()).toList());
              addSegments(List.of(whole), Objects.requireNonNull(state));
            } else {
              whole.markDropped();
            }
          }
        });
    return !whole.isDropped();
  }

  /** Gives a held segment other chunks with the same rows. */
  public void replaceChunks(Segment segment, UnaryOperator<ChunkList> replacement) {
    updateLock.runExclusively(
        () -> {
          ChunkList chunks = replacement.apply(segment.getChunks());
          synchronized (this) {
            if (!segment.isDropped()) {
              segment.setChunks(chunks);
              publishVersion(RowImages.NONE);
            }
          }
        });
  }

  /** Deletes the files of those segments of an ended load that the copy has not added. */
  public synchronized void discardUnlessHeld(List<Segment> loaded) {
    loaded.stream()
        .filter(segment -> !segments.findConflicting(segment.getRegion()).contains(segment))
        .forEach(Segment::markDropped);
  }

  private boolean isIncluded(Segment segment) {
    return !segment.getRegion().isWholeTable()
        && segments.findWholeTable() instanceof Segment whole
        && whole.hasColumns(segment.getColumns());
  }

  /** Produces a version of the present segments, unless there was and is none. */
  synchronized void publishVersion(RowImages changes) {
    if (isEmpty() && version == null) {
      return;
    }
    Long2ObjectMap<ChunkList> chunks = new Long2ObjectOpenHashMap<>(segments.getSegments().size());
    segments.getSegments().forEach(each -> chunks.put(each.getHeader().id(), each.getChunks()));
    version =
        isEmpty()
            ? null
            : new TableVersion(
                table,
                new VersionName(incarnation, ++sequence),
                Objects.requireNonNull(state),
                getLabelsByPart(),
                layout,
                chunks,
                new TableVersion.Durations(statementDuration.getNanos(), getBarrierNanos()));
    listener.acceptVersion(this, version, changes);
  }

  /** Returns whether any of {@code removed} was still held. */
  private boolean removeSegments(Collection<Segment> removed, DropCause cause) {
    List<Segment> held = removed.stream().filter(segment -> !segment.isDropped()).toList();
    if (!held.isEmpty()) {
      dropLog.logDrop(held, cause, backend.getScheduler().getNanos());
      held.forEach(Segment::markDropped);
      setSegments(segments.getSegments().stream());
    }
    return !held.isEmpty();
  }

  private void setSegments(Stream<Segment> candidates) {
    segments = new SegmentMap(candidates.filter(segment -> !segment.isDropped()).toList());
    layout = new RegionMap<>(segments.getSegments().stream().map(Segment::getHeader).toList());
  }

  ChunkBuilder createChunkBuilder(Segment segment, Consumer<Chunk> sink) {
    return new ChunkBuilder(getKeyedTable(), getKeyColumnIndexes(), segment.getColumns(), sink);
  }

  /** Reads a barrier for the whole table, and resets the copy if the barrier omits it. */
  TableState readCurrentState() {
    TableState current = barriers.readState(table);
    if (current == null) {
      resetCopy(DropCause.OMITTED_TABLE);
      throw createChangeError();
    }
    return current;
  }

  SqlException createChangeError() {
    return new SnapshotChangedException(table.backend());
  }
}
