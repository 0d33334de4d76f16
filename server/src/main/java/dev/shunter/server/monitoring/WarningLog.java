package dev.shunter.server.monitoring;

import dev.shunter.core.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each of a node's warnings once, when it appears. */
public final class WarningLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarningLog.class);

  private final PeriodicTask task = new PeriodicTask("warnings");
  private List<String> loggedWarnings = List.of();

  public WarningLog(Supplier<List<String>> warnings) {
    task.start(Duration.ofSeconds(1), () -> logNewWarnings(warnings.get()));
  }

  private void logNewWarnings(List<String> warnings) {
    warnings.stream().filter(warning -> !loggedWarnings.contains(warning)).forEach(LOGGER::warn);
    loggedWarnings = warnings;
  }

  @Override
  public void close() {
    task.close();
  }
}
