package dev.shunter.bench.faults;

import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Injects faults into the processes of a sandbox with proxies on this machine. */
final class LocalFaults implements FaultSource {
  private static final int CORRUPTED_BYTE_COUNT = 16;

  /** The files are preallocated, so only their first bytes are certain to be in use. */
  private static final int CORRUPTED_PREFIX_LENGTH = 32 << 10;

  private final Sandbox sandbox;
  private final OutageRecorder recorder;
  private final Deque<FaultGroup> remainingGroups;
  private final Duration faultDuration;
  private final Random random;
  private final List<String> backends;
  private final List<String> planners;

  LocalFaults(
      Sandbox sandbox,
      OutageRecorder recorder,
      List<FaultGroup> groups,
      Duration faultDuration,
      long seed) {
    this.sandbox = sandbox;
    this.recorder = recorder;
    remainingGroups = new ArrayDeque<>(groups);
    planners =
        new ArrayList<>(
            sandbox.getCluster().planners().stream().map(PlannerDescription::name).toList());
    this.faultDuration = faultDuration;
    random = new Random(seed);
    backends = new ArrayList<>(sandbox.getSpecification().schema().backends().keySet());
    Collections.shuffle(backends, random);
  }

  @Override
  public boolean runNextGroup() throws InterruptedException {
    FaultGroup group = remainingGroups.poll();
    if (group == null) {
      return false;
    }
    List<String> usedProcesses = new ArrayList<>();
    List<Tasks.Action> tasks = new ArrayList<>();
    var previousInjection = new CountDownLatch(0);
    for (FaultKind kind : group.kinds()) {
      List<String> processes = chooseProcesses(kind, usedProcesses);
      usedProcesses.addAll(processes);
      Duration delay = tasks.isEmpty() ? Duration.ZERO : faultDuration.dividedBy(2);
      CountDownLatch trigger = previousInjection;
      var injection = new CountDownLatch(1);
      tasks.add(
          () -> {
            trigger.await();
            Thread.sleep(delay);
            runFault(kind, processes, injection);
          });
      previousInjection = injection;
    }
    Tasks.runConcurrently("run " + group.kinds(), tasks, Tasks.Action::run);
    return true;
  }

  private void runFault(FaultKind kind, List<String> processes, CountDownLatch injection)
      throws InterruptedException {
    OutageRecorder.ActiveFault fault =
        recorder.startFault(kind.createFault(processes, planners.size()));
    try {
      Tasks.runConcurrently("inject " + kind, processes, name -> breakProcess(kind, name));
      if (kind == FaultKind.KILL_ALL_EMPTY_DISK) {
        processes
            .subList(0, getMinoritySize())
            .forEach(name -> LocalFiles.deleteRecursively(getDataDirectory(name)));
      }
    } finally {
      injection.countDown();
    }
    fault.recordInjection();
    Thread.sleep(faultDuration);
    fault.recordRepair();
    Tasks.runConcurrently("repair " + kind, processes, name -> repairProcess(kind, name));
    fault.recordRecovery();
  }

  private void breakProcess(FaultKind kind, String name) throws IOException, InterruptedException {
    switch (kind) {
      case KILL_MINORITY, KILL_MAJORITY, KILL_ALL, KILL_ALL_EMPTY_DISK, KILL_BACKEND ->
          sandbox.kill(name);
      case PAUSE_MINORITY, PAUSE_MAJORITY, PAUSE_BACKEND -> sandbox.pause(name);
      case PARTITION_BACKEND -> sandbox.pause(name + "-proxy");
      case STOP_MINORITY, RESTART_PLANNER, STOP_BACKEND -> sandbox.stop(name);
      case FULL_DISK -> limitFileSize(name, "0");
      case OLD_DISK -> restoreOldDirectory(name);
      case EMPTY_DISK -> {
        sandbox.kill(name);
        LocalFiles.deleteRecursively(getDataDirectory(name));
      }
      case CORRUPT_DISK -> {
        sandbox.kill(name);
        corruptFiles(getDataDirectory(name));
      }
    }
  }

  private void repairProcess(FaultKind kind, String name) {
    switch (kind) {
      case PAUSE_MINORITY, PAUSE_MAJORITY, PAUSE_BACKEND -> sandbox.resume(name);
      case PARTITION_BACKEND -> sandbox.resume(name + "-proxy");
      case FULL_DISK -> limitFileSize(name, "unlimited");
      default -> sandbox.start(name);
    }
  }

  private void restoreOldDirectory(String name) throws IOException, InterruptedException {
    Path directory = getDataDirectory(name);
    Path copy = directory.resolveSibling("old-data");
    sandbox.pause(name);
    PathUtils.copyDirectory(directory, copy);
    sandbox.resume(name);
    Thread.sleep(faultDuration);
    sandbox.kill(name);
    LocalFiles.deleteRecursively(directory);
    Files.move(copy, directory);
  }

  private void corruptFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        // A random subset, because the first damaged file that is read may hide the others.
        if (Files.size(path) > 0 && random.nextBoolean()) {
          byte[] bytes = new byte[CORRUPTED_BYTE_COUNT];
          random.nextBytes(bytes);
          try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(random.nextLong(Math.min(file.length(), CORRUPTED_PREFIX_LENGTH)));
            file.write(bytes);
          }
        }
      }
    }
  }

  private void limitFileSize(String name, String softLimit) {
    Commands.runCommand(
        Commands.createCommand(
            "prlimit", "--pid", getPlanner(name).pid(), "--fsize=" + softLimit + ":"));
  }

  private Path getDataDirectory(String name) {
    return Path.of(getPlanner(name).dataDirectory());
  }

  private PlannerDescription getPlanner(String name) {
    return sandbox.getCluster().planners().stream()
        .filter(planner -> planner.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Chooses among the processes that no earlier fault of the group has. */
  private List<String> chooseProcesses(FaultKind kind, List<String> usedProcesses)
      throws InterruptedException {
    List<String> candidates = new ArrayList<>(orderCandidates(kind.getScope()));
    candidates.removeAll(usedProcesses);
    int processCount =
        switch (kind.getScope()) {
          case BACKEND, PLANNER -> 1;
          case MINORITY -> getMinoritySize();
          case MAJORITY -> planners.size() / 2 + 1;
          case ALL -> planners.size();
        };
    if (candidates.size() < processCount) {
      throw new SandboxException(
          "%s needs %d processes, but its group leaves only %s"
              .formatted(kind, processCount, candidates));
    }
    return candidates.subList(0, processCount);
  }

  private List<String> orderCandidates(FaultKind.Scope scope) throws InterruptedException {
    if (scope == FaultKind.Scope.BACKEND || scope == FaultKind.Scope.PLANNER) {
      List<String> names = scope == FaultKind.Scope.BACKEND ? backends : planners;
      Collections.rotate(names, 1);
      return names;
    }
    List<String> names = new ArrayList<>(planners);
    Collections.shuffle(names, random);
    if (scope != FaultKind.Scope.MAJORITY) {
      Collections.swap(names, 0, names.indexOf(recorder.readLeader()));
    }
    return names;
  }

  private int getMinoritySize() {
    return (planners.size() - 1) / 2;
  }
}
