package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.parquet.RowReader.selectAllRows;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.lake.parquet.ColumnReader;
import dev.shunter.connector.lake.parquet.FieldSchema;
import dev.shunter.connector.lake.parquet.FileColumn;
import dev.shunter.connector.lake.parquet.MemoryCharge;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.parquet.ReaderMemoryPool;
import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.connector.lake.store.ByteRange;
import dev.shunter.connector.lake.store.RangeBuffers;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.connector.lake.table.LogEntry;
import dev.shunter.connector.lake.table.TypeWidening;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the matching rows of one file. Columns are decoded only for rows that still match. */
final class FileScan {
  /** Below this size of a row group's columns, a page index saves less than it costs. */
  private static final long MINIMUM_INDEXED_BYTE_COUNT = 32 << 10;

  /** About the least that the reader of a large column holds. */
  private static final long MINIMUM_COLUMN_BYTE_COUNT = 512 << 10;

  /** Fewer threads read a wide table, so that their pages fit into the default query memory. */
  static final long CONCURRENT_READER_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 8;

  /**
   * The rows of a row group that can match.
   *
   * @param rowSubset null if all {@code rowCount} rows of the row group are selected
   * @param byteCount the size of {@code byteRanges}, which hold the pages of those rows
   */
  record Selection(
      int rowGroupIndex,
      int rowCount,
      @Nullable BitSet rowSubset,
      List<ByteRange> byteRanges,
      long byteCount) {
    BitSet getRows() {
      return rowSubset != null ? rowSubset : selectAllRows(rowCount);
    }

    int getStartRow() {
      return rowSubset != null ? rowSubset.nextSetBit(0) : 0;
    }

    /** Returns the index that follows the last selected row. */
    int getEndRow() {
      return rowSubset != null ? rowSubset.length() : rowCount;
    }
  }

  /** The first row of a list of selections that has not been passed to the consumer. */
  private static final class ReadPosition {
    int selectionIndex;
    int row;

    /** A failure of the consumer is final, since it may have taken a part of the batch. */
    boolean isInConsumer;
  }

  private final LakeResources resources;
  private final LakeFragment fragment;
  private final DataFile dataFile;
  private final ParquetFile file;
  private final EvaluationContext context;
  private final ReadScope scope;
  private final Map<Column, ColumnSource> sources = new HashMap<>();
  private final List<ScanPredicate.Conjunct> rowConjuncts = new ArrayList<>();
  private final List<Column> filterColumns;

  FileScan(
      LakeResources resources,
      LakeFragment fragment,
      DataFile dataFile,
      ParquetFile file,
      EvaluationContext context,
      ReadScope scope) {
    this.resources = resources;
    this.fragment = fragment;
    this.dataFile = dataFile;
    this.file = file;
    this.context = context;
    this.scope = scope;
    for (ScanPredicate.Conjunct conjunct : fragment.getPredicate().getConjuncts()) {
      if (!conjunct.isDecidedByPartition(dataFile, fragment)) {
        rowConjuncts.add(conjunct);
      }
      conjunct.inputs().forEach(column -> sources.computeIfAbsent(column, this::createSource));
    }
    filterColumns = List.copyOf(sources.keySet());
  }

  int getRowGroupCount() {
    return file.getRowGroupCount();
  }

  boolean canMatch(ZoneTest zoneTest) {
    return zoneTest.canMatch(this::getFileRange);
  }

  ValueRange getFileRange(Column column) {
    return getSource(column).getFileRange();
  }

  /** As {@link #getFileRange}, for a column that the predicate does not read. */
  ValueRange readFileRange(Column column) {
    return createSource(column).getFileRange();
  }

  /** Tests whether this scan reads the listed version, as opposed to a copy of a changing file. */
  boolean readsListedVersion() {
    return file.getObject().equals(dataFile.object());
  }

