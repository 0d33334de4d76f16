package dev.shunter.segments.chunk;

import com.google.common.hash.HashCode;
import dev.shunter.segments.chunk.ColumnEncoder.EncodedColumn;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.file.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * An immutable, self-describing file of chunks that have the same columns. Any read may throw
 * {@link DamagedFileException}. Thread-safe.
 */
public final class DataFile {
  /** The objects of a file, and those of each column of each chunk once it has been read. */
  private static final int FILE_HEAP_BYTE_COUNT = 256;

  private static final int COLUMN_HEAP_BYTE_COUNT = 192;

  private final StoredFile bytes;
  private final FileFooter footer;
  private final Chunk[] chunks;
  private final int rowCount;
  private final long creationNanos = System.nanoTime();

  private final FileIndexes indexes;
  private final AtomicInteger holderCount = new AtomicInteger();

  /** Opens bytes that this or another planner wrote. The file's indexes go to {@code storage}. */
  public DataFile(StoredFile bytes, FileStorage storage) {
    this.bytes = bytes;
    footer = new FileFooter(bytes);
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
        + (bytes.isMapped() ? 0 : bytes.getByteCount())
        + indexes.sumFiles(DataFile::getHeapByteCount);
  }

  /** Returns what the file and its indexes take on disk. */
  public long getDiskByteCount() {
    return (bytes.isMapped() ? bytes.getByteCount() : 0)
        + indexes.sumFiles(DataFile::getDiskByteCount);
  }

  /** Counts a segment that lists the file. */
  void addHolder() {
    holderCount.incrementAndGet();
  }

  void removeHolder() {
    if (holderCount.decrementAndGet() == 0) {
      deleteFiles();
    }
  }

  /** Deletes the file and its indexes from disk. Whoever references it can still read it. */
  void deleteFiles() {
    bytes.deleteFile();
    indexes.deleteFiles();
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
    bytes.verifyChecksum(offset, footer.getLength(entry), footer.getChecksum(entry));
    return bytes.readBytes(() -> new PackedColumn(bytes, offset));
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
