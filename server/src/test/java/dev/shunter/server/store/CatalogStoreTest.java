package dev.shunter.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.catalog.store.CatalogFeature;
import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.ExtendedEntry;
import dev.shunter.cluster.Protocol;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogStoreTest {
  private static final CatalogSection<String> VIEWS =
      new CatalogSection<>(CatalogSection.VIEWS_NAME, String.class, 20, Protocol.VIEWS);
  private static final CatalogSection<Integer> COUNTERS =
      new CatalogSection<>("counters", Integer.class, 20, Protocol.CATALOG);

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
    definitions.protocol = Protocol.VIEWS;
    store.commitChanges(transaction -> transaction.putEntry(VIEWS, "a", "text"));
    assertThatThrownBy(
            () -> store.commitChanges(transaction -> transaction.putEntry(COUNTERS, "a", 1)))
        .hasMessageContaining("cannot store counters");
    assertThat(definitions.getDefinitions().values()).containsOnlyKeys("a");
  }

  @Test
  void refusesANewSectionUntilEveryPlannerReadsIt() {
    var tables = new CatalogSection<>("tables", Integer.class, 20, Protocol.SAVED_TABLES);
    definitions.protocol = Protocol.CATALOG;
    assertThatThrownBy(
            () ->
                store.commitChanges(
                    transaction -> {
                      transaction.putEntry(COUNTERS, "a", 1);
                      transaction.putEntry(tables, "a", 1);
                    }))
        .hasMessage("cannot store tables while a planner of the cluster runs an earlier release");
    assertThat(definitions.getDefinitions().values()).isEmpty();

    definitions.protocol = Protocol.SAVED_TABLES;
    store.commitChanges(transaction -> transaction.putEntry(tables, "a", 1));
    assertThat(store.getEntries(tables)).isEqualTo(Map.of("a", 1));
  }

  @Test
  void refusesANewFieldUntilEveryPlannerReadsIt() {
    var notes = new CatalogSection<>("notes", Note.class, 100, Protocol.CATALOG);
    definitions.protocol = Protocol.CATALOG;
    store.commitChanges(transaction -> transaction.putEntry(notes, "a", new Note("")));
    assertThatThrownBy(
            () ->
                store.commitChanges(transaction -> transaction.putEntry(notes, "a", new Note("x"))))
        .hasMessageStartingWith("cannot store comments while");
    assertThat(store.getEntries(notes)).isEqualTo(Map.of("a", new Note("")));

    definitions.protocol = Protocol.SAVED_TABLES;
    store.commitChanges(transaction -> transaction.putEntry(notes, "a", new Note("x")));
    assertThat(store.getEntries(notes)).isEqualTo(Map.of("a", new Note("x")));
  }

  record Note(String comment) implements ExtendedEntry {
    @Override
    public List<CatalogFeature> listFeatures() {
      return comment.isEmpty()
          ? List.of()
          : List.of(new CatalogFeature("comments", Protocol.SAVED_TABLES));
    }
  }
}