  /** Returns the heap size of this scan with {@code selections}, before they are read. */
  long estimatePlanByteCount(List<Selection> selections) {
    long byteCount = file.estimateFooterByteCount();
    for (Selection selection : selections) {
      byteCount += selection.rowSubset() == null ? 0 : selection.rowSubset().size() / Byte.SIZE;
    }
    return byteCount;
  }

  /** Estimates the memory that the column readers of {@code selection} hold at once. */
  long estimateReaderByteCount(Selection selection) {
    long byteCount = 0;
    for (ColumnSource source : sources.values()) {
      if (source instanceof ColumnSource.Stored stored) {
        byteCount += stored.column().estimateReaderByteCount(selection.rowGroupIndex());
      }
    }
    return byteCount;
  }

  List<Selection> selectRowGroups(ZoneTest zoneTest) {
    if (!canMatch(zoneTest)) {
      return List.of();
    }
    fragment
        .getProjectionInputs()
        .forEach(column -> sources.computeIfAbsent(column, this::createSource));
    List<Selection> selections = new ArrayList<>();
    long subsetByteCount = 0;
    RoaringBitmap deletedRows =
        dataFile.logEntry() == null ? null : dataFile.logEntry().readDeletedRows(file, scope);
    long endRow = 0;
    for (int index = 0; index < file.getRowGroupCount(); index++) {
      long firstRow = endRow;
      endRow += file.getRowCount(index);
      int rowGroupIndex = index;
      if (file.getRowCount(index) > 0
          && zoneTest.canMatch(column -> getSource(column).getRowGroupRange(rowGroupIndex))
          && canKeysMatch(zoneTest, rowGroupIndex)) {
        WorkMeter.requireTemporaryBytes(subsetByteCount + file.getRowCount(index) / Byte.SIZE);
        BitSet rows = selectAllRows(file.getRowCount(index));
        if (deletedRows != null && !deletedRows.isEmpty()) {
          int rowOffset = Math.toIntExact(firstRow);
          deletedRows.forEachInRange(
              rowOffset, file.getRowCount(index), position -> rows.clear(position - rowOffset));
        }
        Selection selection = createSelection(index, rows);
        if (selection.byteCount() >= MINIMUM_INDEXED_BYTE_COUNT
            && !filterColumns.isEmpty()
            && file.loadPageIndexes(scope)) {
          filterColumns.forEach(column -> prunePages(zoneTest, column, rowGroupIndex, rows));
          selection = createSelection(index, rows);
        }
        if (!rows.isEmpty()) {
          selections.add(selection);
          subsetByteCount += selection.rowSubset() == null ? 0 : rows.size() / Byte.SIZE;
        }
      }
    }
    return selections;
  }

  /** Returns the rows of {@code selection} from {@code startRow} and before {@code endRow}. */
  Selection narrowSelection(Selection selection, int startRow, int endRow) {
    BitSet rows = selection.getRows().get(0, endRow);
    rows.clear(0, startRow);
    file.loadPageIndexes(scope);
    return createSelection(selection.rowGroupIndex(), rows);
  }

  /**
   * Passes batches of the projection's inputs to {@code consumer} until it returns false. If the
   * readers run out of memory, they are closed, and continue at the same row once there is more.
   */
  void readSelections(List<Selection> selections, Predicate<Batch> consumer) {
    ReadPosition position = new ReadPosition();
    boolean isSelective =
        fragment.getLimit() != null || !fragment.getPredicate().getKeyColumns().isEmpty();
    try (var reservation = ReaderMemoryPool.PROCESS_POOL.createReservation(isSelective)) {
      while (position.selectionIndex < selections.size()) {
        try {
          readFromPosition(selections, position, reservation, consumer);
          return;
        } catch (SqlException e) {
          long estimatedByteCount =
              Math.min(
                  CONCURRENT_READER_BYTE_COUNT, estimateReaderByteCount(selections.getFirst()));
          if (e.getState() != SqlState.OUT_OF_MEMORY
              || position.isInConsumer
              || !reservation.awaitLargerReservation(estimatedByteCount, scope)) {
            throw e;
          }
        }
      }
    }
  }

