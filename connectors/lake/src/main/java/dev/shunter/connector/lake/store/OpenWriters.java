package dev.shunter.connector.lake.store;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/**
 * The files that a process has open for writing, according to Linux's {@code /proc}. That shows
 * only the processes of this machine, container and user. Thread-safe.
 */
final class OpenWriters {
  /** Limits the scans for a file that stays open. */
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(100);

  private static final int MAXIMUM_VERSION_COUNT = 50_000;

  private final Cache<FileVersion, Boolean> closedVersions =
      Caffeine.newBuilder().maximumSize(MAXIMUM_VERSION_COUNT).executor(Runnable::run).build();

  private Instant scanTime = Instant.MIN;

  /** By real path, the descriptors that were open for writing at some time after the scan began. */
  private ListMultimap<Path, Path> descriptorsByPath = ImmutableListMultimap.of();

  /** Tests, without I/O, whether the file is known to have had no writer after its change time. */
  boolean isKnownClosed(FileVersion version) {
    return closedVersions.getIfPresent(version) != null;
  }

  /**
   * Tests whether {@code file} has had an unfinished writer ever since the change time of {@code
   * version}.
   */
  boolean hasWriter(Path file, FileVersion version) {
    try {
      Path realPath = file.toRealPath();
      List<Path> descriptors = findDescriptors(realPath, version.changeTime());
      if (!descriptors.isEmpty() && !isPublished(realPath, version, descriptors)) {
        return true;
      }
      closedVersions.put(version, true);
    } catch (IOException _) {
      // The read of the file reports the failure.
    }
    return false;
  }

  /**
   * Tests whether each writer is at the end of the file, and the directory has changed since the
   * last write, as a rename changes it. A writer in place can pause only before the end.
   */
  private static boolean isPublished(Path file, FileVersion version, List<Path> descriptors) {
    try {
      if (Files.getLastModifiedTime(requireNonNull(file.getParent()))
          .toInstant()
          .isBefore(version.modificationTime())) {
        return false;
      }
      String endPosition = "pos:\t" + Files.size(file);
      for (Path descriptor : descriptors) {
        Path information =
            requireNonNull(descriptor.getParent())
                .resolveSibling("fdinfo")
                .resolve(descriptor.getFileName());
        if (!Files.readAllLines(information).contains(endPosition)) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      // The next scan omits a descriptor that has been closed.
      return false;
    }
  }

  private synchronized List<Path> findDescriptors(Path realPath, Instant changeTime) {
    Instant now = Instant.now();
    if (descriptorsByPath.containsKey(realPath)
        ? Duration.between(scanTime, now).abs().compareTo(SCAN_INTERVAL) >= 0
        : !scanTime.isAfter(changeTime.plus(DirectoryStore.TIME_RESOLUTION))) {
      descriptorsByPath = scanProcesses();
      scanTime = now;
    }
    return descriptorsByPath.get(realPath);
  }

  /** Follows no descriptor, since its file system may hang. */
  private static ListMultimap<Path, Path> scanProcesses() {
    ImmutableListMultimap.Builder<Path, Path> paths = ImmutableListMultimap.builder();
    for (File process : listFiles(new File("/proc"))) {
      if (Character.isDigit(process.getName().charAt(0))) {
        for (File descriptor : listFiles(new File(process, "fd"))) {
          addWrittenPath(descriptor.toPath(), paths);
        }
      }
    }
    return paths.build();
  }

  /** The permissions of a descriptor's link are its access mode. */
  private static void addWrittenPath(
      Path descriptor, ImmutableListMultimap.Builder<Path, Path> paths) {
    try {
      Path target = Files.readSymbolicLink(descriptor);
      if (target.isAbsolute()
          && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE)) {
        paths.put(target, descriptor);
      }
    } catch (IOException _) {
      // The descriptor was closed during the scan.
    }
  }

  /** Returns no file for a process that has ended, or that belongs to another user. */
  private static File[] listFiles(File directory) {
    return Objects.requireNonNullElse(directory.listFiles(), new File[0]);
  }
}
