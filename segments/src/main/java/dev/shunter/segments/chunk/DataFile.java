package dev.shunter.segments.chunk;

import com.google.common.hash.HashCode;
import dev.shunter.segments.chunk.ColumnEncoder.EncodedColumn;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.file.FileHeader;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.file.StoredFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * An immutable, self-describing file of chunks that have the same columns. A replica knows its
 * footer before it has its bytes, and may lose and regain those, so any read may throw {@link
 * DamagedFileException}. Thread-safe.
 */
public final class DataFile {
  /** The objects of a file, and those of each column of each chunk once it has been read. */
  private static final int FILE_HEAP_BYTE_COUNT = 256;

  private static final int COLUMN_HEAP_BYTE_COUNT = 192;

  /**
   * Equal files of one segment must stay distinct on replicas, since a list has each chunk once.
   */
  private final long instanceId;

  private final FileFooter footer;
  private final Chunk[] chunks;
  private final int rowCount;
  private final long creationNanos = System.nanoTime();

  private final FileIndexes indexes;
  private final AtomicInteger holderCount = new AtomicInteger();
  private volatile StoredFile bytes;
  private volatile boolean isRecoverable;
  private volatile boolean isBulk;

  /** Not synchronized, since a lost update only affects the file's rank for eviction. */
  private boolean isSearched;

  /** Opens bytes that this or another planner wrote. The file's indexes go to {@code storage}. */
  public DataFile(StoredFile bytes, FileStorage storage) {
    this(ThreadLocalRandom.current().nextLong(), bytes, new FileFooter(bytes), storage);
  }

  /** Creates another planner's file, whose bytes are absent until {@link #replaceBytes}. */
  public DataFile(FileHeader header, FileStorage storage) {
    this(
        header.instanceId(),
        StoredFile.createAbsent(header.id(), header.byteCount()),
        new FileFooter(StoredFile.wrapBytes(header.footer().array())),
        storage);
    isRecoverable = true;
    isBulk = true;
  }

  private DataFile(long instanceId, StoredFile bytes, FileFooter footer, FileStorage storage) {
    this.instanceId = instanceId;
    this.bytes = bytes;
    this.footer = footer;
    chunks = new Chunk[footer.getChunkCount()];
    int count = 0;
    for (int ordinal = 0; ordinal < chunks.length; ordinal++) {
      count += footer.getRowCount(ordinal);
    }
    rowCount = count;
    indexes = new FileIndexes(this, storage);
    for (int ordinal = 0; ordinal < chunks.length; ordinal++) {
      chunks[ordinal] = new Chunk(this, ordinal, footer.getRowCount(ordinal));
    }
  }

  /** Returns the SHA-256 of the file. */
  public HashCode getId() {
    return bytes.getId();
  }

  public StoredFile getBytes() {
    return bytes;
  }

  public long getInstanceId() {
    return instanceId;
  }

  /** Returns the name of the table, for a file of rows. */
  public String getDescription() {
    return footer.getDescription();
  }

  /** Tests whether a load or a compaction has written the file, rather than a feed's changes. */
  public boolean isBulk() {
    return isBulk;
  }

  /** Describes the file for another planner, which should also index {@code addedColumns}. */
  public FileHeader createHeader(BitSet addedColumns) {
    BitSet indexedColumns = (BitSet) addedColumns.clone();
    indexes.collectColumns(indexedColumns);
    return new FileHeader(
        getId(),
        instanceId,
        bytes.getByteCount(),
        ByteBuffer.wrap(footer.getEncodedBytes()),
        indexedColumns);
  }

  /** Deletes the present bytes, and uses {@code newBytes}, which must have the same id. */
  public synchronized void replaceBytes(StoredFile newBytes) {
    StoredFile oldBytes = bytes;
    bytes = newBytes;
    Arrays.stream(chunks).forEach(Chunk::releaseColumns);
    oldBytes.deleteFile();
    if (indexes.isDeleted()) {
      newBytes.deleteFile();
    }
  }

