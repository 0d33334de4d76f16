package dev.shunter.server.session;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query that starts with an outdated record of its backend's accepted primary. */
class PrimaryChangeTest {
  @TempDir Path directory;

  @Test
  void repeatsAQueryThatReadAFormerPrimary() throws Exception {
    FailoverBackend backend = new FailoverBackend();
    String configuration =
        BASE_CONFIGURATION + "  stock: {type: failover}\nexploration: {query_share: 0}\n";
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend(), backend);
        Connection session = node.connect("admin")) {
      TestNode.waitUntil(() -> assertThat(backend.store.isWritable()).isTrue());
      backend.readsFormerPrimary.set(true);

      assertThat(runSql(session, "TABLE stock.orders")).hasSize(MemoryBackend.ROW_COUNT);
      assertThat(backend.store.getPrimaries()).hasSize(1);
    }
  }

  /** Its former primary has no rows, and the planner gets the newer record while it reads that. */
  private static final class FailoverBackend implements ConnectorFactory<MemoryBackend.Keys> {
    final AtomicBoolean readsFormerPrimary = new AtomicBoolean();
    volatile PrimaryStore store;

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
      Connector connector = new MemoryBackend().createConnector(backendName, keys);
      return Reflection.newProxy(
          PrimaryTrackingConnector.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "setPrimaryStore" -> {
                  store = (PrimaryStore) arguments[0];
                  yield null;
                }
                case "setPeerCheck" -> null;
                case "openSession" -> wrapSession(method.invoke(connector, arguments));
                default -> method.invoke(connector, arguments);
              });
    }

    private BackendSession wrapSession(Object session) {
      return Reflection.newProxy(
          BackendSession.class,
          (_, method, arguments) -> {
            if (method.getName().equals("executeFragment") && readsFormerPrimary.getAndSet(false)) {
              store.replacePrimaries(List.of(), List.of(new Primary("standby:5432", 1, 2, 3)));
              return null;
            }
            return method.invoke(session, arguments);
          });
    }
  }
}
