package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.pgcatalog.SystemConnector;
import dev.shunter.pgcatalog.SystemFunctions;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** OPS1041. */
final class ObsoletePrimaryTest {
  @Test
  void resetsTheRecordOfABackendWithoutFailoverHosts() {
    CatalogStore catalog = new CatalogStore(new InMemoryDefinitionStore());
    PrimaryStore store = new CatalogPrimaryStore(catalog, "sales", () -> true);
    store.replacePrimaries(List.of(), List.of(new Primary("first:5432", 7, 1, 10)));
    ClusterState cluster =
        new ClusterState(() -> true, () -> true, _ -> Collections.emptySortedSet());
    try (var registry =
        new BackendRegistry(
            new SystemConnector(), SystemFunctions.createRegistry(), cluster, catalog)) {
      assertThat(registry.resetPrimary("sales")).isEmpty();
    }

    assertThat(store.getPrimaries()).isEmpty();
  }
}
