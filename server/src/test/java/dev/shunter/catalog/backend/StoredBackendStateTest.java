package dev.shunter.catalog.backend;

import static dev.shunter.server.TestNode.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** What backends keep in the replicated catalog. */
class StoredBackendStateTest {
  private final InMemoryDefinitionStore definitions = new InMemoryDefinitionStore();
  private final CatalogStore store = new CatalogStore(definitions);

  @Test
  void storesAnInferredTableInItsReleasedFormat() {
    InferredCatalog catalog = new InferredCatalog();
    catalog.setStore(new CatalogTableStore(store, "shop"));
    SchemaKey key = new SchemaKey("db.items", "uuid");
    catalog.proposeType(key, "b", "text");
    catalog.proposeType(key, "a", "bigint");

    catalog.commitProposals(List.of(key), path -> path);

    assertThat(definitions.getDefinitions().values().get("/inferred tables/shop/db.items"))
        .asString(UTF_8)
        .isEqualToIgnoringWhitespace(
            """
            {"pathsByName": {"b": "b", "a": "a"},
             "versions": [{"identity": "uuid", "typesByPath": {"b": "text", "a": "bigint"}}]}
            """);
    assertThat(new CatalogTableStore(store, "sho").getTables()).isEmpty();
  }

  /** HIST401. A connector keeps its record in memory while the store is not writable. */
  @Test
  void recordsNoPrimaryBeforeThePlannerHasRecovered() {
    AtomicBoolean isReady = new AtomicBoolean();
    var cluster = new ClusterState(isReady::get, () -> true, _ -> new TreeSet<>());
    var primaries = new CatalogPrimaryStore(store, "sales", cluster.createRecoveryTest());
    assertThat(primaries.isWritable()).isFalse();

    isReady.set(true);
    assertThat(primaries.isWritable()).isTrue();

    isReady.set(false);
    assertThat(primaries.isWritable()).as("after a loss of the majority").isTrue();
  }

  @Test
  void findsTheFactsOfOtherPlannersAndOfAnEarlierRelease() throws Exception {
    var cluster =
        new ClusterState(() -> true, () -> true, _ -> new TreeSet<>(Set.of("old\0\0separate")));
    BackendFacts facts = new BackendFacts("lake", store, cluster);

    String key = "lake/separate/new";
    store.commitChanges(transaction -> transaction.putEntry(BackendFacts.SECTION, key, key));

    waitUntil(() -> assertThat(facts.containsFact("new", "separate")).isTrue());
    assertThat(facts.containsFact("old", "separate")).isTrue();
    assertThat(facts.containsFact("other", "separate")).isFalse();
  }
}
