package dev.shunter.connector.lake.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.hardwood.internal.thrift.FileMetaDataReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ConvertedType;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import dev.shunter.connector.lake.store.ByteRange;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.RangeBuffers;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metadata of one version of a Parquet file. Holds no rows. Thread-safe. */
public final class ParquetFile {
  /** The SQLSTATE for a file that starts as Parquet and has no footer. */
  public static final SqlState INCOMPLETE_STATE = SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;

  /** The SQLSTATE for a file that neither starts nor ends as Parquet. */
  public static final SqlState OTHER_FORMAT_STATE = SqlState.WRONG_OBJECT_TYPE;

  private static final int TAIL_LENGTH = 64 << 10;
  private static final int TRAILER_LENGTH = 8;
  private static final String MAGIC = "PAR1";
  private static final String ENCRYPTED_MAGIC = "PARE";
  private static final Pattern OLD_DUCKDB = Pattern.compile("DuckDB( version v1\\.[0-4]\\..*)?");

  /** The ratio of parsed metadata's heap size to its size in the file. */
  private static final int METADATA_EXPANSION = 12;

  private final String backendName;
  private final ObjectStore store;
  private final StoredObject object;
  private final FileMetaData metadata;
  private final FileSchema schema;
  private final Map<String, FileColumn> columns = new LinkedHashMap<>();
  private final List<ByteRange> indexRanges = new ArrayList<>();
  private final FieldResolver resolver;
  private final int footerLength;
  private final long footerHash;
  private final boolean hasDurations;
  private volatile @Nullable Boolean mayHaveOutdatedFooter;
  private volatile @Nullable RangeBuffers indexBuffers;

  ParquetFile(String backendName, ObjectStore store, StoredObject object, ReadScope scope) {
    this.backendName = backendName;
    this.store = store;
    this.object = object;
    try {
      ByteBuffer footer = readFooter(scope);
      footerLength = footer.remaining();
      footerHash = Hashing.murmur3_128().hashBytes(footer.duplicate()).asLong();
      metadata = FileMetaDataReader.read(new ThriftCompactReader(footer));
      schema =
          FileSchema.fromSchemaElements(
              metadata.schema().stream().map(ParquetFile::repairInterval).toList());
      Map<Integer, TimeUnit> units =
          PandasDurations.findUnits(
              metadata.keyValueMetadata().get(PandasDurations.PROPERTY_NAME), schema);
      units.putAll(
          ArrowDurations.findUnits(
              metadata.keyValueMetadata().get(ArrowDurations.PROPERTY_NAME),
              schema.getColumnCount(),
              metadata.schema().size()));
      hasDurations = !units.isEmpty();
      for (SchemaNode field : schema.getRootNode().children()) {
        columns.put(
            field.name(), new FileColumn(this, field, columns.containsKey(field.name()), units));
      }
      resolver = new FieldResolver(this, schema.getRootNode(), metadata.schema());
      for (RowGroup rowGroup : metadata.rowGroups()) {
        for (ColumnChunk chunk : rowGroup.columns()) {
          Stream.of(getOffsetIndexRange(chunk), getColumnIndexRange(chunk))
              .filter(Objects::nonNull)
              .forEach(indexRanges::add);
        }
      }
    } catch (IOException | RuntimeException e) {
      throw createReadFailure(e);
    }
  }

  /** Returns the columns in file order; a column that can hold only NULL has the unknown type. */
  public Map<String, Type> getColumnTypes() {
    Map<String, Type> types = new LinkedHashMap<>();
    columns.forEach((name, column) -> types.put(name, column.getType()));
    return types;
  }

  public @Nullable FileColumn findColumn(String name) {
    return columns.get(name);
  }

  /** Finds the top-level field that stores a column of a Delta or Iceberg table. */
  public @Nullable FileColumn findColumn(FieldSchema column) {
    if (!(resolver.findChild(schema.getRootNode(), column) instanceof SchemaNode field)) {
      return null;
    }
    // Neither format has intervals, so its schema declares a duration as an integer.
    return hasDurations ? new FileColumn(this, field, false, Map.of()) : columns.get(field.name());
  }

  public boolean hasFieldIds() {
    return resolver.hasFieldIds();
  }

  FieldResolver getResolver() {
    return resolver;
  }

