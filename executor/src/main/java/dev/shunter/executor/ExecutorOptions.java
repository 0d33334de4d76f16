package dev.shunter.executor;

import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.FileStorage;
import java.nio.file.Path;

/**
 * The resources of one node's executor.
 *
 * @param nodeMemoryLimit the bytes that all queries together may hold
 * @param queryMemoryLimit the bytes above which one query spills to disk
 * @param spillDirectory created on first use; its files are unlinked as soon as they are open
 * @param spillByteLimit the bytes that all queries together may hold on disk
 * @param workerCount the concurrency of the CPU's queue
 * @param copyStorage holds the copies, whose heap is a part of {@code nodeMemoryLimit}
 */
public record ExecutorOptions(
    long nodeMemoryLimit,
    long queryMemoryLimit,
    Path spillDirectory,
    long spillByteLimit,
    int workerCount,
    FileStorage copyStorage) {
  private static final long DEFAULT_SPILL_BYTE_LIMIT = 100L << 30;

  public ExecutorOptions {
    requirePositive("nodeMemoryLimit", nodeMemoryLimit);
    requirePositive("queryMemoryLimit", queryMemoryLimit);
    requirePositive("spillByteLimit", spillByteLimit);
    requirePositive("workerCount", workerCount);
  }

  /** Creates the options of an executor without copies. */
  public ExecutorOptions(
      long nodeMemoryLimit,
      long queryMemoryLimit,
      Path spillDirectory,
      long spillByteLimit,
      int workerCount) {
    this(
        nodeMemoryLimit,
        queryMemoryLimit,
        spillDirectory,
        spillByteLimit,
        workerCount,
        new FileStorage(CopyLimits.NONE));
  }

  /**
   * Gives half of the heap to queries and copies, a quarter to one query, and an eighth to copies.
   */
  public static ExecutorOptions createDefault(Path spillDirectory) {
    Runtime runtime = Runtime.getRuntime();
    return new ExecutorOptions(
        runtime.maxMemory() / 2,
        runtime.maxMemory() / 4,
        spillDirectory,
        DEFAULT_SPILL_BYTE_LIMIT,
        runtime.availableProcessors(),
        new FileStorage(CopyLimits.createInMemory(runtime.maxMemory() / 8)));
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }
}
