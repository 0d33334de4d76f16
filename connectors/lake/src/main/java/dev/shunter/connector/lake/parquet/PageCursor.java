package dev.shunter.connector.lake.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.schema.ColumnSchema;
import dev.shunter.connector.lake.store.ByteRange;
import dev.shunter.connector.lake.store.RangeBuffers;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Walks the pages of one column chunk on the calling thread, and decodes only those that are used.
 * Hardwood's own readers parse the footer again and start threads for each column on every open.
 */
final class PageCursor {
  private static final int MAXIMUM_HEADER_LENGTH = 32 << 20;
  private static final DecompressorFactory DECOMPRESSORS = new HeapDecompressors();

  /** The default size of a dictionary and of a data page in common writers. */
  private static final int TYPICAL_PAGE_LENGTH = 1 << 20;

  private static final int LARGE_PAGE_LENGTH = 100 << 20;

  /** A smaller part of a page would save little, and need many decodings. */
  private static final int MINIMUM_PART_BYTE_COUNT = 256 << 10;

  /** An oversized reader holds this many values of a page that has over twice as many. */
  private static final int SLICE_VALUE_COUNT = 16_384;

  /** A dictionary is kept if the values that refer to it have over this multiple of its size. */
  private static final int MAXIMUM_EXPANSION_FACTOR = 3;

  /** The header and the padding of a decoded binary value. */
  private static final int ARRAY_OVERHEAD_BYTE_COUNT = 20;

  /** Consecutive pages, of which the first data page starts at value {@code firstValueIndex}. */
  record Segment(ByteRange range, int firstValueIndex) {}

  private final ColumnMetaData chunk;
  private final ColumnSchema schema;
  private final Iterator<Segment> segments;
  private final RangeBuffers buffers;
  private final MemoryCharge memory;
  private long windowByteCount;
  private long storedDictionaryByteCount;
  private long dictionaryByteCount;

  /** The stored bytes that are kept for the next decoding of a page or of the dictionary. */
  private long cachedByteCount;

  /** {@code dictionaryByteCount} if the dictionary exceeds this column's share, and is kept. */
  private long retainedByteCount;

  private int dictionaryLoadCount;
  private long pageByteCount;
  private long derivedByteCount;
  private ByteBuffer remainingBytes = ByteBuffer.allocate(0);

  /** The bytes from the current page's header, or none if they must be read again. */
  private ByteBuffer pageWindow = ByteBuffer.allocate(0);

  private @Nullable PageHeader dictionaryHeader;
  private ByteRange dictionaryRange = new ByteRange(0, 0);

  /** Null if they must be read again. */
  private @Nullable ByteBuffer dictionaryBytes;

  private @Nullable Dictionary dictionary;
  private @Nullable Page page;

  /** The position in the file of {@code remainingBytes}. */
  private long offset;

  private int pageStart;
  private int pageEnd;
  private boolean isDictionaryEncoded;

  /** The index of the first value in {@code page}; at least {@code pageStart}. */
  private int heldStart;

  /** The index that follows the values that {@code page} holds; at most {@code pageEnd}. */
  private int heldEnd;

  /** The position in the file of the current page. */
  private long pageOffset;

  private ByteRange segmentRange = new ByteRange(0, 0);

  PageCursor(
      ColumnMetaData chunk,
      ColumnSchema schema,
      List<Segment> segments,
      RangeBuffers buffers,
      MemoryCharge memory) {
    this.memory = memory;
    this.chunk = chunk;
    this.schema = schema;
    this.segments = segments.iterator();
    this.buffers = buffers;
  }

  /**
   * Estimates the memory of a cursor of {@code chunk}, which holds a dictionary and a data page.
   */
  static long estimateByteCount(ColumnMetaData chunk, boolean hasLargePages) {
    return 3
        * Math.min(
            chunk.totalUncompressedSize(),
            hasLargePages ? LARGE_PAGE_LENGTH : 2 * TYPICAL_PAGE_LENGTH);
  }

  /**
   * Charges an object that a reader derives from the dictionary, and holds as long as this cursor.
   * Returns false instead if such objects already take their share of the memory.
   */
  boolean tryChargeDerivedBytes(long byteCount) {
    if (derivedByteCount > memory.computePageByteLimit(chunk.totalUncompressedSize()) / 8) {
      return false;
    }
    derivedByteCount = updateCharge(derivedByteCount, derivedByteCount + byteCount);
    return true;
  }

