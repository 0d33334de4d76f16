package dev.shunter.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogStoreTest {
  private static final CatalogSection<String> VIEWS =
      new CatalogSection<>(CatalogSection.VIEWS_NAME, String.class, 20);
  private static final CatalogSection<Integer> COUNTERS =
      new CatalogSection<>("counters", Integer.class, 20);

  private final InMemoryDefinitionStore definitions = new InMemoryDefinitionStore();
  private final CatalogStore store = new CatalogStore(definitions);

  @Test
  void separatesSectionsAndKeepsUnchangedEntries() {
    store.commitChanges(transaction -> transaction.putEntry(VIEWS, "a", "text"));
    Map<String, String> views = store.getEntries(VIEWS);
    store.commitChanges(transaction -> transaction.putEntry(COUNTERS, "a", 1));

    assertThat(definitions.getDefinitions().values()).containsOnlyKeys("a", "/counters/a");
    assertThat(store.getEntries(VIEWS)).isSameAs(views).isEqualTo(Map.of("a", "text"));

    store.commitChanges(transaction -> transaction.removeEntry(VIEWS, "a"));
    assertThat(store.getEntries(VIEWS)).isEmpty();
    assertThat(store.getEntries(COUNTERS)).isEqualTo(Map.of("a", 1));
  }

  @Test
  void losesNoConcurrentChange() {
    IntStream.range(0, 500)
        .parallel()
        .forEach(
            _ ->
                store.commitChanges(
                    transaction ->
                        transaction.putEntry(
                            COUNTERS,
                            "a",
                            transaction.getEntries(COUNTERS).getOrDefault("a", 0) + 1)));
    assertThat(store.getEntries(COUNTERS)).containsEntry("a", 500);
  }

  @Test
  void commitsNothingForAnEqualValue() {
    store.commitChanges(transaction -> transaction.putEntry(COUNTERS, "a", 1));
    long revision = store.getRevision();
    store.commitChanges(transaction -> transaction.putEntry(COUNTERS, "a", 1));
    assertThat(store.getRevision()).isEqualTo(revision);
  }

  @Test
  void refusesAWholeTransactionThatExceedsTheLimitOfOneSection() {
    assertThatThrownBy(
            () ->
                store.commitChanges(
                    transaction -> {
                      transaction.putEntry(COUNTERS, "a", 1);
                      transaction.putEntry(VIEWS, "a", "x".repeat(20));
                    }))
        .hasMessage("the views of a cluster can have at most 20 bytes");
    assertThat(store.getEntries(COUNTERS)).isEmpty();
  }

  @Test
  void storesOnlyViewsBesideAnEarlierRelease() {
    definitions.acceptsPrefixedKeys = false;
    store.commitChanges(transaction -> transaction.putEntry(VIEWS, "a", "text"));
    assertThatThrownBy(
            () -> store.commitChanges(transaction -> transaction.putEntry(COUNTERS, "a", 1)))
        .hasMessageContaining("cannot store counters");
    assertThat(definitions.getDefinitions().values()).containsOnlyKeys("a");
  }
}
