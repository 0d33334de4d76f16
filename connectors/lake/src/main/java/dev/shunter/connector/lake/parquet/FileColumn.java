package dev.shunter.connector.lake.parquet;

import dev.hardwood.internal.thrift.ColumnIndexReader;
import dev.hardwood.internal.thrift.OffsetIndexReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnIndex;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.ColumnOrder;
import dev.hardwood.metadata.PageLocation;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import dev.shunter.connector.lake.store.ByteRange;
import dev.shunter.connector.lake.store.RangeBuffers;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A top-level field of a file, with its statistics and the positions of its pages. Thread-safe. */
public final class FileColumn {
  /** The values of rows {@code firstRow}, inclusive, to {@code endRow}, exclusive. */
  public record PageRange(int firstRow, int endRow, ValueRange values) {}

  private record PageIndex(List<PageLocation> locations, List<PageRange> ranges) {
    static final PageIndex ABSENT = new PageIndex(List.of(), List.of());
  }

  private final ParquetFile file;
  private final SchemaNode field;
  private final List<Integer> leafIndexes = new ArrayList<>();
  private final List<ValueDecoder> decoders = new ArrayList<>();
  private final List<String> defects = new ArrayList<>();
  private final boolean isFlat;
  private final Type type;
  private final AtomicReferenceArray<@Nullable ValueRange> rowGroupRanges;
  private final AtomicReferenceArray<@Nullable PageIndex> pageIndexes;
  private final Set<Integer> verifiedRowGroups = ConcurrentHashMap.newKeySet();
  private volatile @Nullable ValueRange fileRange;

  /** Takes the units of the file's durations, by the index of their leaf. */
  FileColumn(
      ParquetFile file, SchemaNode field, boolean hasDuplicateName, Map<Integer, TimeUnit> units) {
    this(
        file,
        field,
        hasDuplicateName,
        (leaf, decoder) ->
            units.get(leaf.columnIndex()) instanceof TimeUnit unit
                    && (decoder.type().equals(Type.BIGINT) || decoder.type().equals(Type.TIME))
                ? ValueDecoders.createDurationDecoder(unit)
                : decoder);
  }

  private FileColumn(
      ParquetFile file,
      SchemaNode field,
      boolean hasDuplicateName,
      BiFunction<ColumnSchema, ValueDecoder, ValueDecoder> decoderAdapter) {
    this.file = file;
    this.field = field;
    if (hasDuplicateName) {
      defects.add("two columns have this name");
    }
    collectLeaves(field);
    for (int index = 0; index < decoders.size(); index++) {
      decoders.set(
          index,
          decoderAdapter.apply(file.getLeafSchema(leafIndexes.get(index)), decoders.get(index)));
    }
    isFlat = field instanceof PrimitiveNode && field.repetitionType() != RepetitionType.REPEATED;
    type = isFlat ? decoders.getFirst().type() : NestedReader.getType(field, decoders);
    rowGroupRanges = new AtomicReferenceArray<>(file.getRowGroupCount());
    pageIndexes = new AtomicReferenceArray<>(file.getRowGroupCount());
  }

  /** Returns this date or timestamp column as a bigint column of nanoseconds since the epoch. */
  public FileColumn convertToNanoseconds() {
    requireSupported();
    return new FileColumn(file, field, false, ValueDecoders::createNanosecondDecoder);
  }

  /**
   * Returns this column with its binary values converted, if a table format gives it {@code
   * tableType}.
   */
  public FileColumn promoteBytes(Type tableType) {
    requireSupported();
    ValuePromotion promotion = ValuePromotion.createPromotion(Type.BYTEA, getScalarType(tableType));
    return getScalarType(type).equals(Type.BYTEA) && !promotion.type().equals(Type.BYTEA)
        ? new FileColumn(
            file, field, false, (_, _) -> ValueDecoders.createPromotingDecoder(promotion))
        : this;
  }

  private static Type getScalarType(Type type) {
    return type.kind() == TypeKind.ARRAY ? type.getElementType() : type;
  }

  public Type getType() {
    return type;
  }

  /** Throws 0A000 if the values cannot be decoded. The file's other columns remain readable. */
  public void requireSupported() {
    if (!defects.isEmpty()) {
      throw file.createFailure(
          SqlState.FEATURE_NOT_SUPPORTED,
          "column \"" + field.name() + "\": " + defects.getFirst(),
          null);
    }
  }

  /** Returns the union of the row groups' ranges. */
  public ValueRange getFileRange() {
    ValueRange range = fileRange;
    if (range == null) {
      range = new ValueRange(null, null, false, false);
      for (int index = 0; index < file.getRowGroupCount(); index++) {
        if (file.getRowCount(index) > 0) {
          range = range.mergeRange(getRowGroupRange(index), type);
        }
      }
      fileRange = range;
    }
    return range;
  }

