package dev.shunter.segments.chunk;

import dev.shunter.core.error.SqlException;
import dev.shunter.segments.file.FileStorage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The indexes of one data file. A column gets one when a few searches have scanned it for lack of
 * one, so that a file which is soon replaced gets none. Thread-safe.
 */
final class FileIndexes {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileIndexes.class);
  private static final int MINIMUM_INDEXED_ROW_COUNT = 512;
  private static final int ESTIMATED_BYTES_PER_ROW = 4;

  /** About three scans of the file, and a tenth of the time that building the index takes. */
  private static final int AVOIDABLE_NANOS_PER_ROW = 4;

  private static final @Nullable FileIndex[] NO_INDEXES = {};

  private final DataFile file;
  private final FileStorage storage;

  /** By column; replaced as a whole. */
  private volatile @Nullable FileIndex[] indexes = NO_INDEXES;

  /**
   * The time that an index would have saved, by column; negative while its index is being built.
   */
  private long[] avoidableNanos = {};

  private boolean isDeleted;

  FileIndexes(DataFile file, FileStorage storage) {
    this.file = file;
    this.storage = storage;
  }

  @Nullable FileIndex findIndex(int columnIndex) {
    @Nullable FileIndex[] current = indexes;
    FileIndex index = columnIndex < current.length ? current[columnIndex] : null;
    return index != null && index.file().getBytes().isReadable() ? index : null;
  }

  /** Records that an index would have shortened a search by {@code nanos}. */
  void recordAvoidableTime(int columnIndex, long nanos) {
    if (file.getRowCount() >= MINIMUM_INDEXED_ROW_COUNT && addAvoidableTime(columnIndex, nanos)) {
      var _ = submitIndex(columnIndex);
    }
  }

  /** The result is complete once the index is built, if this call has started that. */
  CompletableFuture<?> requestIndex(int columnIndex) {
    return addAvoidableTime(columnIndex, (long) AVOIDABLE_NANOS_PER_ROW * file.getRowCount())
        ? submitIndex(columnIndex)
        : CompletableFuture.completedFuture(true);
  }

  /** Builds the index of a column on the calling thread. If that fails, searches scan the file. */
  void buildIndex(int columnIndex) {
    try {
      if (!isDeleted()) {
        addIndex(columnIndex, FileIndex.buildIndex(file, columnIndex, storage));
      }
    } catch (SqlException failure) {
      LOGGER.debug("Could not index column {} of {}", columnIndex, file.getId(), failure);
    } finally {
      resetAvoidableTime(columnIndex);
    }
  }

  /** Adds the indexed columns to {@code columns}. */
  void collectColumns(BitSet columns) {
    @Nullable FileIndex[] current = indexes;
    for (int columnIndex = 0; columnIndex < current.length; columnIndex++) {
      if (current[columnIndex] != null) {
        columns.set(columnIndex);
      }
    }
  }

  long sumFiles(ToLongFunction<DataFile> measure) {
    long sum = 0;
    for (FileIndex index : indexes) {
      sum += index == null ? 0 : measure.applyAsLong(index.file());
    }
    return sum;
  }

  synchronized void deleteFiles() {
    isDeleted = true;
    deleteIndexFiles();
  }

  synchronized void removeIndexes() {
    deleteIndexFiles();
    indexes = NO_INDEXES;
  }

  synchronized boolean isDeleted() {
    return isDeleted;
  }

  private void deleteIndexFiles() {
    for (FileIndex index : indexes) {
      if (index != null) {
        index.file().deleteFiles();
      }
    }
  }

  private CompletableFuture<?> submitIndex(int columnIndex) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    if (!storage.submitIndex(
        (long) ESTIMATED_BYTES_PER_ROW * file.getRowCount(),
        () -> {
          try {
            buildIndex(columnIndex);
          } finally {
            end.complete(true);
          }
        })) {
      resetAvoidableTime(columnIndex);
      end.complete(false);
    }
    return end;
  }

  /** Returns true if the caller must have the index built. */
  private synchronized boolean addAvoidableTime(int columnIndex, long nanos) {
    if (columnIndex >= avoidableNanos.length) {
      avoidableNanos = Arrays.copyOf(avoidableNanos, columnIndex + 1);
    }
    if (avoidableNanos[columnIndex] < 0 || findIndex(columnIndex) != null) {
      return false;
    }
    avoidableNanos[columnIndex] += nanos;
    boolean isDue =
        avoidableNanos[columnIndex] >= (long) AVOIDABLE_NANOS_PER_ROW * file.getRowCount();
    if (isDue) {
      avoidableNanos[columnIndex] = -1;
    }
    return isDue;
  }

  private synchronized void resetAvoidableTime(int columnIndex) {
    if (columnIndex < avoidableNanos.length) {
      avoidableNanos[columnIndex] = 0;
    }
  }

  private synchronized void addIndex(int columnIndex, FileIndex index) {
    @Nullable FileIndex[] extended =
        Arrays.copyOf(indexes, Math.max(indexes.length, columnIndex + 1));
    if (extended[columnIndex] instanceof FileIndex damaged) {
      damaged.file().deleteFiles();
    }
    extended[columnIndex] = index;
    indexes = extended;
    if (isDeleted) {
      index.file().deleteFiles();
    }
  }
}
