package dev.shunter.systemtest.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A short {@code bench faults}; its output names each violation, and its logs are kept. */
class FaultHistoryTest {
  private static final String WAIT_CHECK = "P3: runs above 3x due to the race or queue";
  private static final Pattern SAFETY_CHECK = Pattern.compile("P1|P4|lost views");

  /** Every other failed check fails this test. */
  @Test
  @KnownBug(id = "KC5", symptom = "^[^\\n]*\\[the waits of single runs]", isIntermittent = true)
  void historyKeepsEveryPromise() throws Exception {
    String output = runFaults(List.of());
    assertThat(output).contains(WAIT_CHECK);
    assertThat(listFailedChecks(output)).allMatch(check -> check.startsWith(WAIT_CHECK));
    assertThat(listFailedChecks(output)).as("the waits of single runs").isEmpty();
  }

  @Test
  @KnownBug(id = "KC4", symptom = "^[^\\n]*\\[the time limits on two cores]", isIntermittent = true)
  void historyKeepsEveryPromiseOnTwoCores() throws Exception {
    String output = runFaults(List.of("taskset", "--cpu-list", "0,1"));
    assertThat(listFailedChecks(output)).noneMatch(SAFETY_CHECK.asPredicate());
    assertThat(output)
        .as("the time limits on two cores")
        .contains(WAIT_CHECK)
        .doesNotContain("FAIL");
  }

  private static String runFaults(List<String> commandPrefix) throws Exception {
    Path launcher = LocalFiles.getHomeDirectory().resolve("bin/shunter");
    Process process =
        new ProcessBuilder(
                Commands.createCommand(commandPrefix, launcher, "bench", "faults", listArguments()))
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader(UTF_8).readAllAsString();
    int exitCode = process.waitFor();
    System.out.println(output);
    if (output.contains(WAIT_CHECK) && listFailedChecks(output).isEmpty()) {
      assertThat(exitCode).as("the exit code after all checks have passed").isZero();
    }
    return output;
  }

  private static List<String> listFailedChecks(String output) {
    return output.lines().map(String::strip).filter(line -> line.endsWith("FAIL")).toList();
  }

  private static List<String> listArguments() {
    return List.of(
        "--data=" + SharedFixtures.getDataset().directory(),
        "--output=" + SharedFixtures.createDirectory("faults"),
        "--rate=15",
        "--connections=24",
        "--warm-up=4",
        "--fault-duration=5",
        "--faults=partition_backend,pause_majority,empty_disk");
  }
}
