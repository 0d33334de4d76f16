package dev.shunter.systemtest.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Conditions;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Signals to a planner that is still starting. */
class StartSignalTest {
  private static final String CONFIGURATION =
      """
      listen: {port: 0}
      console: {port: 0}
      backends:
        sales: {type: postgresql, host: 127.0.0.1, port: %d, database: sales, user: reader}
      """;

  @TempDir Path directory;

  /** ADM13. The start waits for the first discovery of a backend that does not answer. */
  @Test
  void reloadsAfterTheStart() throws Exception {
    Path log = directory.resolve("server.log");
    try (ServerSocket backend = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      backend.setSoTimeout(120_000);
      Path file =
          Files.writeString(
              directory.resolve("shunter.yaml"), CONFIGURATION.formatted(backend.getLocalPort()));
      Path launcher = LocalFiles.getHomeDirectory().resolve("bin/shunter");
      Process server =
          new ProcessBuilder(
                  Commands.createCommand(
                      "env", "--default-signal=HUP", launcher, "server", "--config", file))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try (Socket _ = backend.accept()) {
        Commands.runCommand(Commands.createCommand("bash", "-c", "kill -s HUP " + server.pid()));
        Conditions.waitUntil(
            "the planner has reloaded or exited",
            Duration.ofSeconds(120),
            () ->
                !server.isAlive() || Files.readString(log).contains("Reloaded the configuration"));
        assertThat(server.isAlive()).isTrue();
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
  }
}
