package dev.shunter.cluster.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedConsumer;

/** A node's directory, locked against other processes. Private, because it holds the hash key. */
public final class DataDirectory implements Closeable {
  private static final String QUARANTINE_NAME = "raft.quarantined";
  private static final String REPLACEMENT_NAME = "raft.replacement";

  private static final String INCOMPLETE_NAME = "raft.incomplete";

  /** Exceeds what a file system stores in an inode. */
  private static final int BLOCK_SIZE = 4096;

  /** An election starts a new Raft segment, and the batch log allocates a spare; each has 8 MB. */
  private static final long MINIMUM_FREE_BYTES = 2L * BatchLog.SEGMENT_SIZE;

  private final Path root;
  private final FileChannel lockChannel;
  private volatile boolean isFull;

  public DataDirectory(Path dataDirectory) throws IOException {
    root = Files.createDirectories(dataDirectory);
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    lockChannel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lockChannel.close();
      throw new IOException("data directory " + dataDirectory + " is in use by another node");
    }
    DurableFiles.syncPath(root.resolve(".."));
    discardPendingReplacement();
  }

  private void discardPendingReplacement() throws IOException {
    if (Files.exists(root.resolve("raft"))) {
      FileUtils.deleteFully(root.resolve(REPLACEMENT_NAME));
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lockChannel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  public Path getRaftDirectory() throws IOException {
    // Completes a replacement, also after a crash.
    if (Files.notExists(root.resolve("raft")) && Files.exists(root.resolve(REPLACEMENT_NAME))) {
      Files.move(root.resolve(REPLACEMENT_NAME), root.resolve("raft"));
    }
    return createSubdirectory("raft");
  }

  /** Returns whether this directory holds Raft state or observations. */
  public boolean hasState() {
    return Stream.of("raft", REPLACEMENT_NAME, "batches")
        .map(root::resolve)
        .anyMatch(Files::exists);
  }

  /**
   * Atomically creates the directory that becomes the Raft directory when that is absent or
   * quarantined. {@code writer} must flush what it writes.
   */
  public void writeRaftReplacement(CheckedConsumer<Path, IOException> writer) throws IOException {
    FileUtils.deleteFully(root.resolve(REPLACEMENT_NAME));
    FileUtils.deleteFully(root.resolve(INCOMPLETE_NAME));
    Path incomplete = createSubdirectory(INCOMPLETE_NAME);
    try {
      writer.accept(incomplete);
      Files.move(incomplete, root.resolve(REPLACEMENT_NAME));
    } finally {
      FileUtils.deleteFully(incomplete);
    }
    DurableFiles.syncPath(root);
  }

  public Path getBatchDirectory() throws IOException {
    return createSubdirectory("batches");
  }

  public Path getClaimFile() {
    return root.resolve("claims");
  }

  public Path getDroppedClusterFile() {
    return root.resolve("dropped-cluster");
  }

  /** Blocks for as long as the disk takes to sync one byte, and updates {@link #isFull}. */
  public void writeProbeFile() throws IOException {
    long freeByteCount = root.toFile().getUsableSpace();
    // Some file systems always report no space, and root may use their reserve.
    isFull = freeByteCount == 0 ? !canWriteNewFile() : freeByteCount < MINIMUM_FREE_BYTES;
    try (var channel =
        FileChannel.open(
            root.resolve("probe"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1));
      channel.force(false);
    }
  }

  /** Returns whether the last probe found no space for new log segments. Does no I/O. */
  public boolean isFull() {
    return isFull;
  }

  /** Tests for free space, which the probe file and the preallocated logs do not need. */
  public boolean canWriteNewFile() {
    try (var channel =
        FileChannel.open(
            root.resolve("space-probe"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      return channel.write(ByteBuffer.allocate(BLOCK_SIZE)) == BLOCK_SIZE;
    } catch (IOException _) {
      return false;
    }
  }

  public Path getHistoryDirectory() throws IOException {
    return createSubdirectory("history");
  }

  /** Moves the Raft state aside, beside any that was moved earlier, and returns its new path. */
  public Path quarantineRaftDirectory() throws IOException {
    Path target = root.resolve(QUARANTINE_NAME);
    for (int number = 2; Files.exists(target); number++) {
      target = root.resolve(QUARANTINE_NAME + "." + number);
    }
    try {
      return Files.move(getRaftDirectory(), target);
    } catch (IOException e) {
      // A later quarantine would otherwise complete a forced recovery that has failed.
      discardPendingReplacement();
      throw e;
    }
  }

  public boolean hasQuarantinedState() throws IOException {
    try (var directories = Files.newDirectoryStream(root, QUARANTINE_NAME + "*")) {
      return directories.iterator().hasNext();
    }
  }

  private Path createSubdirectory(String name) throws IOException {
    Path directory = Files.createDirectories(root.resolve(name));
    DurableFiles.syncPath(root);
    return directory;
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
