package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** PUB856. */
final class UnusedHostRecordTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1"})
  void removesOnlyARecordWithoutATimeline(long timeline, int expectedSize) throws Exception {
    AtomicInteger checkCount = new AtomicInteger();
    PrimaryStore store =
        new CatalogPrimaryStore(
            new CatalogStore(new InMemoryDefinitionStore()),
            "sales",
            () -> checkCount.incrementAndGet() > 1);
    store.replacePrimaries(List.of(), List.of(new Primary("replica:8123", 7, timeline, 0)));
    UnusedHostRecord.startRemoval(store).join();
    assertThat(store.getPrimaries()).hasSize(expectedSize);
  }
}
