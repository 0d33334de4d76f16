package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.Protocol;
import dev.shunter.server.store.InMemoryDefinitionStore;
import org.junit.jupiter.api.Test;

class SharedRevisionTest {
  private final InMemoryDefinitionStore definitions = new InMemoryDefinitionStore();
  private final CatalogStore store = new CatalogStore(definitions);
  private final SharedRevision leader = new SharedRevision(store, "sales", () -> true);
  private final SharedRevision follower = new SharedRevision(store, "sales", () -> false);

  @Test
  void reportsEachChangeOfTheLeaderOnce() {
    follower.publishChanges(1);
    assertThat(follower.isPollingPlanner()).isTrue();

    leader.publishChanges(1);
    assertThat(leader.isPollingPlanner()).isTrue();
    assertThat(leader.hasChanged()).isFalse();
    assertThat(follower.isPollingPlanner()).isFalse();
    assertThat(follower.hasChanged()).isTrue();

    follower.recordPollStart();
    leader.publishChanges(1);
    assertThat(follower.hasChanged()).isFalse();
    leader.publishChanges(2);
    assertThat(follower.hasChanged()).isTrue();
  }

  @Test
  void reportsAChangeAfterAnotherLeadersTerm() {
    leader.publishChanges(1);
    new SharedRevision(store, "sales", () -> true).publishChanges(1);
    follower.recordPollStart();
    leader.publishChanges(1);
    assertThat(follower.hasChanged()).isTrue();
  }

  @Test
  void letsEveryPlannerPollDuringAnUpgrade() {
    definitions.protocol = Protocol.CATALOG;
    leader.publishChanges(1);
    assertThat(follower.isPollingPlanner()).isTrue();
  }
}