  /** Returns the page that holds a value of the chunk; indexes must not decrease. */
  Page seekValue(int valueIndex) {
    if (valueIndex >= heldEnd && valueIndex < pageEnd) {
      // The page was trimmed, so it is decoded again.
      offset = pageOffset;
      pageEnd = pageStart;
      remainingBytes = pageWindow;
    }
    try {
      while (valueIndex >= pageEnd) {
        readNextPage(valueIndex);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    return requireNonNull(page);
  }

  /** Returns the index in the chunk of the first value of the last returned page. */
  int getPageStart() {
    return heldStart;
  }

  /** Returns the index from which a value needs another {@link #seekValue}. */
  int getPageEnd() {
    return heldEnd;
  }

  long getValueCount() {
    return chunk.numValues();
  }

  /** Tests whether equal byte arrays of the current page are the same instance. */
  boolean isDictionaryEncoded() {
    return isDictionaryEncoded;
  }

  private void readNextPage(int targetIndex) throws IOException {
    if (offset == segmentRange.end()) {
      if (!segments.hasNext()) {
        throw new EOFException("column " + schema.name() + " ends before value " + targetIndex);
      }
      Segment segment = segments.next();
      offset = segment.range().start();
      segmentRange = segment.range();
      pageEnd = segment.firstValueIndex();
    }
    if (!remainingBytes.hasRemaining()) {
      extendWindow(0);
    }
    ThriftCompactReader headerReader = new ThriftCompactReader(remainingBytes);
    PageHeader header;
    try {
      header = PageHeaderReader.read(headerReader);
    } catch (IOException | RuntimeException e) {
      if (offset + remainingBytes.limit() == segmentRange.end()
          || remainingBytes.limit() > MAXIMUM_HEADER_LENGTH) {
        throw e;
      }
      // The window ends inside the header.
      extendWindow(2 * remainingBytes.limit());
      return;
    }
    int length = headerReader.getBytesRead() + header.compressedPageSize();

    if (length > remainingBytes.limit()) {
      extendWindow(length);
    }
    ByteBuffer pageBytes = remainingBytes.slice(0, length);
    pageWindow = remainingBytes.slice(0, remainingBytes.limit());
    remainingBytes = remainingBytes.slice(length, remainingBytes.remaining() - length);
    pageOffset = offset;
    offset += length;
    switch (header.type()) {
      case DICTIONARY_PAGE -> {
        dictionaryHeader = header;
        dictionaryBytes = pageBytes.slice(headerReader.getBytesRead(), header.compressedPageSize());
        dictionaryRange = new ByteRange(offset - header.compressedPageSize(), offset);
        if (!buffers.isInMemory()) {
          // A slice would retain the whole window.
          storedDictionaryByteCount =
              updateCharge(storedDictionaryByteCount, dictionaryBytes.remaining());
          dictionaryBytes =
              ByteBuffer.allocate(dictionaryBytes.remaining()).put(dictionaryBytes).flip();
        }
      }
      case DATA_PAGE -> {
        DataPageHeader data = header.dataPageHeader();
        checkLevelEncoding(schema.maxDefinitionLevel(), data.definitionLevelEncoding());
        checkLevelEncoding(schema.maxRepetitionLevel(), data.repetitionLevelEncoding());
        enterDataPage(header, pageBytes, data.numValues(), data.encoding(), targetIndex);
      }
      case DATA_PAGE_V2 ->
          enterDataPage(
              header,
              pageBytes,
              header.dataPageHeaderV2().numValues(),
              header.dataPageHeaderV2().encoding(),
              targetIndex);
      case INDEX_PAGE -> {}
    }
  }

  private void extendWindow(int minimumLength) {
    ByteRange range = new ByteRange(offset, segmentRange.end());
    pageWindow = ByteBuffer.allocate(0);
    windowByteCount = updateCharge(windowByteCount, buffers.getWindowLength(range, minimumLength));
    remainingBytes =
        buffers.isInMemory()
            ? buffers.getBytes(segmentRange).position((int) (offset - segmentRange.start())).slice()
            : buffers.readPrefix(range, minimumLength);
  }

  /** Replaces a charge of {@code oldByteCount} by one of {@code newByteCount}, and returns that. */
  private long updateCharge(long oldByteCount, long newByteCount) {
    memory.addBytes(newByteCount - oldByteCount);
    return newByteCount;
  }

  /**
   * Returns the heap size of {@code valueCount} decoded values that own {@code contentLength} bytes
   * if binary.
   */
  private long estimateDecodedByteCount(long valueCount, long contentLength) {
    return switch (schema.type()) {
      case BOOLEAN -> valueCount;
      case INT32, FLOAT -> valueCount * Integer.BYTES;
      case INT64, DOUBLE -> valueCount * Long.BYTES;
      case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          valueCount * Integer.BYTES
              + (contentLength == 0 ? 0 : contentLength + valueCount * ARRAY_OVERHEAD_BYTE_COUNT);
    };
  }

  /** Hardwood decodes all levels as RLE, whatever the page declares. */
  private static void checkLevelEncoding(int maximumLevel, Encoding encoding) {
    if (maximumLevel > 0 && encoding != Encoding.RLE) {
      throw new UnsupportedOperationException(
          "levels in the encoding " + encoding + " are not supported");
    }
  }

  private Dictionary readDictionary(PageHeader header, ByteBuffer bytes) throws IOException {
    if (header.crc() instanceof Integer expectedChecksum) {
      CRC32 checksum = new CRC32();
      checksum.update(bytes.duplicate());
      if ((int) checksum.getValue() != expectedChecksum) {
        throw new IOException("the dictionary of column " + schema.name() + " fails its checksum");
      }
    }
    dictionaryByteCount =
        updateCharge(
            dictionaryByteCount,
            estimateDecodedByteCount(
                header.dictionaryPageHeader().numValues(), header.uncompressedPageSize()));
    memory.requireTemporaryBytes(header.uncompressedPageSize());
    return Dictionary.parse(
        DECOMPRESSORS
            .getDecompressor(chunk.codec())
            .decompress(bytes, header.uncompressedPageSize()),
        header.dictionaryPageHeader().numValues(),
        schema.type(),
        schema.typeLength());
  }

  private void enterDataPage(
      PageHeader header, ByteBuffer pageBytes, int valueCount, Encoding encoding, int targetIndex)
      throws IOException {
    pageStart = pageEnd;
    pageEnd += valueCount;
    heldStart = pageStart;
    heldEnd = pageEnd;
    if (targetIndex >= pageEnd) {
      return;
    }
    // The previous page can be large, so it must be collectable meanwhile.
    page = null;
    isDictionaryEncoded =
        encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
    if (isDictionaryEncoded && dictionary == null && dictionaryHeader != null) {
      loadDictionary(dictionaryHeader);
    } else if (!isDictionaryEncoded && dictionary != null) {
      releaseDictionary();
    }
    long levelByteCount =
        (long) valueCount
            * Integer.BYTES
            * (Math.min(1, schema.maxDefinitionLevel()) + Math.min(1, schema.maxRepetitionLevel()));
    long byteLimit =
        Math.max(
            MINIMUM_PART_BYTE_COUNT, memory.computePageByteLimit(chunk.totalUncompressedSize()));
    int contentByteCount = isDictionaryEncoded ? 0 : header.uncompressedPageSize();
    boolean isDecodedInParts =
        contentByteCount > byteLimit && PlainBinaryValues.canDecode(header, schema, encoding);
    pageByteCount =
        updateCharge(
            pageByteCount,
            levelByteCount
                + estimateDecodedByteCount(
                    valueCount, isDecodedInParts ? byteLimit : contentByteCount));
    if (!isDecodedInParts || chunk.codec() != CompressionCodec.UNCOMPRESSED) {
      memory.requireTemporaryBytes(header.uncompressedPageSize());
    }
    if (isDecodedInParts) {
      var values = new PlainBinaryValues(DECOMPRESSORS, header, schema, valueCount);
      page = new PageDecoder(chunk, schema, values).decodePage(pageBytes, null);
      values.restoreValues(
          (Page.ByteArrayPage) page, targetIndex - pageStart, byteLimit, ARRAY_OVERHEAD_BYTE_COUNT);
    } else {
      page = new PageDecoder(chunk, schema, DECOMPRESSORS).decodePage(pageBytes, dictionary);
    }
    if (encoding == Encoding.DELTA_BYTE_ARRAY && page instanceof Page.ByteArrayPage binaryPage) {
      // The page stores a common prefix once, but each decoded value repeats it.
      long contentLength =
          Arrays.stream(binaryPage.values())
              .filter(Objects::nonNull)
              .mapToLong(value -> value.length)
              .sum();
      pageByteCount =
          updateCharge(
              pageByteCount, levelByteCount + estimateDecodedByteCount(valueCount, contentLength));
    }
    boolean isTrimmed = !isDictionaryEncoded && pageByteCount > byteLimit;
    boolean isDictionaryReleased = false;
    if (dictionary != null && retainedByteCount == 0 && dictionaryByteCount > byteLimit) {
      if (memory.canRetainDictionary() || needsManyDictionaryLoads(targetIndex, byteLimit)) {
        memory.retainDictionary(dictionaryByteCount);
        retainedByteCount = dictionaryByteCount;
      } else {
        releaseDictionary();
        isDictionaryReleased = true;
        isDictionaryEncoded = false;
        isTrimmed = true;
      }
    }
    if (isTrimmed && page instanceof Page.ByteArrayPage binaryPage) {
      long heldByteCount = trimPage(binaryPage.values(), valueCount, targetIndex, byteLimit);
      pageByteCount =
          updateCharge(
              pageByteCount,
              levelByteCount + estimateDecodedByteCount(valueCount, 0) + heldByteCount);
    }
    if (memory.isOversized() && valueCount > 2 * SLICE_VALUE_COUNT) {
      holdSlice(targetIndex, levelByteCount / valueCount + estimateDecodedByteCount(1, 0));
    }
    if (!buffers.isInMemory()) {
      releaseStoredBytes(isDictionaryReleased, byteLimit);
    }
  }

  /** Drops the page's array elements, {@code valueByteCount} bytes each, outside one slice. */
  private void holdSlice(int targetIndex, long valueByteCount) {
    heldStart = targetIndex;
    heldEnd = heldStart + Math.min(heldEnd - heldStart, SLICE_VALUE_COUNT);
    page = PageSlices.slicePage(requireNonNull(page), heldStart - pageStart, heldEnd - pageStart);
    int droppedCount = (pageEnd - pageStart) - (heldEnd - heldStart);
    pageByteCount = updateCharge(pageByteCount, pageByteCount - droppedCount * valueByteCount);
  }

  /** Keeps the stored bytes that will be decoded again, if the reader's cache has room for them. */
  private void releaseStoredBytes(boolean isDictionaryReleased, long byteLimit) {
    memory.releaseCachedBytes(cachedByteCount);
    cachedByteCount = 0;
    if (!isDictionaryReleased || !tryCacheBytes(storedDictionaryByteCount)) {
      dictionaryBytes = null;
      storedDictionaryByteCount = updateCharge(storedDictionaryByteCount, 0);
    }
    if (heldEnd < pageEnd ? !tryCacheBytes(windowByteCount) : windowByteCount > byteLimit) {
      remainingBytes = ByteBuffer.allocate(0);
      pageWindow = remainingBytes;
      windowByteCount = updateCharge(windowByteCount, 0);
    }
  }

  private boolean tryCacheBytes(long byteCount) {
    boolean isCached = memory.tryCacheBytes(byteCount);
    cachedByteCount += isCached ? byteCount : 0;
    return isCached;
  }

  /**
   * A released dictionary is loaded again for each page, and for each {@code byteLimit} bytes of
   * values. That is cheap only while few values recur.
   */
  private boolean needsManyDictionaryLoads(int targetIndex, long byteLimit) {
    long byteCount = (dictionaryLoadCount - 1) * byteLimit;
    if (page instanceof Page.ByteArrayPage binaryPage) {
      byteCount +=
          Arrays.stream(binaryPage.values(), targetIndex - pageStart, pageEnd - pageStart)
              .filter(Objects::nonNull)
              .mapToLong(value -> value.length + ARRAY_OVERHEAD_BYTE_COUNT)
              .sum();
    }
    return byteCount > MAXIMUM_EXPANSION_FACTOR * dictionaryByteCount;
  }

  private void loadDictionary(PageHeader header) throws IOException {
    dictionaryLoadCount++;
    if (dictionaryBytes == null) {
      storedDictionaryByteCount = updateCharge(storedDictionaryByteCount, dictionaryRange.length());
      dictionaryBytes = buffers.readPrefix(dictionaryRange, dictionaryRange.length());
    }
    dictionary = readDictionary(header, dictionaryBytes.duplicate());
  }

  /** A later page that needs the dictionary loads it again. */
  private void releaseDictionary() {
    dictionary = null;
    dictionaryByteCount = updateCharge(dictionaryByteCount, 0);
    memory.releaseDictionary(retainedByteCount);
    retainedByteCount = 0;
  }

  /** Keeps {@code byteLimit} bytes of values from {@code targetIndex}, and returns their size. */
  private long trimPage(byte[][] values, int valueCount, int targetIndex, long byteLimit) {
    int start = targetIndex - pageStart;
    int end = start;
    long heldByteCount = 0;
    for (; end < valueCount && heldByteCount < byteLimit; end++) {
      heldByteCount += values[end] == null ? 0 : values[end].length + ARRAY_OVERHEAD_BYTE_COUNT;
    }
    Arrays.fill(values, 0, start, null);
    Arrays.fill(values, end, valueCount, null);
    heldEnd = pageStart + end;
    return heldByteCount;
  }
}
