package dev.shunter.segments.table;

import com.google.common.collect.Lists;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.RowChange;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.ChunkBuilder;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.RowSelection;
import dev.shunter.segments.chunk.SearchKeys;
import dev.shunter.segments.chunk.VisibleRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the chunks that segments have after some changes, without modifying the segments.
 * Charges the current {@link WorkMeter} for all that it decodes.
 */
final class ChangeApplication {
  /** A chunk of inserted rows absorbs the one before it unless that is this many times larger. */
  private static final int MERGE_RATIO = 4;

  /** Chunks are merged only while their decoded rows take this part of the meter's limit. */
  private static final int MERGE_MEMORY_DIVISOR = 8;

  /** The headers and map entries of a changed row, beside its values. */
  private static final int ROW_OVERHEAD_BYTE_COUNT = 256;

  /** A value's share of the vectors and maps that rewrite its chunk. */
  private static final int REWRITTEN_VALUE_BYTE_COUNT = 64;

  /** A rewrite holds a chunk's text decoded, and in a growing buffer. */
  private static final int REWRITE_SIZE_FACTOR = 4;

  /** Changes are applied in slices, so that only this many rows are decoded at a time. */
  private static final int SLICE_CHANGE_COUNT = 1 << 14;

  private final WorkMeter meter = WorkMeter.getCurrent();
  private final TableCopy copy;
  private final SegmentMap segments;
  private final List<Integer> keyColumnIndexes;
  private final int columnCount;

  /** The latest values of each changed row, with markers; no entry if it is deleted or not held. */
  private final Map<List<Object>, @Nullable Object[]> rowsByKey = new LinkedHashMap<>();

  private final Map<Segment, List<VisibleRows>> newChunks = new HashMap<>();

  /** The chunks after the previous slice, of the segments that any has changed. */
  private final Map<Segment, ChunkList> baseChunks = new HashMap<>(0);

  private final Set<Segment> lostSegments = new HashSet<>();
  private final List<long[]> rowImages = new ArrayList<>();
  private boolean hasTooManyImages;
  private long packedByteCount;

  ChangeApplication(TableCopy copy, SegmentMap segments, List<RowChange> changes) {
    this.copy = copy;
    this.segments = segments;
    keyColumnIndexes = copy.getKeyColumnIndexes();
    columnCount = copy.getKeyedTable().columns().size();
    long initialByteCount = meter.getChargedByteCount();
    for (List<RowChange> slice : Lists.partition(changes, SLICE_CHANGE_COUNT)) {
      if (!rowsByKey.isEmpty() || !newChunks.isEmpty()) {
        buildChunks().forEach((segment, list) -> baseChunks.put(segment, ChunkList.copyOf(list)));
        rowsByKey.clear();
      }
      meter.releaseBytes(meter.getChargedByteCount() - initialByteCount - packedByteCount);
      extractChangedRows(slice);
      slice.forEach(this::applyChange);
      // A version that a later change replaces needs only its image.
      rowsByKey.values().forEach(this::findLostSegments);
    }
  }

  /**
   * Returns a new list of chunks for each segment that has held a version of a changed row, even if
   * its rows are the same in the end.
   */
  Map<Segment, List<VisibleRows>> buildChunks() {
    Map<Segment, List<@Nullable Object[]>> addedRows = new HashMap<>();
    for (@Nullable Object[] row : rowsByKey.values()) {
      for (Segment segment : findSegments(row)) {
        addedRows.computeIfAbsent(segment, _ -> new ArrayList<>()).add(row);
      }
    }
    addedRows.keySet().removeAll(lostSegments);
    addedRows.forEach(this::appendRows);
    newChunks.replaceAll(this::compactChunks);
    return newChunks;
  }

  /** Returns the segments that a row has entered without all the values that they hold. */
  Set<Segment> getLostSegments() {
    return lostSegments;
  }

  /** Returns every held version of the changed rows, for {@link RowImages}. */
  List<long[]> getRowImages() {
    return rowImages;
  }

