package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.core.catalog.Table;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** REV4. A cached template, and so its plans, is reused while its tables are unchanged. */
class CatalogReuseTest {
  @Test
  void keepsAnUnchangedTableInADiscoveryOfANewTable(@TempDir Path directory) throws Exception {
    MemoryBackend engine = new MemoryBackend();
    Path file = Files.writeString(directory.resolve("shunter.yaml"), TestNode.BASE_CONFIGURATION);
    var configuration = new ConfigurationLoader(file, List.of(engine)).loadConfiguration();
    try (ManagedBackend managed =
        new ManagedBackend(
            "sales",
            configuration.backends().get("sales"),
            new ClusterState(() -> true, () -> true, _ -> Collections.emptySortedSet()),
            new CatalogStore(new InMemoryDefinitionStore()),
            false,
            _ -> {})) {
      managed.discovery.poller.getFirstPoll().join();
      Table orders = managed.getRelations().tables().getFirst();
      managed.discovery.poller.requestPoll().join();
      assertThat(managed.getRelations().tables().getFirst()).isSameAs(orders);

      engine.tableNames = List.of("orders", "salaries", "prices");
      managed.discovery.poller.requestPoll().join();

      assertThat(managed.getRelations().tables()).hasSize(3);
      assertThat(managed.getRelations().tables().getFirst())
          .isEqualTo(orders)
          .as("the table after the discovery of another table")
          .isSameAs(orders);
    }
  }
}
