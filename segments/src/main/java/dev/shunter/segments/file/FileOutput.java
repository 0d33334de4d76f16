package dev.shunter.segments.file;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file. It starts on the heap, and moves to disk once it is large enough and the disk
 * has room. A write that fails raises 53100. Not thread-safe.
 */
public final class FileOutput implements AutoCloseable {
  /** A smaller file is not worth a mapping. */
  public static final int MINIMUM_DISK_BYTE_COUNT = 128 << 10;

  /** Bounds the dirty pages, behind which the sync of an observation could have to wait. */
  private static final int SYNC_INTERVAL_BYTE_COUNT = 4 << 20;

  private record PartialFile(
      FileDirectory directory, Path path, FileOutputStream stream, Hasher hasher) {}

  private final FileStorage storage;
  private final List<byte[]> heapBlocks = new ArrayList<>();
  private @Nullable PartialFile partialFile;
  private long reservedDiskByteCount;
  private int byteCount;
  private int unsyncedByteCount;

  FileOutput(FileStorage storage) {
    this.storage = storage;
  }

  public int getByteCount() {
    return byteCount;
  }

  public boolean isOnDisk() {
    return partialFile != null;
  }

  /**
   * Prepares the file to grow to {@code totalByteCount}.
   *
   * @return false if it is on disk and must end, since the disk has no room for that
   */
  public boolean reserveBytes(long totalByteCount) {
    if (totalByteCount < MINIMUM_DISK_BYTE_COUNT || totalByteCount <= reservedDiskByteCount) {
      return true;
    }
    if (!storage.reserveDiskBytes(totalByteCount - reservedDiskByteCount)) {
      return partialFile == null;
    }
    reservedDiskByteCount = totalByteCount;
    if (partialFile == null) {
      moveToDisk();
    }
    return true;
  }

  /** Prepares an empty file for {@code totalByteCount} on disk, or raises 53100. */
  public void reserveDiskBytes(int totalByteCount) {
    reserveBytes(totalByteCount);
    if (partialFile == null) {
      throw new SqlException(
          SqlState.DISK_FULL, "no room for a copy's file of %d bytes".formatted(totalByteCount));
    }
  }

  /** Appends {@code bytes}, which must be reserved and must not be modified afterwards. */
  public void writeBytes(byte[] bytes) {
    byteCount = Math.addExact(byteCount, bytes.length);
    if (partialFile == null) {
      heapBlocks.add(bytes);
    } else {
      writeToDisk(partialFile, bytes);
    }
  }

  public StoredFile finishFile() {
    if (!(partialFile instanceof PartialFile file)) {
      return StoredFile.wrapBytes(Bytes.concat(heapBlocks.toArray(byte[][]::new)));
    }
    try {
      file.stream.close();
      StoredFile finished = file.directory.addFile(file.path, file.hasher.hash(), byteCount);
      reservedDiskByteCount -= byteCount;
      return finished;
    } catch (IOException failure) {
      throw storage.reportWriteFailure(failure);
    }
  }

  /** Deletes the file unless it is finished. */
  @Override
  public void close() {
    heapBlocks.clear();
    if (storage.findDirectory() instanceof FileDirectory directory) {
      directory.releaseBytes(reservedDiskByteCount);
      reservedDiskByteCount = 0;
    }
    if (partialFile instanceof PartialFile file) {
      partialFile = null;
      try (var _ = file.stream) {
        Files.deleteIfExists(file.path);
      } catch (IOException failure) {
        var _ = storage.reportWriteFailure(failure);
      }
    }
  }

  private void moveToDisk() {
    FileDirectory directory = Objects.requireNonNull(storage.findDirectory());
    try {
      Path path = directory.createPartialFile();
      partialFile =
          new PartialFile(
              directory, path, new FileOutputStream(path.toFile()), Hashing.sha256().newHasher());
    } catch (IOException failure) {
      throw storage.reportWriteFailure(failure);
    }
    for (byte[] block : heapBlocks) {
      writeToDisk(partialFile, block);
    }
    heapBlocks.clear();
  }

  private void writeToDisk(PartialFile file, byte[] bytes) {
    file.hasher.putBytes(bytes);
    try {
      file.stream.write(bytes);
      unsyncedByteCount += bytes.length;
      if (unsyncedByteCount >= SYNC_INTERVAL_BYTE_COUNT) {
        unsyncedByteCount = 0;
        file.stream.getFD().sync();
      }
    } catch (IOException failure) {
      throw storage.reportWriteFailure(failure);
    }
  }
}