  private void readFromPosition(
      List<Selection> selections,
      ReadPosition position,
      ReaderMemoryPool.Reservation reservation,
      Predicate<Batch> consumer) {
    List<ByteRange> ranges =
        selections.stream()
            .skip(position.selectionIndex)
            .flatMap(selection -> selection.byteRanges().stream())
            .toList();
    long byteCount = ByteRange.sumLengths(ranges);
    try (MemoryCharge memory = new MemoryCharge(reservation)) {
      // Larger ranges are read in windows, which their readers charge.
      memory.addBytes(byteCount <= RangeBuffers.MAXIMUM_REQUEST_LENGTH ? byteCount : 0);
      RangeBuffers buffers = file.fetchRanges(ranges, scope);
      while (position.selectionIndex < selections.size()) {
        Selection selection = selections.get(position.selectionIndex);
        try (MemoryCharge readerMemory = createReaderMemory(selection, reservation)) {
          if (!decodeSelection(selection, position, buffers, readerMemory, consumer)) {
            return;
          }
        }
        position.selectionIndex++;
        position.row = 0;
      }
    }
  }

  /**
   * Limits each column to an equal share if the readers of even one thread would take too much. One
   * of more than twice the average size gets a share by its size, which bounds its decodings.
   */
  private MemoryCharge createReaderMemory(
      Selection selection, ReaderMemoryPool.Reservation reservation) {
    if (estimateReaderByteCount(selection) <= CONCURRENT_READER_BYTE_COUNT) {
      return new MemoryCharge(reservation);
    }
    long equalShare = CONCURRENT_READER_BYTE_COUNT / 2 / Math.max(1, selection.byteRanges().size());
    double heldFraction =
        CONCURRENT_READER_BYTE_COUNT / 4.0 / sumUncompressedBytes(selection.rowGroupIndex());
    // A sample or a look-up reads a short run of rows, for which a smaller share suffices.
    double runFraction =
        (double) (selection.getEndRow() - selection.getStartRow()) / selection.rowCount();
    // With many columns, their minimum takes the memory of the cache.
    long cacheByteLimit =
        Math.min(
            CONCURRENT_READER_BYTE_COUNT,
            CONCURRENT_READER_BYTE_COUNT * 3 / 2 - sources.size() * MINIMUM_COLUMN_BYTE_COUNT);
    return new MemoryCharge(
        reservation,
        chunkByteCount ->
            (long) (runFraction * Math.max(equalShare, heldFraction * chunkByteCount)),
        (long) (runFraction * cacheByteLimit));
  }

  /** Returns false if {@code consumer} did. */
  private boolean decodeSelection(
      Selection selection,
      ReadPosition position,
      RangeBuffers buffers,
      MemoryCharge memory,
      Predicate<Batch> consumer) {
    memory.addBytes(selection.rowCount() / Byte.SIZE);
    BitSet selectedRows = selection.getRows();
    boolean hasMatch = false;
    int[] rows = new int[computeBatchRowCount(selection.rowGroupIndex())];
    Map<Column, ColumnReader> readers = new HashMap<>();
    sources.forEach(
        (column, source) ->
            readers.put(
                column,
                source.openReader(selection.rowGroupIndex(), selectedRows, buffers, memory)));
    int nextRow = selectedRows.nextSetBit(position.row);
    int runEnd = 0;
    while (nextRow >= 0) {
      scope.throwIfAborted();
      int rowCount = 0;
      while (nextRow >= 0 && rowCount < rows.length) {
        runEnd = nextRow < runEnd ? runEnd : selectedRows.nextClearBit(nextRow);
        int runLength = Math.min(rows.length - rowCount, runEnd - nextRow);
        for (int index = 0; index < runLength; index++) {
          rows[rowCount + index] = nextRow + index;
        }
        rowCount += runLength;
        nextRow = selectedRows.nextSetBit(nextRow + runLength);
      }
      int batchRowCount = rowCount;
      Batch batch =
          WorkMeter.getCurrent()
              .<@Nullable Batch>runComputation(() -> readMatches(readers, rows, batchRowCount));
      position.isInConsumer = true;
      if (batch != null && !consumer.test(batch)) {
        return false;
      }
      position.isInConsumer = false;
      position.row = nextRow >= 0 ? nextRow : selection.rowCount();
      hasMatch |= batch != null;
    }
    if (!hasMatch) {
      indexKeys(selection, buffers);
    }
    return true;
  }