  /** Moves the held rows that have a changed key from their chunks to {@link #rowsByKey}. */
  private void extractChangedRows(List<RowChange> changes) {
    Set<List<Object>> keys = new HashSet<>();
    List<LongArrayList> searchKeys =
        keyColumnIndexes.stream().map(_ -> new LongArrayList()).toList();
    for (RowChange change : changes) {
      for (List<?> key : Arrays.asList(change.oldKey(), findNewKey(change))) {
        if (key != null && keys.add(normalizeKey(key))) {
          meter.chargeBytes(ROW_OVERHEAD_BYTE_COUNT);
          for (int index = 0; index < key.size(); index++) {
            searchKeys.get(index).add(SearchKeys.computeKey(key.get(index)));
          }
        }
      }
    }
    List<Constraint> constraints = new ArrayList<>();
    for (LongArrayList columnKeys : searchKeys) {
      constraints.add(
          new Constraint(
              keyColumnIndexes.get(constraints.size()),
              KeyRanges.createFromKeys(columnKeys.elements(), columnKeys.size())));
    }
    for (Segment segment : segments.getSegments()) {
      for (RowSelection selection : getBaseChunks(segment).selectRows(constraints)) {
        for (int row : selection.findRows().toIntArray()) {
          extractRow(segment, selection.getIndex(), row, keys);
        }
      }
    }
  }

  private void extractRow(Segment segment, int chunkIndex, int row, Set<List<Object>> keys) {
    Chunk chunk = getBaseChunks(segment).get(chunkIndex).chunk();
    IntFunction<@Nullable Object> decoder =
        index -> chunk.gatherColumn(index, new int[] {row}, 1).getValue(0);
    List<Object> key = normalizeKey(selectKey(decoder));
    if (keys.contains(key)) {
      @Nullable Object[] values = new Object[columnCount];
      Arrays.fill(values, RowChange.Marker.UNCHANGED);
      segment.getColumns().stream().forEach(index -> values[index] = decoder.apply(index));
      meter.chargeBytes(RowChange.estimateByteCount(Arrays.asList(values)));
      List<VisibleRows> chunks = getNewChunks(segment);
      chunks.set(chunkIndex, chunks.get(chunkIndex).deleteRow(row));
      putRow(key, values, rowsByKey.get(key));
    }
  }

  private void applyChange(RowChange change) {
    @Nullable Object[] oldRow =
        change.oldKey() == null ? null : rowsByKey.remove(normalizeKey(change.oldKey()));
    if (change.newRow() != null) {
      @Nullable Object[] row = change.newRow().toArray(new Object[0]);
      putRow(normalizeKey(selectKey(change.newRow()::get)), row, oldRow);
    }
  }

  /** Stores {@code row}, after taking its unchanged values from {@code oldRow}. */
  private void putRow(
      List<Object> key, @Nullable Object[] row, @Nullable Object @Nullable [] oldRow) {
    meter.chargeBytes((long) (Long.BYTES + Integer.BYTES) * columnCount);
    long[] image = new long[columnCount];
    for (int index = 0; index < columnCount; index++) {
      if (oldRow != null && row[index] == RowChange.Marker.UNCHANGED) {
        row[index] = oldRow[index];
      }
      Object value = row[index];
      image[index] =
          value == null || value instanceof RowChange.Marker
              ? RowImages.UNKNOWN_KEY
              : SearchKeys.computeKey(value);
    }
    rowsByKey.put(key, row);
    List<Segment> holders = findSegments(row);
    holders.addAll(findUndecidedSegments(row));
    if (!holders.isEmpty()) {
      addImage(image);
      holders.forEach(this::getNewChunks);
    }
  }

  /** One image without any key stands for more than a replica would keep. */
  private void addImage(long[] image) {
    if (hasTooManyImages) {
      return;
    }
    hasTooManyImages = (rowImages.size() + 1L) * columnCount > RowImages.MAXIMUM_KEY_COUNT;
    if (hasTooManyImages) {
      rowImages.clear();
      Arrays.fill(image, RowImages.UNKNOWN_KEY);
    }
    rowImages.add(image);
  }

  /** Returns the segments on the columns in which {@code row} may have any value. */
  private List<Segment> findUndecidedSegments(@Nullable Object[] row) {
    List<Segment> found = new ArrayList<>(0);
    for (int columnIndex : segments.getRangeColumns()) {
      if (row[columnIndex] == RowChange.Marker.UNKNOWN) {
        found.addAll(
            segments.findConflicting(new Region(columnIndex, Long.MIN_VALUE, Long.MAX_VALUE)));
      }
    }
    return found;
  }

