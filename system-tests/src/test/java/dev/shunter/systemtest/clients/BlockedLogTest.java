package dev.shunter.systemtest.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Conditions;
import dev.shunter.systemtest.support.Queries;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A planner whose standard error is a pipe to this process. */
class BlockedLogTest {
  private static final String CONFIGURATION =
      """
      listen: {port: %d}
      console: {port: 0}
      log: {format: %s}
      backends:
        lake: {type: lake, location: lake}
      """;

  @TempDir Path directory;

  /** HIST1000 */
  @ParameterizedTest
  @ValueSource(strings = {"text", "json"})
  void answersWhileThePipeIsFullAndWritesEveryLineBeforeItsExit(String format) throws Exception {
    int port = PortAllocator.allocateRange(1);
    String url =
        "jdbc:postgresql://127.0.0.1:%d/shunter?user=admin&socketTimeout=60".formatted(port);
    Process server = startServer(port, format);
    try {
      Conditions.waitUntil("the planner answers", Duration.ofSeconds(120), () -> canConnect(url));
      fillErrorPipe(server);

      try (Connection connection = DriverManager.getConnection(url)) {
        assertThat(Queries.readRows(connection, "SELECT pg_reload_conf()")).hasSize(1);
      }
      // Unlike Process.destroy, this leaves the pipe open.
      server.toHandle().destroy();
      Conditions.waitUntil("the planner drains", Duration.ofSeconds(120), () -> !canConnect(url));

      assertThat(readLog(server))
          .containsSubsequence("Reloaded the configuration", "Draining connections", "Stopped");
      assertThat(server.waitFor()).isZero();
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void writesTheErrorOfAFailedStartAfterTheLog() throws Exception {
    try (ServerSocket occupied = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Process server = startServer(occupied.getLocalPort(), "text");
      try {
        String log = readLog(server);

        assertThat(log).contains(" INFO ");
        assertThat(log.lines().toList().getLast()).contains(":" + occupied.getLocalPort());
        assertThat(server.waitFor()).isOne();
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
  }

  private Process startServer(int port, String format) throws IOException {
    Files.createDirectory(directory.resolve("lake"));
    Path file =
        Files.writeString(directory.resolve("shunter.yaml"), CONFIGURATION.formatted(port, format));
    Path launcher = LocalFiles.getHomeDirectory().resolve("bin/shunter");
    return new ProcessBuilder(Commands.createCommand(launcher, "server", "--config", file)).start();
  }

  /** dd fails at the first byte that the pipe does not accept. */
  private static void fillErrorPipe(Process server) throws Exception {
    String output = "of=/proc/%d/fd/2".formatted(server.pid());
    Process writer =
        new ProcessBuilder(
                "env", "LC_ALL=C", "dd", "if=/dev/zero", output, "bs=1", "oflag=nonblock")
            .start();
    assertThat(readLog(writer)).contains("error writing");
  }

  private static String readLog(Process process) throws IOException {
    return new String(process.getErrorStream().readAllBytes(), UTF_8);
  }

  private static boolean canConnect(String url) {
    try (Connection _ = DriverManager.getConnection(url)) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
