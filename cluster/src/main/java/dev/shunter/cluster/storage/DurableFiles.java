package dev.shunter.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** File operations whose effects survive a power loss. */
public final class DurableFiles {
  private static final int WRITE_SIZE = 1 << 20;

  private DurableFiles() {}

  /** Replaces {@code file} atomically. */
  public static void writeFile(Path file, ByteBuffer content) throws IOException {
    // Without the digits of snapshot names, a later write reuses the file that a crash has left.
    Path temporaryFile =
        file.resolveSibling("incomplete-" + file.getFileName().toString().replaceAll("\\d", ""));
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      // The JDK caches a direct buffer as large as each write, per thread.
      while (content.hasRemaining()) {
        int start = content.position();
        int length = Math.min(WRITE_SIZE, content.remaining());
        content.position(start + channel.write(content.slice(start, length)));
      }
      channel.force(true);
    } catch (IOException e) {
      Files.deleteIfExists(temporaryFile);
      throw e;
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(file.resolveSibling("."));
  }

  /** Flushes a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
