package dev.shunter.sandbox.command;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.write.Commit;
import dev.shunter.sandbox.write.Writers;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code sandbox write} command. */
@Command(name = "write", description = "Writes to every table of the backends until stopped.")
final class WriteCommand implements Callable<Integer> {
  private static final int REPORT_INTERVAL_SECONDS = 10;

  @Mixin private DirectoryOption directory = new DirectoryOption();

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Stops after this time, and exits with 1 if a commit failed.")
  private long durationSeconds = Long.MAX_VALUE;

  @Override
  public Integer call() throws InterruptedException {
    if (durationSeconds < 1) {
      throw new SandboxException("--duration must be positive, but is " + durationSeconds);
    }
    Sandbox sandbox = directory.attachSandbox();
    Queue<Commit> commits = new ConcurrentLinkedQueue<>();
    boolean hasFailed = false;
    try (var _ =
        new Writers(sandbox, sandbox.completeDataset(), sandbox::openWriteSession, commits::add)) {
      System.out.println("Writing. Each line counts the commits since the previous one.");
      for (long seconds = durationSeconds; seconds > 0; seconds -= REPORT_INTERVAL_SECONDS) {
        Thread.sleep(Duration.ofSeconds(Math.min(seconds, REPORT_INTERVAL_SECONDS)));
        Map<String, Integer> counts = new TreeMap<>();
        Map<String, String> failures = new TreeMap<>();
        for (Commit commit = commits.poll(); commit != null; commit = commits.poll()) {
          if (commit.failure() instanceof String failure) {
            failures.put(commit.backend(), failure);
          } else {
            counts.merge(commit.label(), 1, Integer::sum);
          }
        }
        System.out.println(counts);
        failures.forEach(
            (backend, failure) ->
                System.err.println("warning: cannot write to " + backend + ": " + failure));
        hasFailed |= !failures.isEmpty();
      }
    }
    return hasFailed ? 1 : 0;
  }
}
