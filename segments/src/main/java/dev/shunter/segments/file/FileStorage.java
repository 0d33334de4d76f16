package dev.shunter.segments.file;

import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.MoreExecutors;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Places a planner's files on disk while that has room, and otherwise on the heap. The files of an
 * earlier process stay until they are claimed, or their space is needed. Thread-safe.
 */
public final class FileStorage implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileStorage.class);
  private static final long HEAP_BYTE_COUNT = Runtime.getRuntime().maxMemory();
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("copy-files").daemon().factory());

  /** For segments that belong to no planner's budget. */
  public static final FileStorage IN_MEMORY =
      new FileStorage(CopyLimits.createInMemory(HEAP_BYTE_COUNT / 8));

  /** A file takes at most this part of its budget, since its rewrite needs as much again. */
  private static final int FILE_SHARE_DIVISOR = 16;

  private static final int MINIMUM_FILE_BYTE_LIMIT = 1 << 20;
  private static final int MAXIMUM_DISK_FILE_BYTE_COUNT = 256 << 20;
  private static final int MAXIMUM_HEAP_FILE_BYTE_COUNT = 32 << 20;
  private static final long FAILURE_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long SHORTEST_COLLECTION_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_COLLECTION_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

  private record ReplicatedBytes(long heapByteCount, long diskByteCount) {}

  private final CopyLimits limits;
  private final @Nullable FileDirectory directory;
  private final Executor indexExecutor;

  /** The heap of the files that are being written, or belong to an unfinished load. */
  private final AtomicLong writtenHeapByteCount = new AtomicLong();

  private final AtomicLong indexByteBudget = new AtomicLong(Long.MAX_VALUE);
  private volatile ReplicatedBytes replicatedBytes = new ReplicatedBytes(0, 0);
  private volatile FileDistributor distributor = FileDistributor.NONE;
  private volatile boolean hasRefusedFile;
  private volatile long diskByteLimit;
  private volatile long resumptionNanos = System.nanoTime();
  private boolean isShared;
  private long collectionNanos = System.nanoTime();

  public FileStorage(CopyLimits limits) {
    this(limits, THREADS);
  }

  /** {@code executor} builds the indexes and deletes the files. */
  public FileStorage(CopyLimits limits, Executor executor) {
    this.limits = limits;
    indexExecutor = MoreExecutors.newSequentialExecutor(executor);
    directory =
        limits.directory() instanceof Path path
            ? new FileDirectory(path, MoreExecutors.newSequentialExecutor(executor))
            : null;
    if (directory != null && limits.allowsDisk()) {
      directory.inheritFiles();
    }
    if (directory != null && !mayReuseFiles(directory)) {
      directory.deleteContent();
    }
    setShared(!limits.hasPeers());
  }

  /**
   * Sets whether each backend has one publisher, as with a lone planner. Otherwise the default
   * limit on disk is 0, since the backends' work would grow with the planners.
   */
  public synchronized void setShared(boolean newIsShared) {
    isShared = newIsShared;
    updateDiskLimit();
  }

  /** Returns an earlier process's file if it has the SHA-256 {@code id}. Reads all its bytes. */
  public @Nullable StoredFile claimInheritedFile(HashCode id) {
    return directory == null ? null : directory.claimFile(id);
  }

  /** Leaves {@code content} to the next process under {@code key}, if the disk has room. */
  public void saveRecord(String key, byte[] content) {
    if (directory != null && reserveDiskBytes(content.length)) {
      try {
        directory.saveRecord(key, content);
      } catch (IOException failure) {
        LOGGER.warn("Could not save a copy in {}: {}", directory.getPath(), failure.toString());
      }
    }
  }

  /** Deletes and returns the intact records that an earlier process has saved under {@code key}. */
  public List<byte[]> takeRecords(String key) {
    return directory == null ? List.of() : directory.takeRecords(key);
  }

  /** Deletes the files of an earlier process that have not been claimed. */
  public void deleteInheritedFiles() {
    if (directory != null) {
      directory.deleteInheritedFiles();
    }
  }

  public long getMemoryByteLimit() {
    return limits.memoryByteCount();
  }

  /** Returns what all files together may take at present. */
  public long getByteLimit() {
    return limits.memoryByteCount() + diskByteLimit;
  }

  public long getDiskByteLimit() {
    return diskByteLimit;
  }

  public long getFreeDiskByteCount() {
    return directory == null || isPaused() || !directory.canMapFile()
        ? 0
        : Math.max(
            0,
            diskByteLimit - directory.getOccupiedByteCount() + directory.getInheritedByteCount());
  }

  /** Returns the heap of the files that other planners publish. */
  public long getReplicatedHeapByteCount() {
    return replicatedBytes.heapByteCount;
  }

  /** Returns the size, on the heap and on disk, of the files that other planners publish. */
  public long getReplicatedByteCount() {
    ReplicatedBytes current = replicatedBytes;
    return current.heapByteCount + current.diskByteCount;
  }

  public void setReplicatedBytes(long heapByteCount, long diskByteCount) {
    replicatedBytes = new ReplicatedBytes(heapByteCount, diskByteCount);
  }

  public FileDistributor getDistributor() {
    return distributor;
  }

  public void setDistributor(FileDistributor newDistributor) {
    distributor = newDistributor;
  }

  /** Tests whether deleted files still occupy the disk. */
  public boolean hasDeletedFiles() {
    return directory != null && directory.getDeletedByteCount() > 0;
  }

  /** Returns the size at which a file ends. */
  public int getFileByteLimit(boolean isOnDisk) {
    return Math.clamp(
        (isOnDisk ? diskByteLimit : limits.memoryByteCount()) / FILE_SHARE_DIVISOR,
        MINIMUM_FILE_BYTE_LIMIT,
        isOnDisk ? MAXIMUM_DISK_FILE_BYTE_COUNT : MAXIMUM_HEAP_FILE_BYTE_COUNT);
  }

  public FileOutput createOutput() {
    return new FileOutput(this);
  }

  /**
   * Adds to the heap that unfinished loads occupy. A load that was planned for the disk may find no
   * room there.
   *
   * @throws SqlException 53200 if they would take too much together
   */
  public void chargeHeapBytes(long byteCount) {
    long byteLimit = Math.max(limits.memoryByteCount(), HEAP_BYTE_COUNT / 8);
    if (writtenHeapByteCount.addAndGet(byteCount) > byteLimit && byteCount > 0) {
      writtenHeapByteCount.addAndGet(-byteCount);
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "the loads of copies need more than %d bytes of memory".formatted(byteLimit));
    }
  }

  /** Sets the bytes that new indexes may take until the next call. */
  public void setIndexByteBudget(long byteCount) {
    indexByteBudget.set(byteCount);
  }

  /** Runs {@code builder} in the background, unless the budget lacks {@code byteCount}. */
  public boolean submitIndex(long byteCount, Runnable builder) {
    if (indexByteBudget.addAndGet(-byteCount) < 0) {
      indexByteBudget.addAndGet(byteCount);
      return false;
    }
    indexExecutor.execute(builder);
    return true;
  }

  /** Follows the free space of the disk, and reclaims that of deleted files. */
  public synchronized void updateDiskLimit() {
    if (directory == null || !limits.allowsDisk()) {
      return;
    }
    File disk = directory.getPath().toAbsolutePath().toFile();
    while (!disk.exists()) {
      disk = disk.getParentFile();
    }
    long occupiedByteCount = directory.getOccupiedByteCount();
    long byteLimit =
        isShared || limits.diskByteCount() != null
            ? limits.computeDiskLimit(
                disk.getUsableSpace() + occupiedByteCount, disk.getTotalSpace())
            : 0;
    diskByteLimit = isPaused() ? Math.min(byteLimit, occupiedByteCount) : byteLimit;
    // Only a collection ends the mapping of a deleted file, which keeps its blocks.
    long deletedByteCount = directory.getDeletedByteCount();
    boolean isUrgent = hasRefusedFile || deletedByteCount > getFreeDiskByteCount();
    if (deletedByteCount == 0) {
      hasRefusedFile = false;
      collectionNanos = System.nanoTime();
    } else if (System.nanoTime() - collectionNanos
        > (isUrgent ? SHORTEST_COLLECTION_INTERVAL_NANOS : LONGEST_COLLECTION_INTERVAL_NANOS)) {
      collectionNanos = System.nanoTime();
      THREADS.execute(System::gc);
    }
  }

  /** Deletes all files from disk, unless the next process may reuse them. */
  @Override
  public void close() {
    if (directory != null) {
      directory.close(mayReuseFiles(directory));
    }
  }

  @Nullable FileDirectory findDirectory() {
    return directory;
  }

  boolean reserveDiskBytes(long byteCount) {
    if (directory != null && !isPaused() && directory.reserveBytes(byteCount, diskByteLimit)) {
      return true;
    }
    hasRefusedFile = true;
    return false;
  }

  /** Keeps new files on the heap for a while, and returns the error to throw. */
  SqlException reportWriteFailure(IOException failure) {
    String message = "could not write a copy in %s: %s".formatted(limits.directory(), failure);
    if (!isPaused()) {
      LOGGER.warn("New copies stay in memory for a minute, since the planner {}", message);
    }
    resumptionNanos = System.nanoTime() + FAILURE_PAUSE_NANOS;
    return new SqlException(SqlState.DISK_FULL, message, failure);
  }

  /** Only a peer's version or a saved one can name the file of another process. */
  private boolean mayReuseFiles(FileDirectory ownDirectory) {
    return limits.allowsDisk() && (limits.hasPeers() || ownDirectory.hasRecords());
  }

  private boolean isPaused() {
    return System.nanoTime() - resumptionNanos < 0;
  }
}