  public ValueRange getRowGroupRange(int rowGroupIndex) {
    ValueRange range = rowGroupRanges.get(rowGroupIndex);
    if (range == null) {
      Statistics statistics = isFlat ? getFirstChunk(rowGroupIndex).metaData().statistics() : null;
      range =
          statistics == null
              ? ValueRange.UNKNOWN
              : createStatisticsDecoder(rowGroupIndex)
                  .decodeStatistics(statistics, file.getRowCount(rowGroupIndex));
      rowGroupRanges.set(rowGroupIndex, range);
    }
    return range;
  }

  /** Returns the pages' statistics; empty unless the file has page indexes and they are loaded. */
  public List<PageRange> getPageRanges(int rowGroupIndex) {
    return getPageIndex(rowGroupIndex).ranges();
  }

  public long getUncompressedByteCount(int rowGroupIndex) {
    long byteCount = 0;
    for (int leafIndex : leafIndexes) {
      byteCount += file.getChunk(rowGroupIndex, leafIndex).metaData().totalUncompressedSize();
    }
    return byteCount;
  }

  /** Estimates the memory of a reader of a row group, assuming its writer's usual pages. */
  public long estimateReaderByteCount(int rowGroupIndex) {
    long byteCount = 0;
    for (int leafIndex : leafIndexes) {
      byteCount +=
          PageCursor.estimateByteCount(
              file.getChunk(rowGroupIndex, leafIndex).metaData(), file.hasLargePages());
    }
    return byteCount;
  }

  /** Returns the bytes that {@link #openReader} needs for {@code rows}. */
  public List<ByteRange> getByteRanges(int rowGroupIndex, BitSet rows) {
    List<ByteRange> ranges = new ArrayList<>();
    for (int leafIndex : leafIndexes) {
      planSegments(rowGroupIndex, leafIndex, rows).forEach(segment -> ranges.add(segment.range()));
    }
    return ranges;
  }

  /**
   * Opens a reader, whose pages stay charged to {@code memory} until the caller closes that.
   *
   * @param schema the column's definition in a Delta or Iceberg table, which nested values follow
   */
  public ColumnReader openReader(
      int rowGroupIndex,
      BitSet rows,
      @Nullable FieldSchema schema,
      RangeBuffers buffers,
      MemoryCharge memory) {
    List<PageCursor> cursors = new ArrayList<>();
    for (int leafIndex : leafIndexes) {
      ByteRange chunkRange = getChunkRange(rowGroupIndex, leafIndex);
      // The page indexes may have been loaded since getByteRanges chose the whole chunk.
      List<PageCursor.Segment> segments =
          buffers.containsRange(chunkRange)
              ? List.of(new PageCursor.Segment(chunkRange, 0))
              : planSegments(rowGroupIndex, leafIndex, rows);
      cursors.add(
          new PageCursor(
              file.getChunk(rowGroupIndex, leafIndex).metaData(),
              file.getLeafSchema(leafIndex),
              segments,
              buffers,
              memory));
    }
    ColumnReader reader =
        isFlat
            ? addBoundsCheck(openFlatReader(cursors.getFirst(), decoders.getFirst()), rowGroupIndex)
            : new NestedReader(this, field, schema, cursors, decoders);
    return (rowIndexes, rowCount) -> {
      try {
        return reader.readRows(rowIndexes, rowCount);
      } catch (SqlException | ArithmeticException e) {
        // Errors of the store and of the query's limits also pass through the reader.
        if (e instanceof SqlException error && !error.getState().isDataError()) {
          throw error;
        }
        throw createTypeFailure(e.getMessage(), e);
      } catch (RuntimeException e) {
        throw file.createReadFailure(e);
      }
    };
  }

  SqlException createTypeFailure(@Nullable String reason, @Nullable Exception cause) {
    return new SqlException(
        SqlState.FDW_INVALID_DATA_TYPE,
        "column \"%s\" in file %s holds a value that is not of type %s: %s"
            .formatted(field.name(), file.describeLocation(), type, reason),
        cause);
  }

  ParquetFile getFile() {
    return file;
  }

  String getName() {
    return field.name();
  }

  /** Returns {@code reader} itself unless the chunk may be newer than its statistics. */
  private ColumnReader addBoundsCheck(ColumnReader reader, int rowGroupIndex) {
    if (!file.mayHaveOutdatedFooter()
        || verifiedRowGroups.contains(rowGroupIndex)
        || !(getFirstChunk(rowGroupIndex).metaData().statistics()
            instanceof Statistics statistics)) {
      return reader;
    }
    return new BoundsCheckingReader(
        reader,
        this,
        getRowGroupRange(rowGroupIndex).minimum(),
        createStatisticsDecoder(rowGroupIndex).decodeMaximum(statistics),
        file.getRowCount(rowGroupIndex),
        () -> verifiedRowGroups.add(rowGroupIndex));
  }

  private static ColumnReader openFlatReader(PageCursor cursor, ValueDecoder decoder) {
    return decoder.conversion() == null
        ? new FlatReader(cursor, decoder)
        : new IntegerReader(cursor, decoder.type(), decoder.conversion());
  }