  /** A range column that is still unchanged has a value outside all segments on that column. */
  private List<Segment> findSegments(@Nullable Object[] row) {
    List<Segment> found = new ArrayList<>(2);
    if (segments.findWholeTable() instanceof Segment whole) {
      found.add(whole);
    }
    for (int columnIndex : segments.getRangeColumns()) {
      if (!(row[columnIndex] instanceof RowChange.Marker)
          && segments.findHolder(columnIndex, row[columnIndex]) instanceof Segment segment) {
        found.add(segment);
      }
    }
    return found;
  }

  private void findLostSegments(@Nullable Object[] row) {
    BitSet missingColumns = new BitSet();
    for (int index = 0; index < columnCount; index++) {
      missingColumns.set(index, row[index] instanceof RowChange.Marker);
    }
    lostSegments.addAll(findUndecidedSegments(row));
    if (!missingColumns.isEmpty()) {
      for (Segment segment : findSegments(row)) {
        if (segment.getColumns().intersects(missingColumns)) {
          lostSegments.add(segment);
        }
      }
    }
  }

  private void appendRows(Segment segment, List<@Nullable Object[]> rows) {
    List<VisibleRows> chunks = getNewChunks(segment);
    Deque<VisibleRows> merged = new ArrayDeque<>();
    int rowCount = rows.size();
    long remainingByteCount = meter.getByteLimit() / MERGE_MEMORY_DIVISOR;
    while (!chunks.isEmpty()
        && chunks.getLast().getRowCount() <= MERGE_RATIO * rowCount
        && chunks.getLast().getRowCount() + rowCount <= Chunk.MAXIMUM_ROW_COUNT / MERGE_RATIO
        && estimateRewriteByteCount(segment, chunks.getLast()) <= remainingByteCount) {
      remainingByteCount -= estimateRewriteByteCount(segment, chunks.getLast());
      rowCount += chunks.getLast().getRowCount();
      merged.addFirst(chunks.removeLast());
    }
    packRows(segment, merged, rows, chunks);
  }

  /** Rewrites the chunks that have lost half of their rows. */
  private List<VisibleRows> compactChunks(Segment segment, List<VisibleRows> chunks) {
    List<VisibleRows> compacted = new ArrayList<>(chunks.size());
    for (VisibleRows rows : chunks) {
      if (2 * rows.getRowCount() > rows.chunk().getRowCount()) {
        compacted.add(rows);
      } else if (rows.getRowCount() > 0) {
        packRows(segment, List.of(rows), List.of(), compacted);
      }
    }
    return compacted;
  }

  private void packRows(
      Segment segment,
      Collection<VisibleRows> chunks,
      List<@Nullable Object[]> rows,
      List<VisibleRows> output) {
    long byteCount =
        chunks.stream().mapToLong(each -> estimateRewriteByteCount(segment, each)).sum();
    meter.chargeBytes(byteCount);
    ChunkBuilder builder =
        copy.createChunkBuilder(
            segment,
            chunk -> {
              meter.chargeBytes(chunk.getByteCount());
              packedByteCount += chunk.getByteCount();
              output.add(new VisibleRows(chunk, null));
            });
    for (VisibleRows source : chunks) {
      IntArrayList visible = source.findRows(List.of());
      builder.appendRows(source.chunk(), visible.elements(), visible.size());
    }
    rows.forEach(builder::appendRow);
    builder.flushRows();
    meter.releaseBytes(byteCount);
  }

  private static long estimateRewriteByteCount(Segment segment, VisibleRows rows) {
    return REWRITE_SIZE_FACTOR * rows.getByteCount()
        + (long) REWRITTEN_VALUE_BYTE_COUNT
            * rows.getRowCount()
            * segment.getColumns().cardinality();
  }

  private ChunkList getBaseChunks(Segment segment) {
    return baseChunks.getOrDefault(segment, segment.getChunks());
  }

  private List<VisibleRows> getNewChunks(Segment segment) {
    return newChunks.computeIfAbsent(segment, _ -> new ArrayList<>(segment.getChunks()));
  }

  private @Nullable List<Object> findNewKey(RowChange change) {
    return change.newRow() == null ? null : selectKey(change.newRow()::get);
  }

  private List<Object> selectKey(IntFunction<@Nullable Object> row) {
    List<Object> key = new ArrayList<>(keyColumnIndexes.size());
    keyColumnIndexes.forEach(index -> key.add(Objects.requireNonNull(row.apply(index))));
    return key;
  }

  /** Gives binary strings value equality. */
  private static List<Object> normalizeKey(List<?> key) {
    List<Object> normalized = new ArrayList<>(key);
    normalized.replaceAll(value -> value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
    return normalized;
  }
}
