package dev.shunter.server.backend;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.PreferredHostConnector;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.PrimaryTrackingConnector.FailedHost;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.testing.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a planner tells a peer that has lost a backend's host, after a reload of that backend. */
class FailoverHostReloadTest {
  private static final Endpoint FIRST_HOST = new Endpoint("localhost", 1, null);

  @TempDir Path directory;

  @Test
  @KnownBug(id = "OPS1603", symptom = "the host is in use after the reload")
  void confirmsAHostThatItHasReadSinceBeforeAReload() throws Exception {
    FailoverBackend backend = new FailoverBackend();
    String configuration = BASE_CONFIGURATION + "  stock: {type: failover, password: first}\n";
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend(), backend);
        Connection connection = node.connect("admin")) {
      runSql(connection, "TABLE stock.orders");
      long outageStartNanos = System.nanoTime();
      assertThat(backend.isReadingSince(outageStartNanos)).isTrue();

      // An outage has a resolution of milliseconds.
      Thread.sleep(100);
      node.writeConfiguration(configuration.replace("password: first", "password: second"));
      runSql(connection, "SELECT pg_reload_conf()");

      assertThat(backend.isReadingSince(outageStartNanos))
          .as("the host is in use after the reload")
          .isTrue();
    }
  }

  /** Has two hosts that always respond. */
  private static final class FailoverBackend implements ConnectorFactory<MemoryBackend.Keys> {
    private volatile PrimaryTrackingConnector latestConnector;

    @Override
    public String getType() {
      return "failover";
    }

    @Override
    public Class<MemoryBackend.Keys> getConfigurationClass() {
      return MemoryBackend.Keys.class;
    }

    @Override
    public Connector createConnector(String backendName, MemoryBackend.Keys keys) {
      latestConnector =
          (PrimaryTrackingConnector)
              PreferredHostConnector.createConnector(
                  backendName,
                  List.of(FIRST_HOST, new Endpoint("localhost", 2, null)),
                  _ -> new MemoryBackend().createConnector(backendName, keys));
      return latestConnector;
    }

    boolean isReadingSince(long startNanos) {
      long outageMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
      return latestConnector.isReadingHost(new FailedHost(FIRST_HOST.toString(), outageMillis));
    }
  }
}
