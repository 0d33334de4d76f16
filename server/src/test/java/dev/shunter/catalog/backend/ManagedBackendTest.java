package dev.shunter.catalog.backend;

import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The background tasks of one backend. */
class ManagedBackendTest {
  private final MemoryBackend engine = new MemoryBackend();
  private final CatalogStore catalogStore = new CatalogStore(new InMemoryDefinitionStore());
  @TempDir Path directory;

  /** ADM6. */
  @Test
  void staysOpenForAnExecutionWithoutASlot() throws Exception {
    ManagedBackend managed = createBackend();
    CompletableFuture<Boolean> execution = new CompletableFuture<>();
    managed.backend.failOnOutage(execution);
    managed.retire();
    Thread.sleep(ManagedBackend.RETIREMENT_POLL_INTERVAL.plusSeconds(2));
    assertThat(engine.closeCount).hasValue(0);
    execution.complete(true);
    waitUntil(() -> assertThat(engine.closeCount).hasValue(1));
  }

  @Test
  void keepsDiscoveringAndCheckingAfterAnError() throws Exception {
    engine.healthError = new StackOverflowError();
    try (ManagedBackend managed = createBackend()) {
      waitUntil(
          () -> {
            managed.health.updateAvailability();
            assertThat(managed.health.getOutageReason()).contains("StackOverflowError");
            assertThat(managed.discovery.poller.getFailureReason()).contains("StackOverflowError");
          });
      engine.healthError = null;
      waitUntil(
          () -> {
            managed.health.updateAvailability();
            assertThat(managed.getStatus().isAvailable()).isTrue();
          });
    }
  }

  /** REV10. */
  @Test
  void publishesItsTablesAgainAfterAFailure() throws Exception {
    AtomicInteger publicationCount = new AtomicInteger();
    try (ManagedBackend managed =
        createBackend(
            _ -> {
              if (publicationCount.incrementAndGet() == 1) {
                throw new IllegalStateException("the first publication fails");
              }
            })) {
      managed.discovery.poller.getFirstPoll().join();
      managed.discovery.poller.requestPoll().join();
      assertThat(publicationCount).hasValue(2);
    }
  }

  /** PUB856. */
  @Test
  void removesTheRecordedHostOfABackendWithoutFailoverHosts() throws Exception {
    CatalogPrimaryStore store = new CatalogPrimaryStore(catalogStore, "sales", () -> true);
    assertThat(store.replacePrimaries(List.of(), List.of(new Primary("replica:8123", 7, 0, 0))))
        .isTrue();
    try (ManagedBackend _ = createBackend()) {
      waitUntil(() -> assertThat(store.getPrimaries()).isEmpty());
    }
  }

  @Test
  void pollsOnlyFromTheLeaderUntilItFindsAChange() throws Exception {
    String configuration =
        TestNode.BASE_CONFIGURATION.replace("type: memory", "type: memory, refresh_interval: 1s");
    MemoryBackend followerEngine = new MemoryBackend();
    followerEngine.readsByName = true;
    try (ManagedBackend leader = createBackend(engine, configuration, true, _ -> {})) {
      // The revision is stored between the second poll and the third.
      waitUntil(() -> assertThat(engine.discoveryCount).hasValueGreaterThan(2));
      try (ManagedBackend follower = createBackend(followerEngine, configuration, false, _ -> {})) {
        follower.discovery.poller.getFirstPoll().join();
        follower.discovery.poller.recordUse(new ExposedName("sales", "orders"));
        waitUntil(() -> assertThat(followerEngine.readTableNames).containsExactly("orders"));
        int leaderCount = engine.discoveryCount.get();
        waitUntil(() -> assertThat(engine.discoveryCount).hasValueGreaterThan(leaderCount + 1));
        assertThat(followerEngine.listingCount).hasValue(1);

        followerEngine.tableNames = List.of("orders", "staging");
        engine.tableNames = followerEngine.tableNames;
        waitUntil(
            () ->
                assertThat(follower.getRelations())
                    .isEqualTo(leader.getRelations())
                    .asString()
                    .contains("staging"));
        assertThat(followerEngine.listingCount).hasValue(2);
      }
    }
  }

  private ManagedBackend createBackend() throws Exception {
    return createBackend(_ -> {});
  }

  private ManagedBackend createBackend(Consumer<ManagedBackend> onTablesChanged) throws Exception {
    return createBackend(engine, TestNode.BASE_CONFIGURATION, true, onTablesChanged);
  }

  private ManagedBackend createBackend(
      MemoryBackend source,
      String configuration,
      boolean isLeader,
      Consumer<ManagedBackend> onTablesChanged)
      throws Exception {
    Path file = Files.writeString(directory.resolve("shunter.yaml"), configuration);
    return new ManagedBackend(
        "sales",
        new ConfigurationLoader(file, List.of(source)).loadConfiguration().backends().get("sales"),
        new ClusterState(() -> true, () -> isLeader, _ -> Collections.emptySortedSet()),
        catalogStore,
        false,
        onTablesChanged);
  }
}
