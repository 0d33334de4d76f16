package dev.shunter.executor.memory;

import static dev.shunter.executor.memory.SpillFile.PAGE_BYTE_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;

/** An append-only sequence of bytes in the pages of a {@link SpillFile}. Thread-safe. */
final class SpillStream implements AutoCloseable {
  /** The heap that the owner needs to find a block again. */
  private static final int BLOCK_INDEX_BYTE_COUNT = 48;

  /** Bounds the native buffer of one system call. */
  private static final int MAXIMUM_TRANSFER_PAGE_COUNT = 64;

  private interface Transfer {
    void copyBytes(long position, byte[] bytes, int offset, int length);
  }

  private final QueryResources resources;
  private final SpillFile file;
  private final Reservation indexReservation;
  private final IntArrayList pages = new IntArrayList();
  private long size;

  SpillStream(QueryResources resources) {
    this.resources = resources;
    file = resources.getNode().chooseSpillFile();
    indexReservation = resources.createSeparateReservation();
  }

  /** Writes {@code block} from its start to its limit, and returns its offset. */
  synchronized long appendBlock(ByteBuffer block) {
    long offset = size;
    int addedPageCount =
        (int) (Math.ceilDiv(offset + block.limit(), PAGE_BYTE_COUNT) - pages.size());
    indexReservation.grow(
        BLOCK_INDEX_BYTE_COUNT + 6L * addedPageCount, "the index of spilled rows");
    if (addedPageCount > 0) {
      long addedByteCount = (long) addedPageCount * PAGE_BYTE_COUNT;
      resources.reserveSpillSpace(addedByteCount);
      try {
        file.allocatePages(addedPageCount, pages);
      } catch (RuntimeException exception) {
        resources.releaseSpillSpace(addedByteCount);
        throw exception;
      }
    }
    size += block.limit();
    transferBlock(offset, block, file::writeBytes);
    return offset;
  }

  synchronized ByteBuffer readBlock(long offset, int length) {
    ByteBuffer block = ByteBuffer.allocate(length);
    transferBlock(offset, block, file::readBytes);
    return block;
  }

  @Override
  public synchronized void close() {
    file.freePages(pages);
    resources.releaseSpillSpace((long) pages.size() * PAGE_BYTE_COUNT);
    pages.clear();
    indexReservation.close();
  }

  /** Calls {@code transfer} for each run of adjacent pages. */
  private void transferBlock(long offset, ByteBuffer block, Transfer transfer) {
    for (int copiedCount = 0; copiedCount < block.limit(); ) {
      int index = (int) ((offset + copiedCount) / PAGE_BYTE_COUNT);
      int pageOffset = (int) ((offset + copiedCount) % PAGE_BYTE_COUNT);
      int pageCount = 1;
      while (pageCount < Math.min(MAXIMUM_TRANSFER_PAGE_COUNT, pages.size() - index)
          && pages.getInt(index + pageCount) == pages.getInt(index) + pageCount) {
        pageCount++;
      }
      int length = Math.min(block.limit() - copiedCount, pageCount * PAGE_BYTE_COUNT - pageOffset);
      transfer.copyBytes(
          (long) pages.getInt(index) * PAGE_BYTE_COUNT + pageOffset,
          block.array(),
          copiedCount,
          length);
      copiedCount += length;
    }
  }
}
