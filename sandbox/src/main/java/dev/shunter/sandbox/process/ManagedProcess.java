package dev.shunter.sandbox.process;

import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.input.ReversedLinesFileReader;
import org.jspecify.annotations.Nullable;

/**
 * A detached server process. Its identity and log are kept in a directory, so any later command can
 * control it.
 */
public final class ManagedProcess {
  /** Job control puts the process in its own group, which terminal signals do not reach. */
  private static final String LAUNCH_SCRIPT =
      "set -m; cd \"$1\" || exit; log=$2; shift 2; \"$@\" </dev/null >>\"$log\" 2>&1 & echo $!";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final int REPORTED_LOG_LINE_COUNT = 15;

  /** JVMs derive a start time from the boot time, which they may round differently. */
  private static final long START_TIME_TOLERANCE_MILLIS = 5000;

  /** The index of {@code starttime} among the fields of /proc/PID/stat that follow the command. */
  private static final int START_TICKS_FIELD_INDEX = 19;

  /**
   * The start time distinguishes the process from a later one that reuses its id.
   *
   * @param bootRelativeStart unlike {@code startMillis}, independent of the wall clock; null if
   *     unknown
   */
  private record Identity(long pid, long startMillis, @Nullable String bootRelativeStart) {
    boolean matchesProcess(ProcessHandle handle) {
      return bootRelativeStart != null
          ? bootRelativeStart.equals(readBootRelativeStart(pid))
          : Math.abs(getStartMillis(handle) - startMillis) <= START_TIME_TOLERANCE_MILLIS;
    }
  }

  private final String name;
  private final Path directory;

  public ManagedProcess(String name, Path directory) {
    this.name = name;
    this.directory = directory.toAbsolutePath();
  }

  public Path getLogFile() {
    return directory.resolve("output.log");
  }

  /** Returns the id of the latest launch, or 0 if there was none. */
  public long getPid() {
    return readIdentity().map(Identity::pid).orElse(0L);
  }

  public boolean isRunning() {
    return findHandle().isPresent();
  }

  /** Returns whether the process has ended within {@code timeout}. */
  public boolean waitUntilEnded(Duration timeout) {
    waitUntilExited(findHandle().stream().toList(), timeout);
    return !isRunning();
  }

  /** Starts the command, which must exec the server so that the process id stays valid. */
  public void launch(List<String> command) {
    LocalFiles.createDirectories(directory);
    String output =
        Commands.runCommand(
            Commands.createCommand(
                "bash", "-c", LAUNCH_SCRIPT, "bash", directory, getLogFile(), command));
    long pid =
        output
            .lines()
            .filter(line -> line.matches("\\d+"))
            .mapToLong(Long::parseLong)
            .findFirst()
            .orElseThrow();
    long startMillis = ProcessHandle.of(pid).map(ManagedProcess::getStartMillis).orElse(0L);
    Json.writeFile(getIdentityFile(), new Identity(pid, startMillis, readBootRelativeStart(pid)));
  }

