package dev.shunter.access.reload;

import com.google.common.collect.Maps;
import dev.shunter.catalog.backend.ReloadRejectedException;
import dev.shunter.configuration.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A set of files that are loaded together, and only on request: nothing in a file tells whether its
 * writer has finished. Thread-safe.
 */
final class LoadedFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadedFiles.class);

  private final String name;
  private final Map<Path, Map<String, Object>> loadedStates = new ConcurrentHashMap<>();
  private volatile @Nullable String problem;

  LoadedFiles(String name) {
    this.name = name;
  }

  /** Must precede the read of {@code file}, so that every later change is detected. */
  void addFile(Path file) {
    loadedStates.computeIfAbsent(file, LoadedFiles::readState);
  }

  /** Returns why the last reload failed, or null if it did not. */
  @Nullable String getProblem() {
    return problem;
  }

  /** Runs {@code loadAction}, which adds its files, and returns the problem or null. */
  synchronized @Nullable String reloadFiles(Runnable loadAction) {
    loadedStates.clear();
    try {
      loadAction.run();
      problem = null;
      LOGGER.info("Reloaded the {}", name);
    } catch (RuntimeException exception) {
      problem =
          exception instanceof ConfigurationException
                  || exception instanceof ReloadRejectedException
              ? String.valueOf(exception.getMessage())
              : exception.toString();
      LOGGER.error("A changed file was not applied:\n{}", problem);
    }
    return problem;
  }

  /** Returns the files that have changed since they were last read. */
  Set<Path> findChangedFiles() {
    return new TreeSet<>(
        Maps.filterEntries(loadedStates, file -> !file.getValue().equals(readState(file.getKey())))
            .keySet());
  }

  /** The times of a pipe are omitted, since its writer changes them during the load. */
  private static Map<String, Object> readState(Path file) {
    try {
      return Files.readAttributes(
          file,
          Files.isRegularFile(file) ? "unix:fileKey,lastModifiedTime,ctime,size" : "unix:fileKey");
    } catch (IOException _) {
      return Map.of();
    }
  }
}