  /** Frees the space of the bytes and the indexes. Reads fail until {@link #replaceBytes}. */
  public void evictBytes() {
    replaceBytes(StoredFile.createAbsent(getId(), bytes.getByteCount()));
    indexes.removeIndexes();
  }

  /** Builds the missing indexes of {@code columns} in the background, as far as they have room. */
  public CompletableFuture<?> requestIndexes(BitSet columns) {
    return CompletableFuture.allOf(
        columns.stream().mapToObj(indexes::requestIndex).toArray(CompletableFuture[]::new));
  }

  /** Sets whether another planner may be able to replace absent or damaged bytes. */
  public void setRecoverable(boolean newIsRecoverable) {
    isRecoverable = newIsRecoverable;
  }

  /** Tests whether the rows can only be loaded from their backend again. */
  public boolean isLost() {
    return !isRecoverable && !bytes.isReadable();
  }

  /** Tests whether a search has needed the file since the last call. */
  public boolean takeSearchMark() {
    boolean wasSearched = isSearched;
    isSearched = false;
    return wasSearched;
  }

  public int getChunkCount() {
    return chunks.length;
  }

  public Chunk getChunk(int ordinal) {
    return chunks[ordinal];
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the {@link System#nanoTime} at which the file was opened. */
  public long getCreationNanos() {
    return creationNanos;
  }

  /** Returns what the file and its indexes take on the heap. */
  public long getHeapByteCount() {
    return FILE_HEAP_BYTE_COUNT
        + (long) COLUMN_HEAP_BYTE_COUNT * footer.getEntryCount()
        + (bytes.isOnHeap() ? bytes.getByteCount() : 0)
        + indexes.sumFiles(DataFile::getHeapByteCount);
  }

  /** Returns what the file and its indexes take on disk. */
  public long getDiskByteCount() {
    return (bytes.isMapped() ? bytes.getByteCount() : 0)
        + indexes.sumFiles(DataFile::getDiskByteCount);
  }

  public int getHolderCount() {
    return holderCount.get();
  }

  /** Keeps the file on disk until a matching call of {@link #removeHolder}. */
  public void addHolder() {
    holderCount.incrementAndGet();
  }

  public void removeHolder() {
    if (holderCount.decrementAndGet() == 0) {
      deleteFiles();
    }
  }

  /** Deletes the file and its indexes from disk. Whoever references it can still read it. */
  synchronized void deleteFiles() {
    bytes.deleteFile();
    indexes.deleteFiles();
  }

  void markBulk() {
    isBulk = true;
  }

  void markSearched() {
    // A write by each search would make the cores contend for the cache line.
    if (!isSearched) {
      isSearched = true;
    }
  }

  FileFooter getFooter() {
    return footer;
  }

  FileIndexes getIndexes() {
    return indexes;
  }

  /** Verifies the checksum of a chunk's column, and returns its view. */
  PackedColumn openColumn(int ordinal, int columnIndex) {
    int entry = footer.getEntry(ordinal, columnIndex);
    int offset = footer.getOffset(entry);
    StoredFile current = bytes;
    current.verifyChecksum(offset, footer.getLength(entry), footer.getChecksum(entry));
    return current.readBytes(() -> new PackedColumn(current, offset, footer.getLength(entry)));
  }

  /** Copies some columns of a chunk with their checksums, so that damage stays detectable. */
  List<EncodedColumn> copyColumns(int ordinal, IntStream columnIndexes) {
    List<EncodedColumn> columns = new ArrayList<>();
    columnIndexes.forEach(
        columnIndex -> {
          int entry = footer.getEntry(ordinal, columnIndex);
          columns.add(
              new EncodedColumn(
                  bytes.copyBytes(footer.getOffset(entry), footer.getLength(entry)),
                  footer.getChecksum(entry),
                  footer.getMinimum(entry),
                  footer.getMaximum(entry)));
        });
    return columns;
  }
}
