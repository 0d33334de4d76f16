package dev.shunter.server;

import dev.shunter.access.reload.LiveConfiguration;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.server.monitoring.Logging;
import dev.shunter.server.monitoring.Logging.LogQueue;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import sun.misc.Signal;

/** Runs a planner node until it receives SIGTERM or SIGINT. */
@Command(name = "server", description = "Runs a planner node.")
final class ServerCommand implements Callable<Integer> {
  /** The time for closing the components, after the clients' {@code node.shutdown_timeout}. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(15);

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "The YAML file.")
  @SuppressWarnings("NullAway.Init")
  private Path configurationFile;

  @Option(
      names = "--warm-up-timeout",
      paramLabel = "SECONDS",
      defaultValue = "${env:SHUNTER_WARM_UP_TIMEOUT:-15}",
      description = "The time from the process's start at which the warm-up ends; 0 omits it.")
  private int warmUpTimeoutSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // A reload that is requested during the start runs after it.
    CompletableFuture<LiveConfiguration> startedConfiguration = new CompletableFuture<>();
    Signal.handle(new Signal("HUP"), _ -> startedConfiguration.join().reload());
    LiveConfiguration configuration =
        new LiveConfiguration(new ConfigurationLoader(configurationFile));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) ->
            LoggerFactory.getLogger(ServerCommand.class)
                .error("Thread {} failed", thread, failure));
    CountDownLatch stopRequest = new CountDownLatch(1);
    Signal.handle(new Signal("TERM"), _ -> stopRequest.countDown());
    Signal.handle(new Signal("INT"), _ -> stopRequest.countDown());
    Instant processStartTime =
        Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime());
    Duration exitTimeout =
        configuration.getConfiguration().node().shutdownTimeout().plus(CLOSE_TIMEOUT);
    LogQueue logQueue = Logging.applySettings(configuration.getConfiguration().log());
    try (logQueue;
        PlannerNode node =
            PlannerNode.start(configuration, processStartTime.plusSeconds(warmUpTimeoutSeconds))) {
      startedConfiguration.complete(configuration);
      stopRequest.await();
      Thread.ofPlatform()
          .daemon()
          .name("exit-timeout")
          .start(() -> haltAfterTimeout(exitTimeout, logQueue));
      node.drainConnections();
    }
    return 0;
  }

  /** A hung disk blocks the close of any component that writes, and possibly the log. */
  private static void haltAfterTimeout(Duration timeout, LogQueue logQueue) {
    try {
      Thread.sleep(timeout);
      Thread.ofPlatform()
          .start(
              () -> {
                LoggerFactory.getLogger(ServerCommand.class)
                    .error(
                        "The shutdown has not ended within {} s; a disk may hang",
                        timeout.toSeconds());
                logQueue.close();
              })
          .join(Duration.ofSeconds(1));
      Runtime.getRuntime().halt(1);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