  /** Returns the approximate heap size of the parsed footer. */
  public long estimateFooterByteCount() {
    return (long) footerLength * METADATA_EXPANSION;
  }

  public long getFooterHash() {
    return footerHash;
  }

  /** Decides {@link #mayHaveOutdatedFooter}, which only the readers of rows need. */
  void inspectFileTimes(ReadScope scope) {
    if (mayHaveOutdatedFooter == null) {
      mayHaveOutdatedFooter = store.mayHaveOutdatedFooter(object, scope);
    }
  }

  boolean mayHaveOutdatedFooter() {
    return Objects.requireNonNullElse(mayHaveOutdatedFooter, false);
  }

  public boolean hasProperty(String key) {
    return metadata.keyValueMetadata().containsKey(key);
  }

  /** Tests for DuckDB, which by default writes a column chunk as one page. */
  boolean hasLargePages() {
    return metadata.createdBy() != null && metadata.createdBy().startsWith("DuckDB");
  }

  /** Tests for DuckDB before 1.5, which writes the rows with a NULL key to {@code name=NULL/}. */
  public boolean spellsNullPartition() {
    return metadata.createdBy() != null && OLD_DUCKDB.matcher(metadata.createdBy()).matches();
  }

  /**
   * Tests for a chunk whose writer may have left values outside its bounds. Those of Polars omit
   * each page that has a NaN, and compare wide decimals as unsigned and unsigned integers as
   * signed. Those of a categorical of fastparquet, which gives no other column a dictionary, follow
   * the order of its categories.
   */
  boolean hasUnreliableBounds(ColumnChunk chunk, ColumnSchema leaf, Type type) {
    String writer = Objects.requireNonNullElse(metadata.createdBy(), "");
    if (writer.startsWith("Polars")) {
      return type.kind().getStorage() == TypeKind.Storage.DOUBLE
          || leaf.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY
          || (leaf.logicalType() instanceof LogicalType.IntType integer
              && !integer.isSigned()
              && integer.bitWidth() >= Integer.SIZE);
    }
    return writer.startsWith("fastparquet")
        && chunk.metaData().encodings().stream()
            .anyMatch(
                encoding ->
                    encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY);
  }

  public boolean hasRows() {
    return metadata.rowGroups().stream().anyMatch(rowGroup -> rowGroup.numRows() > 0);
  }

  public int getRowGroupCount() {
    return metadata.rowGroups().size();
  }

  public int getRowCount(int rowGroupIndex) {
    return Math.toIntExact(metadata.rowGroups().get(rowGroupIndex).numRows());
  }

  /** Fetches the page indexes unless they are present; returns false if the file has none. */
  public boolean loadPageIndexes(ReadScope scope) {
    if (indexBuffers == null && !indexRanges.isEmpty()) {
      WorkMeter.requireTemporaryBytes(ByteRange.sumLengths(indexRanges));
      indexBuffers = RangeBuffers.fetchRanges(store, object, requireInFile(indexRanges), scope);
    }
    return indexBuffers != null;
  }

  public RangeBuffers fetchRanges(List<ByteRange> ranges, ReadScope scope) {
    return RangeBuffers.openRanges(store, object, requireInFile(ranges), scope);
  }

  private List<ByteRange> requireInFile(List<ByteRange> ranges) {
    for (ByteRange range : ranges) {
      if (range.start() < 0 || range.end() <= range.start() || range.end() > object.size()) {
        throw createReadFailure(
            new IOException(
                "its metadata refers to bytes "
                    + range.start()
                    + " to "
                    + range.end()
                    + " of "
                    + object.size()));
      }
    }
    return ranges;
  }

  public StoredObject getObject() {
    return object;
  }

  FileMetaData getMetadata() {
    return metadata;
  }

  ColumnSchema getLeafSchema(int leafIndex) {
    return schema.getColumn(leafIndex);
  }

  ColumnChunk getChunk(int rowGroupIndex, int leafIndex) {
    return metadata.rowGroups().get(rowGroupIndex).columns().get(leafIndex);
  }

  /** Returns a reader of an index, or null if it does not exist or is not loaded. */
  @Nullable ThriftCompactReader openIndex(@Nullable ByteRange range) {
    RangeBuffers buffers = indexBuffers;
    return range == null || buffers == null
        ? null
        : new ThriftCompactReader(buffers.getBytes(range));
  }

