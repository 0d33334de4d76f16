package dev.shunter.executor.memory;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary file whose pages any number of queries share. It is open only while a page is in use,
 * and unlinked when it is opened, so not even a crash leaves it behind. Thread-safe.
 */
final class SpillFile {
  static final int PAGE_BYTE_COUNT = 4096;

  /** The observation log shares the disk, and a node that cannot write it leaves the cluster. */
  private static final long MAXIMUM_RESERVED_BYTE_COUNT = 512 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(SpillFile.class);

  private final Path directory;
  private final BitSet usedPages = new BitSet();
  private int firstFreePage;

  /** Not a channel, which one interrupted thread would close for all queries. */
  private @Nullable RandomAccessFile file;

  SpillFile(Path directory) {
    this.directory = directory;
  }

  /** Appends the numbers of {@code count} free pages to {@code pages}. */
  synchronized void allocatePages(int count, IntList pages) {
    try {
      openFile();
    } catch (IOException exception) {
      throw createError(SqlState.IO_ERROR, "create", exception);
    }
    File disk = directory.toFile();
    long remainingByteCount = disk.getUsableSpace() - (long) count * PAGE_BYTE_COUNT;
    if (remainingByteCount < MAXIMUM_RESERVED_BYTE_COUNT
        && remainingByteCount < disk.getTotalSpace() / 4) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "could not write to a temporary file in "
              + directory
              + ": the rest of the disk is reserved for observations");
    }
    for (int index = 0; index < count; index++) {
      int page = usedPages.nextClearBit(firstFreePage);
      usedPages.set(page);
      pages.add(page);
      firstFreePage = page + 1;
    }
  }

  /** Frees {@code pages}, and returns the space after the last used page to the file system. */
  synchronized void freePages(IntList pages) {
    int oldPageCount = usedPages.length();
    for (int index = 0; index < pages.size(); index++) {
      usedPages.clear(pages.getInt(index));
      firstFreePage = Math.min(firstFreePage, pages.getInt(index));
    }
    RandomAccessFile openFile = file;
    try {
      if (openFile != null && usedPages.isEmpty()) {
        file = null;
        openFile.close();
      } else if (openFile != null && usedPages.length() < oldPageCount) {
        openFile.setLength((long) usedPages.length() * PAGE_BYTE_COUNT);
      }
    } catch (IOException exception) {
      LOGGER.warn("Could not shrink a spill file", exception);
    }
  }

  synchronized void writeBytes(long position, byte[] bytes, int offset, int length) {
    try {
      openFile().seek(position);
      openFile().write(bytes, offset, length);
    } catch (IOException exception) {
      throw createError(SqlState.DISK_FULL, "write to", exception);
    }
  }

  synchronized void readBytes(long position, byte[] bytes, int offset, int length) {
    try {
      openFile().seek(position);
      openFile().readFully(bytes, offset, length);
    } catch (IOException exception) {
      throw createError(SqlState.IO_ERROR, "read from", exception);
    }
  }

  private RandomAccessFile openFile() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(Files.createDirectories(directory), "spill", null);
      try {
        file = new RandomAccessFile(path.toFile(), "rw");
      } finally {
        Files.delete(path);
      }
    }
    return file;
  }

  private SqlException createError(SqlState state, String action, IOException cause) {
    return new SqlException(
        state,
        "could not %s a temporary file in %s: %s".formatted(action, directory, cause.getMessage()),
        cause);
  }
}
