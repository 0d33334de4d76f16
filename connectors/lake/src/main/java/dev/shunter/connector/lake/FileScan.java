package dev.shunter.connector.lake;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.lake.parquet.ColumnReader;
import dev.shunter.connector.lake.parquet.FileColumn;
import dev.shunter.connector.lake.parquet.ParquetFile;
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

/** Reads the matching rows of one file. Columns are decoded only for rows that still match. */
final class FileScan {
  /** Below this size of a row group's columns, a page index saves less than it costs. */
  private static final long MINIMUM_INDEXED_BYTE_COUNT = 32 << 10;

  /**
   * The rows of a row group that can match.
   *
   * @param byteCount the size of {@code byteRanges}, which hold the pages of those rows
   */
  record Selection(int rowGroupIndex, BitSet rows, List<ByteRange> byteRanges, long byteCount) {}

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
    return zoneTest.canMatch(column -> getSource(column).getFileRange());
  }

  List<Selection> selectRowGroups(ZoneTest zoneTest) {
    if (!canMatch(zoneTest)) {
      return List.of();
    }
    fragment
        .getProjectionInputs()
        .forEach(column -> sources.computeIfAbsent(column, this::createSource));
    List<Selection> selections = new ArrayList<>();
    BitSet deletedRows =
        dataFile.logEntry() == null ? null : dataFile.logEntry().readDeletedRows(file, scope);
    long endRow = 0;
    for (int index = 0; index < file.getRowGroupCount(); index++) {
      long firstRow = endRow;
      endRow += file.getRowCount(index);
      int rowGroupIndex = index;
      if (file.getRowCount(index) > 0
          && zoneTest.canMatch(column -> getSource(column).getRowGroupRange(rowGroupIndex))
          && canKeysMatch(zoneTest, rowGroupIndex)) {
        BitSet rows = new BitSet();
        rows.set(0, file.getRowCount(index));
        if (deletedRows != null) {
          rows.andNot(deletedRows.get(Math.toIntExact(firstRow), Math.toIntExact(endRow)));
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
        }
      }
    }
    return selections;
  }

  /** Returns the rows of {@code selection} from {@code startRow} and before {@code endRow}. */
  Selection narrowSelection(Selection selection, int startRow, int endRow) {
    BitSet rows = selection.rows().get(0, endRow);
    rows.clear(0, startRow);
    file.loadPageIndexes(scope);
    return createSelection(selection.rowGroupIndex(), rows);
  }

  /** Passes batches of the projection's inputs to {@code consumer} until it returns false. */
  void readSelections(List<Selection> selections, Predicate<Batch> consumer) {
    long byteCount =
        Math.min(
            RangeBuffers.MAXIMUM_REQUEST_LENGTH,
            selections.stream().mapToLong(Selection::byteCount).sum());
    WorkMeter meter = WorkMeter.getCurrent();
    try {
      meter.chargeBytes(byteCount);
      decodeSelections(selections, consumer);
    } finally {
      meter.releaseBytes(byteCount);
    }
  }

  private void decodeSelections(List<Selection> selections, Predicate<Batch> consumer) {
    RangeBuffers buffers =
        file.fetchRanges(
            selections.stream().flatMap(selection -> selection.byteRanges().stream()).toList(),
            resources.copies(),
            scope);
    for (Selection selection : selections) {
      boolean hasMatch = false;
      int[] rows = new int[computeBatchRowCount(selection.rowGroupIndex())];
      Map<Column, ColumnReader> readers = new HashMap<>();
      sources.forEach(
          (column, source) ->
              readers.put(
                  column, source.openReader(selection.rowGroupIndex(), selection.rows(), buffers)));
      int nextRow = selection.rows().nextSetBit(0);
      int runEnd = 0;
      while (nextRow >= 0) {
        scope.throwIfAborted();
        int rowCount = 0;
        while (nextRow >= 0 && rowCount < rows.length) {
          runEnd = nextRow < runEnd ? runEnd : selection.rows().nextClearBit(nextRow);
          int runLength = Math.min(rows.length - rowCount, runEnd - nextRow);
          for (int index = 0; index < runLength; index++) {
            rows[rowCount + index] = nextRow + index;
          }
          rowCount += runLength;
          nextRow = selection.rows().nextSetBit(nextRow + runLength);
        }
        int batchRowCount = rowCount;
        Batch batch =
            WorkMeter.getCurrent()
                .<@Nullable Batch>runComputation(() -> readMatches(readers, rows, batchRowCount));
        if (batch != null && !consumer.test(batch)) {
          return;
        }
        hasMatch |= batch != null;
      }
      if (!hasMatch) {
        indexKeys(selection, buffers);
      }
    }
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
    if (selection.rows().nextClearBit(0) == file.getRowCount(selection.rowGroupIndex())) {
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
    long byteCount = 1;
    for (ColumnSource source : sources.values()) {
      if (source instanceof ColumnSource.Stored stored) {
        byteCount += stored.column().getUncompressedByteCount(rowGroupIndex);
      }
    }
    long rowCount = file.getRowCount(rowGroupIndex);
    return Math.clamp(rowCount * Batch.TARGET_BYTE_COUNT / byteCount, 1, Batch.TARGET_ROW_COUNT);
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
    return new Selection(rowGroupIndex, rows, byteRanges, ByteRange.sumLengths(byteRanges));
  }

  private ColumnSource getSource(Column column) {
    return requireNonNull(sources.get(column));
  }

  private ColumnSource createSource(Column column) {
    TableColumn tableColumn = fragment.getTableColumn(column);
    Type tableType = tableColumn.type();
    LogEntry entry = dataFile.logEntry();
    FileColumn stored =
        entry == null ? file.findColumn(tableColumn.name()) : entry.findField(tableColumn, file);
    if (stored == null
        || stored.getType().kind() == TypeKind.UNKNOWN
        || fragment.isPartitionValue(dataFile, column)) {
      if (entry != null) {
        return new ColumnSource.Constant(tableType, entry.getConstant(tableColumn));
      }
      boolean isInPath = dataFile.partitionValues().containsKey(tableColumn.name());
      return new ColumnSource.Constant(
          tableType, isInPath ? dataFile.parsePartitionValue(tableColumn) : null);
    }
    stored.requireSupported();
    // A log says that a column holds instants, where INT96 cannot.
    boolean isInstant =
        entry != null
            && tableType.equals(Type.TIMESTAMPTZ)
            && stored.getType().equals(Type.TIMESTAMP);
    if (isInstant || stored.getType().equals(tableType)) {
      return new ColumnSource.Stored(stored, null);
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
        stored, new ExactCast(stored.getType(), tableType, context, location));
  }
}
