package dev.shunter.systemtest.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.HostAssignment;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code bench peak} on a sandbox whose machines are loopback addresses. */
final class SeveralMachinesTest {
  private static final String SERVER_HOST = "127.0.0.2";
  private static final String DRIVER_HOST = "127.0.0.3";

  private final Path directory = SharedFixtures.createDirectory("machines");
  private final int firstPort = PortAllocator.allocateRange(12);

  @Test
  void measuresAndChecksTwiceWithTheReferenceOfAnotherMachine() {
    try (Sandbox _ = startMachine(SERVER_HOST);
        Sandbox driver = startMachine(DRIVER_HOST)) {
      for (String engine : List.of("postgresql", "duckdb")) {
        String output =
            Commands.runCommand(
                Commands.createCommand(
                    LocalFiles.getHomeDirectory().resolve("bin/shunter"),
                    List.of("bench", "peak", "--target=postgresql", "--mix=stationary"),
                    List.of("--rate=100", "--connections=4", "--warm-up=0", "--duration=2"),
                    List.of("--profile=0", "--reference=" + engine),
                    "--dir=" + driver.getDirectory()));
        assertThat(output)
            .containsPattern(SERVER_HOST + " reference +\\d")
            .containsPattern(" errors=0 checked_answers=[1-9]\\d+ wrong_answers=0 ")
            .containsPattern(" engine_cpu_ms_per_query=\\d")
            .doesNotContain("Loading all tables");
      }
    }
  }

  /** The backends' machine is never started, since the reference is the target. */
  private Sandbox startMachine(String host) {
    return Sandbox.up(
        SandboxOptions.createBuilder(directory.resolve(host))
            .plannerCount(0)
            .scale(0.01)
            .port(firstPort)
            .hosts(
                new HostAssignment(List.of(SERVER_HOST), List.of("127.0.0.4"), host, SERVER_HOST))
            .build());
  }
}
