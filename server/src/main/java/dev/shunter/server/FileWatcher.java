package dev.shunter.server;

import com.google.common.collect.Maps;
import dev.shunter.server.backend.ReloadRejectedException;
import dev.shunter.server.configuration.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a set of files again when they change, on its own thread and lock. Thread-safe. */
final class FileWatcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileWatcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(15);

  /** How long changed files must stay unchanged, so that no partial write is loaded. */
  private static final Duration QUIET_PERIOD = Duration.ofMillis(500);

  private final String name;
  private final Runnable loadAction;
  private final PeriodicTask task;
  private final WriterDetector writers = new WriterDetector();
  private volatile @Nullable String problem;
  private Map<Path, Map<String, Object>> loadedStates = new HashMap<>();
  private Map<Path, Map<String, Object>> polledStates = new HashMap<>();
  private long changeNanos = System.nanoTime();
  private long loadNanos;
  private boolean wasLoadIncomplete;

  FileWatcher(String name, Runnable loadAction) {
    this.name = name;
    this.loadAction = loadAction;
    task = new PeriodicTask(name + "-watcher");
  }

  /**
   * Watches {@code file} from now on, and takes its current state as loaded if it is new. The call
   * must precede the first read of {@code file}, so that every later change is detected.
   */
  synchronized void addFile(Path file) {
    polledStates.putIfAbsent(file, loadedStates.computeIfAbsent(file, FileWatcher::readState));
  }

  /** Returns after loading the files that have changed, unless they are still being written. */
  void startWatching() throws InterruptedException {
    writers.startWatching();
    if (pollFiles()) {
      Thread.sleep(QUIET_PERIOD);
      pollFiles();
    }
    task.start(POLL_INTERVAL, this::pollFiles);
  }

  /** Returns why the last load failed, or null if it did not. */
  @Nullable String getProblem() {
    return problem;
  }

  /** Loads the files now, and returns the problem or null. */
  synchronized @Nullable String loadFiles() {
    loadedStates = readStates();
    wasLoadIncomplete = false;
    try {
      requireCompleteFiles();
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
    loadNanos = System.nanoTime();
    return problem;
  }

  /**
   * Throws {@link ConfigurationException} if a file is being written, or was overwritten since the
   * load began. The load action calls this between reading and applying the files.
   */
  synchronized void requireCompleteFiles() {
    Path openFile = writers.findOpenFile(loadedStates.keySet());
    Path file = openFile != null ? openFile : findChangeInPlace(loadedStates, readStates());
    if (file != null) {
      wasLoadIncomplete = true;
      throw new ConfigurationException(file + ": the file is still being written");
    }
  }

  /**
   * A load can fail for a cause outside the files, such as a backend's state, so it is retried.
   *
   * @return whether a change waits for the end of its quiet period
   */
  private synchronized boolean pollFiles() {
    Map<Path, Map<String, Object>> states = readStates();
    long nowNanos = System.nanoTime();
    if (!states.equals(polledStates)) {
      // A replaced file is complete, so a series of replacements does not restart the period.
      if (polledStates.equals(loadedStates) || findChangeInPlace(polledStates, states) != null) {
        changeNanos = nowNanos;
      }
      polledStates = states;
    }
    boolean isRetryDue =
        (writers.findOpenFile(states.keySet()) == null && wasLoadIncomplete)
            || (problem != null && nowNanos - loadNanos > RETRY_INTERVAL.toNanos());
    if (nowNanos - changeNanos >= QUIET_PERIOD.toNanos()
        && (isRetryDue || !states.equals(loadedStates))) {
      loadFiles();
      return false;
    }
    return !states.equals(loadedStates);
  }

  private static @Nullable Path findChangeInPlace(
      Map<Path, Map<String, Object>> earlierStates, Map<Path, Map<String, Object>> states) {
    for (Map.Entry<Path, Map<String, Object>> state : states.entrySet()) {
      Map<String, Object> previous = earlierStates.getOrDefault(state.getKey(), state.getValue());
      if (!previous.equals(state.getValue())
          && (previous.isEmpty()
              || Objects.equals(previous.get("fileKey"), state.getValue().get("fileKey")))) {
        return state.getKey();
      }
    }
    return null;
  }

  private Map<Path, Map<String, Object>> readStates() {
    return new HashMap<>(Maps.toMap(loadedStates.keySet(), FileWatcher::readState));
  }

  /**
   * A change of the mode or the owner shows only in {@code ctime}. The times of a pipe are omitted,
   * since its writer changes them during the load.
   */
  private static Map<String, Object> readState(Path file) {
    try {
      return Files.readAttributes(
          file,
          Files.isRegularFile(file) ? "unix:fileKey,lastModifiedTime,ctime,size" : "unix:fileKey");
    } catch (IOException _) {
      return Map.of();
    }
  }

  @Override
  public void close() {
    task.close();
    writers.close();
  }
}
