package dev.shunter.segments.chunk;

import dev.shunter.segments.chunk.ColumnEncoder.EncodedColumn;
import dev.shunter.segments.file.FileDistributor.Offer;
import dev.shunter.segments.file.FileOutput;
import dev.shunter.segments.file.FileStorage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Writes chunks to as many files as they need. Not thread-safe. */
public final class DataFileWriter implements AutoCloseable {
  /** Building an index takes 24 bytes of heap per row of its file. */
  public static final int MAXIMUM_FILE_ROW_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, Chunk.MAXIMUM_ROW_COUNT, 1 << 22);

  private static final int MAXIMUM_FILE_CHUNK_COUNT = 4096;

  private final FileStorage storage;
  private final String description;
  private final BitSet columns;
  private final List<DataFile> files = new ArrayList<>();
  private FileOutput output;
  private FileFooter.Builder footer;
  private int rowCount;
  private int chunkCount;
  private long finishedHeapByteCount;
  private long chargedByteCount;
  private Runnable distributionWait = () -> {};

  /** {@code description} names the content for whoever inspects a file, such as the table. */
  public DataFileWriter(FileStorage storage, String description, BitSet columns) {
    this.storage = storage;
    this.description = description;
    this.columns = columns;
    output = storage.createOutput();
    footer = new FileFooter.Builder(description, columns);
  }

  /** Returns one file with all {@code chunks}, each of which but the last is full. */
  static DataFile createFile(
      FileStorage storage,
      String description,
      BitSet columns,
      int rowCount,
      List<List<EncodedColumn>> chunks) {
    try (FileOutput output = storage.createOutput()) {
      FileFooter.Builder footer = new FileFooter.Builder(description, columns);
      long footerByteCount = footer.getNextByteCount(columns.cardinality());
      output.reserveBytes(
          chunks.stream().mapToLong(chunk -> sumBytes(chunk) + footerByteCount).sum());
      for (int ordinal = 0; ordinal < chunks.size(); ordinal++) {
        int count = Math.min(Chunk.MAXIMUM_ROW_COUNT, rowCount - ordinal * Chunk.MAXIMUM_ROW_COUNT);
        writeChunk(output, footer, count, chunks.get(ordinal));
      }
      return finishFile(output, footer, storage);
    }
  }

  /** Appends this writer's columns of {@code chunk}, without decoding them. */
  public void appendChunk(Chunk chunk) {
    List<EncodedColumn> encodedColumns =
        chunk.getFile().copyColumns(chunk.getOrdinal(), columns.stream());
    long byteCount = sumBytes(encodedColumns);
    if (chunkCount == MAXIMUM_FILE_CHUNK_COUNT
        || rowCount + chunk.getRowCount() > MAXIMUM_FILE_ROW_COUNT
        || output.getByteCount() + byteCount > storage.getFileByteLimit(output.isOnDisk())
        || !reserveBytes(byteCount)) {
      endFile();
      reserveBytes(byteCount);
    }
    writeChunk(output, footer, chunk.getRowCount(), encodedColumns);
    rowCount += chunk.getRowCount();
    chunkCount++;
    setChargedByteCount(finishedHeapByteCount + (output.isOnDisk() ? 0 : output.getByteCount()));
  }

  /** Returns the new chunk of each appended one, in order. */
  public List<Chunk> finishChunks() {
    return finishChunks(new BitSet());
  }

  /** {@code indexedColumns} are those that replicas should index before they use the files. */
  List<Chunk> finishChunks(BitSet indexedColumns) {
    endFile();
    distributionWait =
        storage.getDistributor().offerFiles(description, () -> createOffers(indexedColumns));
    List<Chunk> chunks = new ArrayList<>();
    for (DataFile file : files) {
      for (int ordinal = 0; ordinal < file.getChunkCount(); ordinal++) {
        chunks.add(file.getChunk(ordinal));
      }
    }
    files.clear();
    return chunks;
  }

  /**
   * Deletes the files that {@link #finishChunks} has not returned. Waits, for some seconds at most,
   * until the replicas have the others, so that their first use causes no misses.
   */
  @Override
  public void close() {
    output.close();
    files.forEach(DataFile::deleteFiles);
    files.clear();
    setChargedByteCount(0);
    distributionWait.run();
  }

  /** A smaller file travels within its version's delta. */
  private List<Offer> createOffers(BitSet indexedColumns) {
    return files.stream()
        .filter(file -> file.getBytes().getByteCount() >= FileOutput.MINIMUM_DISK_BYTE_COUNT)
        .map(file -> new Offer(file.createHeader(indexedColumns), file.getBytes()))
        .toList();
  }

  private boolean reserveBytes(long addedByteCount) {
    return output.reserveBytes(
        output.getByteCount() + addedByteCount + footer.getNextByteCount(columns.cardinality()));
  }

  private void endFile() {
    if (chunkCount > 0) {
      files.add(finishFile(output, footer, storage));
      files.getLast().markBulk();
      finishedHeapByteCount += files.getLast().getHeapByteCount();
      output.close();
      output = storage.createOutput();
      footer = new FileFooter.Builder(description, columns);
      rowCount = 0;
      chunkCount = 0;
    }
  }

  private void setChargedByteCount(long byteCount) {
    storage.chargeHeapBytes(byteCount - chargedByteCount);
    chargedByteCount = byteCount;
  }

  private static void writeChunk(
      FileOutput output, FileFooter.Builder footer, int rowCount, List<EncodedColumn> columns) {
    columns.forEach(column -> output.writeBytes(column.bytes()));
    footer.addChunk(rowCount, columns);
  }

  private static DataFile finishFile(
      FileOutput output, FileFooter.Builder footer, FileStorage storage) {
    output.writeBytes(footer.buildBytes());
    return new DataFile(output.finishFile(), storage);
  }

  private static long sumBytes(List<EncodedColumn> columns) {
    long byteCount = 0;
    for (EncodedColumn column : columns) {
      byteCount += column.bytes().length;
    }
    return byteCount;
  }
}