  private ByteRange getChunkRange(int rowGroupIndex, int leafIndex) {
    ColumnMetaData chunk = file.getChunk(rowGroupIndex, leafIndex).metaData();
    Long dictionaryOffset = chunk.dictionaryPageOffset();
    long start =
        dictionaryOffset != null && dictionaryOffset > 0
            ? Math.min(dictionaryOffset, chunk.dataPageOffset())
            : chunk.dataPageOffset();
    return new ByteRange(start, start + chunk.totalCompressedSize());
  }

  private List<PageCursor.Segment> planSegments(int rowGroupIndex, int leafIndex, BitSet rows) {
    ByteRange chunkRange = getChunkRange(rowGroupIndex, leafIndex);
    long start = chunkRange.start();
    int rowCount = file.getRowCount(rowGroupIndex);
    List<PageLocation> pages =
        rows.nextClearBit(0) >= rowCount ? List.of() : getPageIndex(rowGroupIndex).locations();
    if (pages.isEmpty()) {
      return List.of(new PageCursor.Segment(chunkRange, 0));
    }
    List<PageCursor.Segment> segments = new ArrayList<>();
    if (start < pages.getFirst().offset()) {
      segments.add(new PageCursor.Segment(new ByteRange(start, pages.getFirst().offset()), 0));
    }
    for (int index = 0; index < pages.size(); index++) {
      PageLocation page = pages.get(index);
      int nextRow = rows.nextSetBit((int) page.firstRowIndex());
      if (nextRow >= 0 && nextRow < getEndRow(pages, index, rowCount)) {
        segments.add(
            new PageCursor.Segment(
                new ByteRange(page.offset(), page.offset() + page.compressedPageSize()),
                (int) page.firstRowIndex()));
      }
    }
    return segments;
  }

  private PageIndex getPageIndex(int rowGroupIndex) {
    PageIndex pageIndex = pageIndexes.get(rowGroupIndex);
    if (pageIndex != null) {
      return pageIndex;
    }
    ThriftCompactReader offsets =
        isFlat
            ? file.openIndex(ParquetFile.getOffsetIndexRange(getFirstChunk(rowGroupIndex)))
            : null;
    if (offsets == null) {
      return PageIndex.ABSENT;
    }
    try {
      List<PageLocation> locations = OffsetIndexReader.read(offsets).pageLocations();
      ThriftCompactReader bounds =
          file.openIndex(ParquetFile.getColumnIndexRange(getFirstChunk(rowGroupIndex)));
      List<PageRange> ranges = new ArrayList<>();
      if (bounds != null) {
        ColumnIndex columnIndex = ColumnIndexReader.read(bounds);
        StatisticsDecoder decoder = createStatisticsDecoder(rowGroupIndex);
        for (int index = 0; index < locations.size(); index++) {
          int firstRow = (int) locations.get(index).firstRowIndex();
          int endRow = getEndRow(locations, index, file.getRowCount(rowGroupIndex));
          ranges.add(
              new PageRange(
                  firstRow,
                  endRow,
                  decoder.decodePageEntry(columnIndex, index, endRow - firstRow)));
        }
      }
      pageIndex = new PageIndex(locations, ranges);
    } catch (IOException | RuntimeException e) {
      throw file.createReadFailure(e);
    }
    pageIndexes.set(rowGroupIndex, pageIndex);
    return pageIndex;
  }

  private static int getEndRow(List<PageLocation> pages, int index, int rowCount) {
    return index + 1 < pages.size() ? (int) pages.get(index + 1).firstRowIndex() : rowCount;
  }

  private ColumnChunk getFirstChunk(int rowGroupIndex) {
    return file.getChunk(rowGroupIndex, leafIndexes.getFirst());
  }

  private StatisticsDecoder createStatisticsDecoder(int rowGroupIndex) {
    int leafIndex = leafIndexes.getFirst();
    List<ColumnOrder> orders = file.getMetadata().columnOrders();
    ColumnOrder order = orders == null || orders.isEmpty() ? null : orders.get(leafIndex);
    if (file.hasUnreliableBounds(
        getFirstChunk(rowGroupIndex), file.getLeafSchema(leafIndex), type)) {
      order = ColumnOrder.UNKNOWN;
    }
    return new StatisticsDecoder(file.getLeafSchema(leafIndex), decoders.getFirst(), order);
  }

  private void collectLeaves(SchemaNode node) {
    if (node instanceof PrimitiveNode leaf) {
      leafIndexes.add(leaf.columnIndex());
      ColumnSchema schema = file.getLeafSchema(leaf.columnIndex());
      if (!ValueDecoders.hasValidAnnotation(schema)) {
        defects.add(
            "the logical type %s cannot annotate the physical type %s"
                .formatted(
                    schema
                        .logicalType()
                        .getClass()
                        .getSimpleName()
                        .replace("Type", "")
                        .toUpperCase(Locale.ROOT),
                    schema.type()));
      }
      decoders.add(ValueDecoders.createDecoder(schema, file.getMetadata().keyValueMetadata()));
    } else if (node instanceof GroupNode group) {
      if (group.isVariant()) {
        defects.add("the logical type VARIANT is not supported");
      }
      group.children().forEach(this::collectLeaves);
    }
  }
}