  private boolean canKeysMatch(ZoneTest zoneTest, int rowGroupIndex) {
    List<Column> keyColumns = fragment.getPredicate().getKeyColumns();
    return keyColumns.isEmpty()
        || zoneTest.canMatch(
            column ->
                keyColumns.contains(column) && findIndexedField(column) instanceof FileColumn field
                    ? field
                        .getRowGroupRange(rowGroupIndex)
                        .withHashes(resources.keyIndex().findHashes(field, rowGroupIndex))
                    : getSource(column).getRowGroupRange(rowGroupIndex));
  }

  /** Indexes a row group that was read for no match, so that later look-ups can skip it. */
  private void indexKeys(Selection selection, RangeBuffers buffers) {
    if (selection.rowSubset() == null) {
      for (Column column : fragment.getPredicate().getKeyColumns()) {
        if (findIndexedField(column) instanceof FileColumn field) {
          resources.keyIndex().addRowGroup(field, selection.rowGroupIndex(), buffers);
        }
      }
    }
  }

  private @Nullable FileColumn findIndexedField(Column column) {
    return getSource(column) instanceof ColumnSource.Stored stored && stored.conversion() == null
        ? stored.column()
        : null;
  }

  private int computeBatchRowCount(int rowGroupIndex) {
    long rowCount = file.getRowCount(rowGroupIndex);
    return Math.clamp(
        rowCount * Batch.TARGET_BYTE_COUNT / sumUncompressedBytes(rowGroupIndex),
        1,
        Batch.TARGET_ROW_COUNT);
  }

  /** Returns the size of the columns that are read from a row group, and at least 1. */
  private long sumUncompressedBytes(int rowGroupIndex) {
    long byteCount = 1;
    for (ColumnSource source : sources.values()) {
      if (source instanceof ColumnSource.Stored stored) {
        byteCount += stored.column().getUncompressedByteCount(rowGroupIndex);
      }
    }
    return byteCount;
  }

  private @Nullable Batch readMatches(
      Map<Column, ColumnReader> readers, int[] rows, int candidateCount) {
    Map<Column, Vector> vectors = new HashMap<>();
    int rowCount = candidateCount;
    for (ScanPredicate.Conjunct conjunct : rowConjuncts) {
      int[] positions = new int[rowCount];
      for (int index = 0; index < rowCount; index++) {
        positions[index] = index;
      }
      int matchCount =
          conjunct.retainMatches(
              readColumns(conjunct.inputs(), vectors, readers, rows, rowCount),
              positions,
              rowCount,
              context);
      if (matchCount == 0) {
        return null;
      }
      if (matchCount < rowCount) {
        for (int index = 0; index < matchCount; index++) {
          rows[index] = rows[positions[index]];
        }
        vectors.replaceAll((_, vector) -> vector.gather(positions, matchCount));
        rowCount = matchCount;
      }
    }
    return new Batch(
        readColumns(fragment.getProjectionInputs(), vectors, readers, rows, rowCount), rowCount);
  }

  private static List<Vector> readColumns(
      List<Column> columns,
      Map<Column, Vector> vectors,
      Map<Column, ColumnReader> readers,
      int[] rows,
      int rowCount) {
    List<Vector> result = new ArrayList<>(columns.size());
    for (Column column : columns) {
      result.add(
          vectors.computeIfAbsent(
              column, _ -> requireNonNull(readers.get(column)).readRows(rows, rowCount)));
    }
    return result;
  }

