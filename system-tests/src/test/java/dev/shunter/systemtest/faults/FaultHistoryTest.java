package dev.shunter.systemtest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.faults.FaultsCommand;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** A short {@code bench faults}; its output names each violation, and its logs are kept. */
class FaultHistoryTest {
  @Test
  void historyKeepsEveryPromise() {
    int exitCode =
        new CommandLine(new FaultsCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(listArguments().toArray(String[]::new));
    assertThat(exitCode).isZero();
  }

  @Test
  @KnownBug(id = "KC4", symptom = "failed with exit code 1", isIntermittent = true)
  void historyKeepsEveryPromiseOnTwoCores() {
    Path launcher = LocalFiles.getHomeDirectory().resolve("bin/shunter");
    List<String> command =
        Commands.createCommand(
            "taskset", "--cpu-list", "0,1", launcher, "bench", "faults", listArguments());
    assertThat(Commands.runCommand(command)).doesNotContain("FAIL");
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
