package dev.shunter.server.warmup;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.shunter.engine.warmup.WarmUp;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class WarmUpTest {
  /** Without a budget, no probe reads a table. */
  private static final String CONFIGURATION =
      BASE_CONFIGURATION
          + """
        failing: {type: memory, password: restricted}
      exploration: {query_share: 0, query_burst: 0, busy_share: 0}
      """;

  private final MemoryBackend backend = new MemoryBackend();

  @Test
  void readsOnlyIndexedTablesAndRecordsNothing(@TempDir Path directory) throws Exception {
    backend.indexedTableNames = List.of("orders");
    ListAppender<ILoggingEvent> log = new ListAppender<>();
    log.start();
    Logger logger = (Logger) LoggerFactory.getLogger(WarmUp.class);
    logger.setLevel(Level.INFO);
    logger.addAppender(log);
    try (TestNode node = new TestNode(directory, CONFIGURATION, Duration.ofMinutes(2), backend);
        Connection connection = node.connect("admin")) {
      assertThat(backend.scannedTableNames.count("sales.orders")).isGreaterThan(1);
      assertThat(backend.scannedTableNames).doesNotContain("sales.salaries");
      assertThat(backend.scannedTableNames.count("failing.orders")).isEqualTo(1);
      // The one failure is the read of failing.orders.
      assertThat(log.list)
          .extracting(ILoggingEvent::getFormattedMessage)
          .singleElement(STRING)
          .endsWith("queries ran, and 1 failed");
      for (String view : List.of("queries", "plans", "tables", "costs")) {
        assertThat(runSql(connection, "TABLE shunter." + view)).as(view).isEmpty();
      }
      assertThat(runSql(connection, "SELECT observation_count FROM shunter.budget"))
          .containsOnly("0");
    } finally {
      logger.detachAppender(log);
      logger.setLevel(null);
    }
  }
}
