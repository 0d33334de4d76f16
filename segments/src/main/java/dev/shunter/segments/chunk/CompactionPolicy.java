package dev.shunter.segments.chunk;

import dev.shunter.segments.file.FileOutput;
import dev.shunter.segments.file.FileStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses the files of a segment that the next {@link FileRewrite} replaces. */
public final class CompactionPolicy {
  /** Deleted rows must leave the disk within a day. */
  private static final long DELETED_ROW_RETENTION_NANOS = Duration.ofHours(6).toNanos();

  private static final double MAXIMUM_DELETED_SHARE = 0.2;
  private static final int MERGED_FILE_COUNT = 4;

  private CompactionPolicy() {}

  /** Returns no file if none needs a rewrite at the {@link System#nanoTime} {@code nowNanos}. */
  public static List<ListedFile> selectFiles(ChunkList chunks, FileStorage storage, long nowNanos) {
    List<ListedFile> smallFiles = new ArrayList<>();
    List<ListedFile> mergeableFiles = new ArrayList<>();
    for (ListedFile listed : chunks.getFiles()) {
      DataFile file = listed.getFile();
      boolean isMapped = file.getBytes().isMapped();
      if (!file.getBytes().isReadable()) {
        continue;
      } else if (hasDeletedRowsToPurge(listed, nowNanos)
          || (!isMapped && fitsOnDisk(file, storage))) {
        return List.of(listed);
      } else if (listed.getRowCount() < Chunk.MAXIMUM_ROW_COUNT / 2
          && file.getBytes().getByteCount() < storage.getFileByteLimit(isMapped) / 2) {
        smallFiles.add(listed);
      } else if (MERGED_FILE_COUNT * file.getRowCount() <= DataFileWriter.MAXIMUM_FILE_ROW_COUNT
          && (long) MERGED_FILE_COUNT * file.getBytes().getByteCount()
              <= storage.getFileByteLimit(storage.getFreeDiskByteCount() > 0 && isMapped)) {
        mergeableFiles.add(listed);
      }
    }
    List<ListedFile> flushedFiles = selectSmallFiles(smallFiles, storage);
    return flushedFiles.isEmpty() ? selectSimilarFiles(mergeableFiles) : flushedFiles;
  }

  private static boolean hasDeletedRowsToPurge(ListedFile listed, long nowNanos) {
    DataFile file = listed.getFile();
    int deletedRowCount = file.getRowCount() - listed.getRowCount();
    boolean isMapped = file.getBytes().isMapped();
    // The application of changes rewrites a single chunk on the heap.
    return (deletedRowCount > MAXIMUM_DELETED_SHARE * file.getRowCount()
            && (isMapped || file.getChunkCount() > 1))
        || (deletedRowCount > 0
            && isMapped
            && nowNanos - file.getCreationNanos() > DELETED_ROW_RETENTION_NANOS);
  }

  /** The file was written while the disk had no room. It is no chunk that changes still replace. */
  private static boolean fitsOnDisk(DataFile file, FileStorage storage) {
    return file.getRowCount() >= Chunk.MAXIMUM_ROW_COUNT / 2
        && file.getBytes().getByteCount() >= 2 * FileOutput.MINIMUM_DISK_BYTE_COUNT
        && storage.getFreeDiskByteCount() > 2 * file.getHeapByteCount();
  }

  /** Small files are merged once they fill a chunk, if one file can hold several of them. */
  private static List<ListedFile> selectSmallFiles(List<ListedFile> files, FileStorage storage) {
    long byteLimit = storage.getFileByteLimit(storage.getFreeDiskByteCount() > 0);
    long rowCount = 0;
    long byteCount = 0;
    int count = 0;
    for (ListedFile listed : files) {
      byteCount += listed.getFile().getBytes().getByteCount();
      rowCount += listed.getRowCount();
      if (byteCount > byteLimit || rowCount > DataFileWriter.MAXIMUM_FILE_ROW_COUNT) {
        break;
      }
      count++;
    }
    return count >= MERGED_FILE_COUNT
            && (rowCount >= Chunk.MAXIMUM_ROW_COUNT || count < files.size())
        ? files.subList(0, count)
        : List.of();
  }

  /** Merging only files of similar sizes rewrites each row a few times in all. */
  private static List<ListedFile> selectSimilarFiles(List<ListedFile> files) {
    files.sort(Comparator.comparingInt(ListedFile::getRowCount));
    for (int end = MERGED_FILE_COUNT; end <= files.size(); end++) {
      List<ListedFile> group = files.subList(end - MERGED_FILE_COUNT, end);
      if (group.getLast().getRowCount() < MERGED_FILE_COUNT * group.getFirst().getRowCount()) {
        return group;
      }
    }
    return List.of();
  }
}
