package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.readDefinitionKeys;
import static dev.shunter.cluster.LocalCluster.storeDefinition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the definitions beside members that miss them. */
class DefinitionFaultTest {
  @TempDir Path directory;

  /** LIM26. A change does not wait for that process, which knows nothing of its removal. */
  @Test
  void confirmsNoStatementOfAJustRemovedProcess() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      StatementTicket<?> ticket = cluster.getNode(2).beginStatement();
      SplitBrainTest.isolateNewNode(cluster, 2, 0);
      SplitBrainTest.removeMember(admin, "node2");
      storeDefinition(cluster.getNode(0), "revocation", 1);
      assertThat(cluster.getNode(2).getDefinitionStore().getDefinitions().values()).isEmpty();

      cluster.repairLinks();

      assertThatThrownBy(ticket::finish).isInstanceOf(NoQuorumException.class);
      cluster.waitForRefusal(2, "it was removed");
    }
  }

  /** HIST309. A sole writer that is told of a conflict would repeat its own change. */
  @Test
  void confirmsEachChangeWhileTheLinkToTheLeaderFails() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 3;
      DefinitionStore store = cluster.getNode(follower).getDefinitionStore();
      cluster.commitRecords(follower, 1);
      for (int round = 0; round < 6; round++) {
        switch (round % 3) {
          case 0 -> cluster.cutLink(leader, follower);
          case 1 -> cluster.setDirectionHeld(leader, follower, true);
          default -> cluster.setDirectionHeld(follower, leader, true);
        }
        for (int byteCount : new int[] {1, 0}) {
          long revision = store.getDefinitions().getRevision();
          assertThat(store.changeDefinitions(revision, Map.of("user", new byte[byteCount])))
              .isTrue();
          assertThat(readDefinitionKeys(cluster.getNode(leader)))
              .isEqualTo(byteCount == 0 ? Set.of() : Set.of("user"));
        }
        cluster.repairLinks();
      }
    }
  }
}
