package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.inference.InferredTable;
import dev.shunter.core.inference.InferredTableStore;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** OPS302. */
class StagedStoresTest {
  private final CatalogStore catalog = new CatalogStore(new InMemoryDefinitionStore());
  private final StagedStores stores = new StagedStores();

  @Test
  void storesTablesOnlyAfterTheCommit() {
    InferredTableStore store = new CatalogTableStore(catalog, "events");
    InferredTableStore staged = stores.wrapTableStore(store);
    InferredTable table = new InferredTable(Map.of("n", "n"), List.of());
    store.updateTables(Map.of("earlier", _ -> table));

    staged.updateTables(Map.of("staged", _ -> table));
    assertThat(staged.getTables()).containsOnlyKeys("earlier", "staged");
    assertThat(store.getTables()).containsOnlyKeys("earlier");

    store.updateTables(Map.of("concurrent", _ -> table));
    stores.commitWrites();
    staged.updateTables(Map.of("later", _ -> table));
    assertThat(store.getTables())
        .containsOnlyKeys("earlier", "staged", "concurrent", "later")
        .isEqualTo(staged.getTables());
  }

  @Test
  void storesAPrimaryOnlyAfterTheCommit() {
    PrimaryStore store = new CatalogPrimaryStore(catalog, "sales", () -> true);
    PrimaryStore staged = stores.wrapPrimaryStore(store);
    List<Primary> primaries = List.of(new Primary("staging:5432", 1, 1, 1));

    assertThat(staged.replacePrimaries(List.of(), primaries)).isTrue();
    assertThat(staged.getPrimaries()).isEqualTo(primaries);
    assertThat(store.getPrimaries()).isEmpty();

    stores.commitWrites();
    assertThat(store.getPrimaries()).isEqualTo(primaries);
  }
}
