package dev.shunter.sandbox.support;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;

/** File operations that report failures as {@link SandboxException}s. */
public final class LocalFiles {
  /** File locks exclude other processes only, so threads first take the file's monitor. */
  private static final ConcurrentMap<Path, Object> MONITORS = new ConcurrentHashMap<>();

  private LocalFiles() {}

  /** Returns the root of the checkout, which bin/shunter and the build pass as a property. */
  public static Path getHomeDirectory() {
    String home = System.getProperty("shunter.home");
    if (home == null) {
      throw new SandboxException("the system property shunter.home is not set; use bin/shunter");
    }
    return Path.of(home);
  }

  public static String readResource(String name) {
    return Tasks.callStep(
        "read resource " + name, () -> IOUtils.resourceToString(name, StandardCharsets.UTF_8));
  }

  public static Path createDirectories(Path directory) {
    Tasks.runStep("create " + directory, () -> Files.createDirectories(directory));
    return directory;
  }

  /** Writes a file, creating its directory. */
  public static Path writeText(Path file, String text) {
    Tasks.runStep("write " + file, () -> PathUtils.createParentDirectories(file));
    return Tasks.callStep("write " + file, () -> Files.writeString(file, text));
  }

  /** Makes a file and its directory entry survive a power loss. */
  public static void syncFile(Path file) throws IOException {
    for (Path path : List.of(file, file.toAbsolutePath().getParent())) {
      try (FileChannel channel = FileChannel.open(path)) {
        channel.force(true);
      }
    }
  }

  /** Deletes a file or directory tree if it exists, without following symbolic links. */
  public static void deleteRecursively(Path path) {
    if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      Tasks.runStep("delete " + path, () -> PathUtils.delete(path));
    }
  }

  /** Runs an action while no other thread or process holds {@code lockFile}. Not reentrant. */
  public static void runWithLock(Path lockFile, Tasks.Action action) {
    synchronized (MONITORS.computeIfAbsent(lockFile.toAbsolutePath(), _ -> new Object())) {
      Tasks.runStep(
          "work under lock " + lockFile,
          () -> {
            try (FileChannel channel =
                FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
              channel.lock();
              action.run();
            }
          });
    }
  }
}