  /** Clears the rows of each page that cannot match, taking the other columns' row group ranges. */
  private void prunePages(ZoneTest zoneTest, Column prunedColumn, int rowGroupIndex, BitSet rows) {
    if (getSource(prunedColumn) instanceof ColumnSource.Stored stored) {
      for (FileColumn.PageRange page : stored.column().getPageRanges(rowGroupIndex)) {
        ValueRange range = stored.convertRange(page.values());
        if (!zoneTest.canMatch(
            column ->
                column.equals(prunedColumn)
                    ? range
                    : getSource(column).getRowGroupRange(rowGroupIndex))) {
          rows.clear(page.firstRow(), page.endRow());
        }
      }
    }
  }

  private Selection createSelection(int rowGroupIndex, BitSet rows) {
    List<ByteRange> byteRanges = new ArrayList<>();
    for (ColumnSource source : sources.values()) {
      if (source instanceof ColumnSource.Stored stored) {
        byteRanges.addAll(stored.column().getByteRanges(rowGroupIndex, rows));
      }
    }
    int rowCount = file.getRowCount(rowGroupIndex);
    return new Selection(
        rowGroupIndex,
        rowCount,
        rows.nextClearBit(0) < rowCount ? rows : null,
        byteRanges,
        ByteRange.sumLengths(byteRanges));
  }

  private ColumnSource getSource(Column column) {
    return requireNonNull(sources.get(column));
  }

  private ColumnSource createSource(Column column) {
    TableColumn tableColumn = fragment.getTableColumn(column);
    Type tableType = tableColumn.type();
    LogEntry entry = dataFile.logEntry();
    FieldSchema schema = entry == null ? null : entry.findStoredField(tableColumn);
    FileColumn stored = null;
    if (schema != null) {
      stored = file.findColumn(schema);
    } else if (entry == null) {
      stored = file.findColumn(tableColumn.name());
    }
    if (stored == null
        || stored.getType().kind() == TypeKind.UNKNOWN
        || !file.hasRows()
        || fragment.isPartitionValue(dataFile, column)) {
      if (entry != null) {
        return new ColumnSource.Constant(tableType, entry.getConstant(tableColumn));
      }
      boolean isInPath = dataFile.partitionValues().containsKey(tableColumn.name());
      return new ColumnSource.Constant(
          tableType, isInPath ? dataFile.parsePartitionValue(tableColumn) : null);
    }
    stored.requireSupported();
    if (entry != null) {
      stored = stored.promoteBytes(tableType);
    }
    if (hasSameValues(stored.getType(), tableType, entry != null)) {
      return new ColumnSource.Stored(stored, schema, null);
    }
    if (!tableType.equals(TypeWidening.findCommonType(tableType, stored.getType()))) {
      throw new SqlException(
          SqlState.FDW_INVALID_DATA_TYPE,
          "column \"%s\" has type %s, but file \"%s\" of backend \"%s\" stores it as %s"
              .formatted(
                  tableColumn.name(),
                  tableType,
                  dataFile.object().path(),
                  resources.backendName(),
                  stored.getType()));
    }
    String location =
        "column \"%s\" in file \"%s\" of backend \"%s\""
            .formatted(tableColumn.name(), dataFile.object().path(), resources.backendName());
    return new ColumnSource.Stored(
        stored, schema, new ExactCast(stored.getType(), tableType, context, location));
  }

  /**
   * Tests whether values of {@code storedType} are values of {@code tableType} without a
   * conversion.
   */
  private static boolean hasSameValues(Type storedType, Type tableType, boolean hasLog) {
    if (storedType.kind() == TypeKind.ARRAY && tableType.kind() == TypeKind.ARRAY) {
      return hasSameValues(storedType.getElementType(), tableType.getElementType(), hasLog);
    }
    // A log says that a column holds instants, where INT96 cannot.
    return storedType.equals(tableType)
        || storedType.kind() == TypeKind.UNKNOWN
        || (hasLog && tableType.equals(Type.TIMESTAMPTZ) && storedType.equals(Type.TIMESTAMP));
  }
}