  static @Nullable ByteRange getOffsetIndexRange(ColumnChunk chunk) {
    return createRange(chunk.offsetIndexOffset(), chunk.offsetIndexLength());
  }

  static @Nullable ByteRange getColumnIndexRange(ColumnChunk chunk) {
    return createRange(chunk.columnIndexOffset(), chunk.columnIndexLength());
  }

  int estimateByteCount() {
    long indexLength = indexRanges.stream().mapToLong(ByteRange::length).sum();
    return (int) Math.min(Integer.MAX_VALUE, (footerLength + indexLength) * METADATA_EXPANSION);
  }

  /** Turns a decoding failure into an error that names the file; passes a SQL error through. */
  SqlException createReadFailure(Exception cause) {
    return switch (cause) {
      case SqlException failure -> failure;
      case UnsupportedOperationException _ ->
          createFailure(SqlState.FEATURE_NOT_SUPPORTED, cause.getMessage(), cause);
      case IOException _,
          UncheckedIOException _,
          IllegalArgumentException _,
          IllegalStateException _
          when cause.getMessage() != null ->
          createFailure(SqlState.DATA_CORRUPTED, cause.getMessage(), cause);
      default ->
          createFailure(SqlState.DATA_CORRUPTED, "its metadata or a page is malformed", cause);
    };
  }

  SqlException createFailure(SqlState state, @Nullable String reason, @Nullable Exception cause) {
    return new SqlException(
        state, "cannot read Parquet file " + describeLocation() + ": " + reason, cause);
  }

  String describeLocation() {
    return "\"" + object.path() + "\" of backend \"" + backendName + "\"";
  }

  /** Removes the logical type UNKNOWN, which parquet-java gives an interval for lack of another. */
  private static SchemaElement repairInterval(SchemaElement element) {
    return element.convertedType() != ConvertedType.INTERVAL
        ? element
        : new SchemaElement(
            element.name(),
            element.type(),
            element.typeLength(),
            element.repetitionType(),
            element.numChildren(),
            element.convertedType(),
            element.scale(),
            element.precision(),
            element.fieldId(),
            null);
  }

  private static @Nullable ByteRange createRange(@Nullable Long offset, @Nullable Integer length) {
    return offset == null || length == null || length <= 0
        ? null
        : new ByteRange(offset, offset + length);
  }

  private SqlException explainMissingFooter(byte[] tail, ReadScope scope) {
    byte[] head =
        tail.length == object.size()
            ? tail
            : store.readRange(object, new ByteRange(0, MAGIC.length()), scope);
    String magic = new String(head, 0, Math.min(head.length, MAGIC.length()), UTF_8);
    if (MAGIC.startsWith(magic)) {
      return createFailure(
          INCOMPLETE_STATE, "it is incomplete, since it has no footer; finish or remove it", null);
    }
    return magic.equals(ENCRYPTED_MAGIC)
        ? createFailure(SqlState.FEATURE_NOT_SUPPORTED, "encryption is not supported", null)
        : createFailure(OTHER_FORMAT_STATE, "it is in another format; convert or remove it", null);
  }

  private ByteBuffer readFooter(ReadScope scope) throws IOException {
    long size = object.size();
    if (size == 0) {
      throw createFailure(INCOMPLETE_STATE, "it is empty; finish or remove it", null);
    }
    byte[] tail =
        store.readRange(object, new ByteRange(Math.max(0, size - TAIL_LENGTH), size), scope);
    if (tail.length < TRAILER_LENGTH
        || !new String(tail, tail.length - MAGIC.length(), MAGIC.length(), UTF_8).equals(MAGIC)) {
      throw explainMissingFooter(tail, scope);
    }
    int footerEnd = tail.length - TRAILER_LENGTH;
    int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(footerEnd);
    if (length <= 0 || length > size - TRAILER_LENGTH) {
      throw new IOException("its footer length is " + length + " and its size is " + size);
    }
    WorkMeter.requireTemporaryBytes((long) length * METADATA_EXPANSION);
    return length <= footerEnd
        ? ByteBuffer.wrap(tail).slice(footerEnd - length, length)
        : ByteBuffer.wrap(
            store.readRange(
                object,
                new ByteRange(size - TRAILER_LENGTH - length, size - TRAILER_LENGTH),
                scope));
  }
}
