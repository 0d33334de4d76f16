package dev.shunter.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.backend.CatalogPrimaryStore;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** USER873: a planner has seen two primaries before it was ready. */
class PrimaryRecordTest {
  private static final Primary FIRST = new Primary("first:5432", 1, 1, 10);
  private static final Primary SECOND = new Primary("second:5432", 1, 2, 20);
  private static final Primary THIRD = new Primary("third:5432", 1, 3, 30);
  private static final Set<String> HOSTS = Set.of(FIRST.host(), SECOND.host(), THIRD.host());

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

  /** OPS970 */
  @Test
  void followsAFailoverAfterAConflictThatTheClusterHasEnded() {
    commitResetAndFailover();

    assertThat(mergeReadings(List.of(List.of(FIRST, SECOND), List.of(SECOND), List.of(THIRD))))
        .containsExactly(THIRD);
  }

  /** OPS970: the reading with two primaries adds no process to the record in memory. */
  @Test
  void reportsAPrimaryThatReturnedAfterSuchAFailover() {
    commitResetAndFailover();

    assertThat(
            mergeReadings(
                List.of(
                    List.of(FIRST, SECOND),
                    List.of(THIRD),
                    List.of(SECOND, THIRD),
                    List.of(THIRD))))
        .containsExactly(THIRD, SECOND);
  }

  /** OPS970 */
  @Test
  void keepsAConflictThatNobodyEndedThroughAFailover() {
    readyStore.replacePrimaries(List.of(), List.of(THIRD));

    assertThat(mergeReadings(List.of(List.of(FIRST, SECOND), List.of(THIRD))))
        .containsExactly(THIRD, FIRST, SECOND);
  }

  /** OPS1040: another planner may still list the removed host, so its entry stays. */
  @Test
  void followsAFailoverBesideTheEntryOfARemovedHost() {
    var removed = new Primary("removed:5432", 1, 1, 5);
    readyStore.replacePrimaries(List.of(), List.of(SECOND, removed));

    assertThat(mergeReadings(List.of(List.of(THIRD)))).containsExactly(THIRD, removed);
  }

  private void commitResetAndFailover() {
    readyStore.replacePrimaries(List.of(), List.of(FIRST, SECOND));
    readyStore.replacePrimaries(List.of(FIRST, SECOND), List.of(SECOND));
    readyStore.replacePrimaries(List.of(SECOND), List.of(THIRD));
  }

  /** Each of {@code readings} lists the primaries that ran at one time. */
  private List<Primary> mergeReadings(List<List<Primary>> readings) {
    var isReady = new AtomicBoolean();
    var record = new PrimaryRecord(HOSTS);
    record.setStore(new CatalogPrimaryStore(catalog, "sales", isReady::get));
    for (List<Primary> running : readings) {
      HostRoles roles = createRoles(running);
      if (record.findUnchangedPrimaries(roles) == null) {
        record.applyRoles(() -> roles);
      }
    }
    isReady.set(true);
    record.applyRoles(() -> createRoles(readings.getLast()));
    return readyStore.getPrimaries();
  }

  private static HostRoles createRoles(List<Primary> running) {
    Map<String, HostRole> roles = new LinkedHashMap<>();
    for (Primary primary : List.of(FIRST, SECOND, THIRD)) {
      roles.put(
          primary.host(),
          running.contains(primary)
              ? new HostRole.Writable(primary)
              : new HostRole.Unknown(primary.host() + " is down", false));
    }
    return new HostRoles(roles);
  }

  private List<Primary> mergeObservedConflict() {
    var isReady = new AtomicBoolean();
    var record = new PrimaryRecord(HOSTS);
    record.setStore(new CatalogPrimaryStore(catalog, "sales", isReady::get));
    record.changePrimaries(_ -> List.of(FIRST, SECOND));
    isReady.set(true);
    record.changePrimaries(primaries -> primaries);
    return readyStore.getPrimaries();
  }
}
