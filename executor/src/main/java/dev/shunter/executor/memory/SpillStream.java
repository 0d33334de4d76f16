package dev.shunter.executor.memory;

import static dev.shunter.executor.memory.SpillFile.PAGE_BYTE_COUNT;

import dev.shunter.executor.memory.SpillFile.Extent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** An append-only sequence of bytes in the pages of a {@link SpillFile}. Thread-safe. */
final class SpillStream implements AutoCloseable {
  /** The heap that the owner needs to find a block again. */
  private static final int BLOCK_INDEX_BYTE_COUNT = 48;

  /** Bounds the native buffer of one system call. */
  private static final int MAXIMUM_TRANSFER_PAGE_COUNT = 64;

  /**
   * A wait for the file's thread costs more than the transfer of this many bytes, so shorter blocks
   * are written in the background and read ahead.
   */
  private static final int MINIMUM_TRANSFER_BYTE_COUNT = 128 << 10;

  private static final byte[] NO_BYTES = {};

  private final QueryResources resources;
  private final SpillFile file;
  private final Reservation indexReservation;
  private final IntArrayList pages = new IntArrayList();
  private final Reservation readAheadReservation;
  private long size;
  private Future<?> lastWrite = CompletableFuture.completedFuture(true);
  private byte[] readAheadBytes = NO_BYTES;
  private long readAheadOffset;

  SpillStream(QueryResources resources) {
    this.resources = resources;
    file = resources.getNode().chooseSpillFile();
    indexReservation = resources.createSeparateReservation();
    readAheadReservation = resources.createSeparateReservation();
  }

  /**
   * Writes {@code block}, which must not change afterwards, from its start to its limit, and
   * returns its offset. If the write fails, this call or all later appends and reads throw.
   */
  synchronized long appendBlock(ByteBuffer block) {
    Operations.awaitCompletion(lastWrite);
    long offset = size;
    int addedPageCount =
        (int) (Math.ceilDiv(offset + block.limit(), PAGE_BYTE_COUNT) - pages.size());
    indexReservation.grow(
        BLOCK_INDEX_BYTE_COUNT + 6L * addedPageCount, "the index of spilled rows");
    if (addedPageCount > 0) {
      resources.reserveSpillSpace((long) addedPageCount * PAGE_BYTE_COUNT);
      file.allocatePages(addedPageCount, pages);
    }
    size += block.limit();
    lastWrite = file.startWrite(findExtents(offset, block.limit()), block.array(), addedPageCount);
    if (offset == 0 || block.limit() >= MINIMUM_TRANSFER_BYTE_COUNT) {
      Operations.awaitCompletion(lastWrite);
    }
    return offset;
  }

  synchronized ByteBuffer readBlock(long offset, int length) {
    long end = offset + length;
    if (offset < readAheadOffset || end > readAheadOffset + readAheadBytes.length) {
      discardReadAhead();
      int transferLength = (int) Math.min(MINIMUM_TRANSFER_BYTE_COUNT, size - offset);
      if (transferLength < 2L * length || !readAheadReservation.tryGrow(transferLength)) {
        return ByteBuffer.wrap(readBytes(offset, length));
      }
      readAheadBytes = readBytes(offset, transferLength);
      readAheadOffset = offset;
    }
    int start = (int) (offset - readAheadOffset);
    byte[] bytes = Arrays.copyOfRange(readAheadBytes, start, start + length);
    if (end == size) {
      discardReadAhead();
    }
    return ByteBuffer.wrap(bytes);
  }

  @Override
  public synchronized void close() {
    lastWrite.cancel(false);
    discardReadAhead();
    file.freePages(pages);
    resources.releaseSpillSpace((long) pages.size() * PAGE_BYTE_COUNT);
    pages.clear();
    indexReservation.close();
  }

  private byte[] readBytes(long offset, int length) {
    Operations.awaitCompletion(lastWrite);
    byte[] bytes = new byte[length];
    Future<?> read = file.startRead(findExtents(offset, length), bytes);
    try {
      Operations.awaitCompletion(read);
    } finally {
      read.cancel(false);
    }
    return bytes;
  }

  private void discardReadAhead() {
    readAheadBytes = NO_BYTES;
    readAheadReservation.close();
  }

  /** Returns one extent for each run of adjacent pages. */
  private List<Extent> findExtents(long offset, int byteCount) {
    List<Extent> extents = new ArrayList<>();
    for (int copiedCount = 0; copiedCount < byteCount; ) {
      int index = (int) ((offset + copiedCount) / PAGE_BYTE_COUNT);
      int pageOffset = (int) ((offset + copiedCount) % PAGE_BYTE_COUNT);
      int pageCount = 1;
      while (pageCount < Math.min(MAXIMUM_TRANSFER_PAGE_COUNT, pages.size() - index)
          && pages.getInt(index + pageCount) == pages.getInt(index) + pageCount) {
        pageCount++;
      }
      int length = Math.min(byteCount - copiedCount, pageCount * PAGE_BYTE_COUNT - pageOffset);
      extents.add(
          new Extent(
              (long) pages.getInt(index) * PAGE_BYTE_COUNT + pageOffset, copiedCount, length));
      copiedCount += length;
    }
    return extents;
  }
}