  /** Repeats {@code probe} until it returns normally; reports the log if the process exits. */
  public void waitUntilReady(Tasks.Action probe) {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      try {
        probe.run();
        return;
      } catch (Exception exception) {
        sleepBriefly();
        if (!isRunning()) {
          throw createLogError("exited during startup", exception);
        }
        if (System.nanoTime() > deadlineNanos) {
          throw createLogError(
              "is not ready after " + START_TIMEOUT.toSeconds() + " s (" + exception + ")",
              exception);
        }
      }
    }
  }

  /** Runs a step against the started server; if the server has exited, the error shows its log. */
  public void runMonitored(String purpose, Tasks.Action step) {
    try {
      Tasks.runStep(purpose, step);
    } catch (SandboxException exception) {
      boolean isReported = String.valueOf(exception.getMessage()).contains(getLogFile().toString());
      throw isReported || getPid() == 0 || isRunning()
          ? exception
          : createLogError("exited (" + exception.getMessage() + ")", exception);
    }
  }

  /** Sends a signal, such as {@code STOP}, to the process and its descendants. */
  public void signalTree(String signal) {
    ProcessHandle handle =
        findHandle().orElseThrow(() -> new SandboxException(name + " is not running"));
    sendSignal(signal, List.of(handle));
    sendSignal(signal, handle.descendants().toList());
  }

  /** Requests a shutdown with {@code signal}, and kills what has not exited after a timeout. */
  public void stop(String signal) {
    findHandle()
        .ifPresent(
            handle -> {
              List<ProcessHandle> descendants = handle.descendants().toList();
              sendSignal(signal, List.of(handle));
              sendSignal("CONT", List.of(handle));
              sendSignal("CONT", descendants);
              waitUntilExited(List.of(handle), STOP_TIMEOUT);
              killAll(descendants);
            });
    kill();
  }

  /** Ends the process and its descendants with SIGKILL, and waits for their exit. */
  public void kill() {
    findHandle()
        .ifPresent(
            handle -> {
              List<ProcessHandle> descendants = handle.descendants().toList();
              killAll(List.of(handle));
              killAll(descendants);
            });
  }

  private Optional<ProcessHandle> findHandle() {
    return readIdentity()
        .flatMap(
            identity ->
                ProcessHandle.of(identity.pid())
                    .filter(ManagedProcess::isExecuting)
                    .filter(identity::matchesProcess));
  }

  private Optional<Identity> readIdentity() {
    return Optional.of(getIdentityFile())
        .filter(Files::exists)
        .map(file -> Json.readFile(file, Identity.class));
  }

  private Path getIdentityFile() {
    return directory.resolve("process.json");
  }

  private SandboxException createLogError(String problem, Exception cause) {
    String logTail =
        Tasks.callStep(
            "read " + getLogFile(),
            () -> {
              try (ReversedLinesFileReader reader =
                  ReversedLinesFileReader.builder()
                      .setPath(getLogFile())
                      .setCharset(StandardCharsets.UTF_8)
                      .get()) {
                return reader.toString(REPORTED_LOG_LINE_COUNT);
              }
            });
    return new SandboxException(
        name + " " + problem + "; " + getLogFile() + " ends with:\n" + logTail.stripTrailing(),
        cause);
  }

  /**
   * Excludes zombies, which count as alive. An exiting process loses its command before it closes
   * its sockets, so it counts until its last thread is a zombie.
   */
  private static boolean isExecuting(ProcessHandle handle) {
    if (!handle.isAlive() || handle.info().command().isPresent()) {
      return handle.isAlive();
    }
    try {
      List<String> status =
          Files.readAllLines(Path.of("/proc", Long.toString(handle.pid()), "status"));
      return !status.containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns the id of the boot and the clock ticks from it to the start, or null after the exit.
   */
  private static @Nullable String readBootRelativeStart(long pid) {
    try {
      String status =
          Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
          + " "
          + fields[START_TICKS_FIELD_INDEX];
    } catch (IOException _) {
      return null;
    }
  }

  private static long getStartMillis(ProcessHandle handle) {
    return handle.info().startInstant().map(Instant::toEpochMilli).orElse(0L);
  }

  private static void sendSignal(String signal, List<ProcessHandle> handles) {
    // A process may exit before the signal arrives, which is not an error.
    Commands.runCommand(
        Commands.createCommand(
            "bash",
            "-c",
            "kill -s \"$@\" || true",
            "bash",
            signal,
            handles.stream().map(ProcessHandle::pid).toList()));
  }

  private static void killAll(List<ProcessHandle> handles) {
    handles.forEach(ProcessHandle::destroyForcibly);
    waitUntilExited(handles, STOP_TIMEOUT);
  }

  private static void waitUntilExited(List<ProcessHandle> handles, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (handles.stream().anyMatch(ManagedProcess::isExecuting)
        && System.nanoTime() < deadlineNanos) {
      sleepBriefly();
    }
  }

  private static void sleepBriefly() {
    Tasks.runStep("wait for a process", () -> Thread.sleep(POLL_INTERVAL));
  }
}
