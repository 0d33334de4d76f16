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
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary file whose pages any number of queries share. It is open only while a page is in use,
 * and unlinked when it is opened, so not even a crash leaves it behind. Thread-safe.
 *
 * <p>A call to a hung file system cannot be interrupted, so one thread per file makes all calls, in
 * the order of their submission. An abandoned write thus precedes those of its pages' next owner.
 */
final class SpillFile {
  static final int PAGE_BYTE_COUNT = 4096;

  /** The observation log shares the disk, and a node that cannot write it leaves the cluster. */
  private static final long MAXIMUM_RESERVED_BYTE_COUNT = 512 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(SpillFile.class);

  /** The {@code length} bytes at {@code position} of the file, and at {@code offset} of a block. */
  record Extent(long position, int offset, int length) {}

  private interface Operation {
    void accessFile(RandomAccessFile file) throws IOException;
  }

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("spill-file").daemon().factory());
  private final Path directory;
  private final BitSet usedPages = new BitSet();
  private int firstFreePage;

  /** Confined to the thread of {@link #executor}. */
  private @Nullable RandomAccessFile file;

  SpillFile(Path directory) {
    this.directory = directory;
    executor.allowCoreThreadTimeOut(true);
  }

  /** Appends the numbers of {@code count} free pages to {@code pages}. */
  synchronized void allocatePages(int count, IntList pages) {
    for (int index = 0; index < count; index++) {
      int page = usedPages.nextClearBit(firstFreePage);
      usedPages.set(page);
      pages.add(page);
      firstFreePage = page + 1;
    }
  }

  /**
   * Frees {@code pages}. The space after the last used page returns to the file system in the
   * background.
   */
  synchronized void freePages(IntList pages) {
    int oldPageCount = usedPages.length();
    for (int index = 0; index < pages.size(); index++) {
      usedPages.clear(pages.getInt(index));
      firstFreePage = Math.min(firstFreePage, pages.getInt(index));
    }
    if (usedPages.isEmpty() || usedPages.length() < oldPageCount) {
      executor.execute(this::shrinkFile);
    }
  }

  /** Starts a write that fails unless the disk has space for {@code addedPageCount} more pages. */
  Future<?> startWrite(List<Extent> extents, byte[] bytes, int addedPageCount) {
    return startOperation(
        SqlState.DISK_FULL,
        "write to",
        target -> {
          if (addedPageCount > 0) {
            requireDiskSpace(addedPageCount);
          }
          for (Extent extent : extents) {
            target.seek(extent.position());
            target.write(bytes, extent.offset(), extent.length());
          }
        });
  }

  Future<?> startRead(List<Extent> extents, byte[] bytes) {
    return startOperation(
        SqlState.IO_ERROR,
        "read from",
        source -> {
          for (Extent extent : extents) {
            source.seek(extent.position());
            source.readFully(bytes, extent.offset(), extent.length());
          }
        });
  }

  private Future<?> startOperation(SqlState errorState, String action, Operation operation) {
    return executor.submit(
        () -> {
          try {
            operation.accessFile(openFile());
          } catch (IOException exception) {
            throw createError(errorState, action, exception);
          }
        });
  }

  private void requireDiskSpace(int pageCount) {
    File disk = directory.toFile();
    long remainingByteCount = disk.getUsableSpace() - (long) pageCount * PAGE_BYTE_COUNT;
    if (remainingByteCount < MAXIMUM_RESERVED_BYTE_COUNT
        && remainingByteCount < disk.getTotalSpace() / 4) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "could not write to a temporary file in "
              + directory
              + ": the rest of the disk is reserved for observations");
    }
  }

  /** A page that is allocated during this call is written after it. */
  private void shrinkFile() {
    long usedByteCount;
    synchronized (this) {
      usedByteCount = (long) usedPages.length() * PAGE_BYTE_COUNT;
    }
    RandomAccessFile openFile = file;
    try {
      if (openFile != null && usedByteCount == 0) {
        file = null;
        openFile.close();
      } else if (openFile != null) {
        openFile.setLength(usedByteCount);
      }
    } catch (IOException exception) {
      LOGGER.warn("Could not shrink a spill file", exception);
    }
  }

  private RandomAccessFile openFile() {
    if (file == null) {
      try {
        Path path = Files.createTempFile(Files.createDirectories(directory), "spill", null);
        try {
          file = new RandomAccessFile(path.toFile(), "rw");
        } finally {
          Files.delete(path);
        }
      } catch (IOException exception) {
        throw createError(SqlState.IO_ERROR, "create", exception);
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
