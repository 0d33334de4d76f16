package dev.shunter.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.backend.CatalogPrimaryStore;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** USER873: a planner has seen two primaries before it was ready. */
class PrimaryRecordTest {
  private static final Primary FIRST = new Primary("first:5432", 1, 1, 10);
  private static final Primary SECOND = new Primary("second:5432", 1, 2, 20);

  private final CatalogStore catalog = new CatalogStore(new InMemoryDefinitionStore());
  private final PrimaryStore readyStore = new CatalogPrimaryStore(catalog, "sales", () -> true);

  @Test
  void renewsNoConflictThatTheClusterHasEnded() {
    readyStore.replacePrimaries(List.of(), List.of(FIRST, SECOND));
    readyStore.replacePrimaries(List.of(FIRST, SECOND), List.of(FIRST));

    assertThat(mergeObservedConflict()).containsExactly(FIRST);
  }

  @Test
  void reportsAConflictThatOnlyThisPlannerHasSeen() {
    readyStore.replacePrimaries(List.of(), List.of(FIRST));
    readyStore.replacePrimaries(List.of(FIRST), List.of(SECOND));

    assertThat(mergeObservedConflict()).containsExactly(SECOND, FIRST);
  }

  private List<Primary> mergeObservedConflict() {
    var isReady = new AtomicBoolean();
    var record = new PrimaryRecord();
    record.setStore(new CatalogPrimaryStore(catalog, "sales", isReady::get));
    record.changePrimaries(_ -> List.of(FIRST, SECOND));
    isReady.set(true);
    record.changePrimaries(primaries -> primaries);
    return readyStore.getPrimaries();
  }
}
