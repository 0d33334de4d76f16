package dev.shunter.systemtest.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A short {@code bench faults}; its output names each violation, and its logs are kept.
 *
 * <p>LIM32: the machine's load decides the discarded time, and a run's ratio to its median. {@code
 * PlanSimulationTest} checks both in virtual time.
 */
class FaultHistoryTest {
  private static final String DISCARD_CHECK = "P3: discarded time above 2x the proven bound";
  private static final String ERROR_CHECK = "P5: unexplained errors";
  private static final String LATE_REFUSAL_RULE =
      "\ta running planner refuses within 5 s what it cannot answer\t";

  private record Outcome(int exitCode, List<String> failedChecks, List<String> violations) {}

  @Test
  @KnownBug(id = "KC4", symptom = "^[^\\n]*\\[the discarded time]", isIntermittent = true)
  void historyKeepsEveryPromise() throws Exception {
    Outcome outcome = runFaults(List.of());
    assertThat(outcome.failedChecks).allMatch(check -> check.startsWith(DISCARD_CHECK));
    assertThat(outcome.failedChecks).as("the discarded time").isEmpty();
    assertThat(outcome.exitCode).isZero();
  }

  /**
   * Of all violations, only a late refusal is expected; a query that never ends breaks another
   * rule.
   */
  @Test
  @KnownBug(
      id = "KC4, HIST311",
      symptom = "^[^\\n]*\\[the discarded time or a late refusal]",
      isIntermittent = true)
  void historyKeepsEveryPromiseOnTwoCores() throws Exception {
    Outcome outcome = runFaults(List.of("taskset", "--cpu-list", selectTwoCores()));
    assertThat(outcome.violations).allMatch(violation -> violation.contains(LATE_REFUSAL_RULE));
    assertThat(outcome.failedChecks)
        .allMatch(check -> check.startsWith(DISCARD_CHECK) || check.startsWith(ERROR_CHECK));
    assertThat(outcome.failedChecks).as("the discarded time or a late refusal").isEmpty();
    assertThat(outcome.exitCode).isZero();
  }

  /** Returns the first two cores of this process, since other tests use the remaining groups. */
  private static String selectTwoCores() throws IOException {
    String allowedCores =
        Files.readString(Path.of("/proc/self/status"))
            .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
    return Stream.of(allowedCores.split(","))
        .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
        .flatMapToInt(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()))
        .limit(2)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(","));
  }

  private static Outcome runFaults(List<String> commandPrefix) throws Exception {
    Path outputDirectory = SharedFixtures.createDirectory("faults");
    Path launcher = LocalFiles.getHomeDirectory().resolve("bin/shunter");
    Process process =
        new ProcessBuilder(
                Commands.createCommand(
                    commandPrefix, launcher, "bench", "faults", listArguments(outputDirectory)))
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader(UTF_8).readAllAsString();
    int exitCode = process.waitFor();
    System.out.println(output);
    assertThat(output).contains("P3: pinned twins");
    return new Outcome(
        exitCode,
        listFailedChecks(output),
        Files.readAllLines(outputDirectory.resolve("violations.tsv")));
  }

  private static List<String> listFailedChecks(String output) {
    return output.lines().map(String::strip).filter(line -> line.endsWith("FAIL")).toList();
  }

  private static List<String> listArguments(Path outputDirectory) {
    return List.of(
        "--data=" + SharedFixtures.getDataset().directory(),
        "--output=" + outputDirectory,
        "--copy-share=0.1",
        "--rate=15",
        "--connections=24",
        "--warm-up=4",
        "--fault-duration=5",
        "--faults=partition_backend,pause_majority,empty_disk");
  }
}
