package dev.shunter.server;

import dev.shunter.server.backend.ReloadRejectedException;
import dev.shunter.server.configuration.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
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
  private final Supplier<Set<Path>> files;
  private final Runnable loadAction;
  private final PeriodicTask task;
  private final WriterDetector writers = new WriterDetector();
  private volatile @Nullable String problem;
  private Map<Path, Map<String, Object>> loadedStates;
  private Map<Path, Map<String, Object>> polledStates;
  private long changeNanos = System.nanoTime();
  private long loadNanos;
  private boolean wasLoadIncomplete;

  /** Takes the current state of {@code files} as loaded. */
  FileWatcher(String name, Supplier<Set<Path>> files, Runnable loadAction) {
    this.name = name;
    this.files = files;
    this.loadAction = loadAction;
    task = new PeriodicTask(name + "-watcher");
    loadedStates = readStates();
    polledStates = loadedStates;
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
    Path openFile = writers.findOpenFile(files.get());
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

  /** A change of the mode or the owner shows only in {@code ctime}. */
  private Map<Path, Map<String, Object>> readStates() {
    Map<Path, Map<String, Object>> states = new HashMap<>();
    for (Path file : files.get()) {
      try {
        states.put(file, Files.readAttributes(file, "unix:fileKey,lastModifiedTime,ctime,size"));
      } catch (IOException _) {
        states.put(file, Map.of());
      }
    }
    return states;
  }

  @Override
  public void close() {
    task.close();
    writers.close();
  }
}
