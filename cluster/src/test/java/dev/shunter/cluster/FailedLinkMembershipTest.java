package dev.shunter.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.admin.ClusterAdmin;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OPS1366. Members that hear one another only through a relay form no majority. */
class FailedLinkMembershipTest {
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(10);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesToRemoveTheRelayUntilTheLinkIsRepaired(int offsetFromLeader) throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin();
        var refusedAdmin = new ClusterAdmin(cluster.getMembers(), null, REFUSAL_TIMEOUT)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      int relay = (cluster.findLeader() + offsetFromLeader) % 3;
      cluster.cutLink((relay + 1) % 3, (relay + 2) % 3);
      waitForFailedLinks(cluster, admin, 1);

      assertThatThrownBy(() -> refusedAdmin.removeMember("node" + relay))
          .hasMessageContaining("direct links to 1 of 2 members");

      cluster.commitRecords(relay, 1);
      cluster.repairLinks();
      admin.removeMember("node" + relay);
      assertThat(admin.listMembers()).hasSize(2);
    }
  }

  @Test
  void reportsAOneWayFailureAndRemovesAnEndOfTheLink() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2);
      assertThat(admin.listFailedLinks(admin.listMembers())).isEmpty();
      cluster.setDirectionHeld(0, 2, true);
      waitForFailedLinks(cluster, admin, 1);

      admin.removeMember("node2");

      assertThat(admin.listMembers()).hasSize(2);
    }
  }

  /** The links form a ring, so each member has direct links to 3 of 5. */
  @Test
  void refusesAnAdditionThatLeavesNoMemberLinkedToAMajority() throws Exception {
    try (var cluster = new LocalCluster(directory, 5)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2, 3, 4);
      Member added = cluster.configureMember();
      cluster.startNode(5);
      for (int index = 0; index < 5; index++) {
        cluster.cutLink(index, (index + 2) % 5);
      }
      try (var admin = new ClusterAdmin(cluster.getMembers(), null, REFUSAL_TIMEOUT)) {
        waitForFailedLinks(cluster, admin, 5);

        assertThatThrownBy(() -> admin.addMember(added))
            .hasMessageContaining("direct links to 3 of 6 members");
      }
    }
  }

  private static void waitForFailedLinks(LocalCluster cluster, ClusterAdmin admin, int linkCount)
      throws InterruptedException {
    LocalCluster.waitUntil(
        linkCount + " links have failed",
        () -> admin.listFailedLinks(cluster.getNode(1).getMembers()).size() == linkCount);
  }
}
