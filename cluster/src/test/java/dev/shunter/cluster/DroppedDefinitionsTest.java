package dev.shunter.cluster;

import static dev.shunter.cluster.ClusterConflictTest.createCheck;
import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.storeDefinition;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.admin.ClusterAdmin.DefinitionCheck;
import dev.shunter.cluster.state.Codec;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that move nodes, after node0 has been recovered without node1 and node2. */
class DroppedDefinitionsTest {
  private static final String REVOKED_KEY = "/accounts/revoked";

  @TempDir Path directory;
  private final List<String> keys = new ArrayList<>();

  /** The stored form of {@link Definitions} up to c60665fa. */
  record UntrackedDefinitions(List<Long> revisions, Map<String, byte[]> values) {}

  /** The stored value has 2 bytes before the revocation, and 1 after it. */
  @Test
  @KnownBug(id = "LIM16", symptom = "the revoked account after the forced recovery")
  void keepsARevocationThatOnlyTheLostMembersHeld() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = connectAdmin(cluster)) {
      forkDefinitions(cluster, admin);

      byte[] account =
          cluster.getNode(0).getDefinitionStore().getDefinitions().values().get(REVOKED_KEY);

      assertThat(account).isNotNull();
      assertThat(account).as("the revoked account after the forced recovery").hasSize(1);
    }
  }

  /** LIM16 */
  @Test
  void namesTheRevocationsOfAReturningMemberBeforeItIsAdded() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = connectAdmin(cluster)) {
      forkDefinitions(cluster, admin);
      cluster.stopNode(1);
      cluster.stopNode(2);
      cluster.repairLinks();
      cluster.startNode(1);
      cluster.waitForRefusal(1, "is not a member of the cluster of node0");
      Member member = cluster.getMembers().get(1);

      assertThatThrownBy(() -> admin.addMember(member, createCheck(keys)))
          .hasMessageContaining("may have revoked rights");
      assertThat(keys).containsExactly(REVOKED_KEY);
      assertThat(cluster.getDataDirectory(1).resolve("raft.quarantined")).doesNotExist();

      keys.clear();
      admin.addMember(member, new DefinitionCheck(Set.of(), keys::addAll));
      assertThat(keys).containsExactly(REVOKED_KEY);
    }
  }

  /** LIM16 */
  @Test
  void refusesToKeepAClusterUncheckedBesideAStoppedOne() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = connectAdmin(cluster)) {
      forkDefinitions(cluster, admin);
      cluster.repairLinks();
      cluster.waitForRefusal(0, "one with node1, node2;");
      waitUntil("node0 has logged the conflict", () -> hasLoggedConflict(cluster));
      cluster.stopNode(1);
      cluster.stopNode(2);
      waitUntil("node0 hears no rival", () -> hearsNoRival(admin));

      assertThatThrownBy(() -> admin.keepCluster("node0", createCheck(keys)))
          .hasMessageContaining("cannot compare the accounts with those of node");

      admin.keepCluster("node0");
      cluster.commitRecords(0, 1);
    }
  }

  /** USER874 */
  @Test
  void completesAReplacementThatWasRefusedAfterItsRemoval() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = connectAdmin(cluster)) {
      forkDefinitions(cluster, admin);
      cluster.stopNode(1);
      cluster.stopNode(2);
      cluster.repairLinks();
      for (int index = 3; index < 5; index++) {
        Member added = cluster.configureMember();
        cluster.startNode(index, new CountingMachine(), Set.of("node1", "node2"));
        admin.addMember(added);
      }
      cluster.stopNode(4);
      waitUntil("node4 is unreachable", () -> cluster.getNode(0).listReachablePeers().size() == 1);
      cluster.startNode(1);
      cluster.waitForRefusal(1, "is not a member of the cluster of node0");
      Member returning = cluster.getMembers().get(1);
      assertThatThrownBy(() -> admin.replaceMember("node4", returning, createCheck(keys)))
          .hasMessageContainingAll("node4 was removed", "--discard-account-changes");

      admin.replaceMember("node4", returning);

      assertThat(admin.listMembers())
          .extracting(status -> status.member().name())
          .containsExactly("node0", "node3", "node1");
      assertThatThrownBy(() -> admin.replaceMember("node9", returning))
          .hasMessageContaining("node9 is not among the members");
    }
  }

  /** OPS623 */
  @Test
  void keepsTheClusterThatHasTheRevocationAlthoughBothHaveChanges() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var firstAdmin = connectAdmin(cluster);
        var admin = cluster.connectAdmin()) {
      forkDefinitions(cluster, firstAdmin);
      cluster.repairLinks();
      cluster.waitForRefusal(1, "shunter cluster keep");
      cluster.waitForRefusal(2, "shunter cluster keep");

      admin.keepCluster("node1", createCheck(keys));

      assertThat(keys).containsExactly("/accounts/added");
    }
  }

  @Test
  void reportsNoKeysForChangesThatItHasNotTracked() throws Exception {
    byte[] stored =
        new Codec<>(UntrackedDefinitions.class)
            .encode(new UntrackedDefinitions(List.of(0L, 1L), Map.of("first", new byte[] {1})));
    Definitions definitions =
        new Codec<>(Definitions.class).decode(stored).applyChanges(2, Map.of("first", new byte[0]));

    assertThat(definitions.findKeysChangedAfter(revision -> revision <= 0)).isNull();
    assertThat(definitions.findKeysChangedAfter(revision -> revision <= 1))
        .containsExactly("first");
    for (long revision = 3; revision <= 1002; revision++) {
      definitions = definitions.applyChanges(revision, Map.of("second", new byte[] {1}));
    }
    assertThat(definitions.findKeysChangedAfter(revision -> revision <= 1)).isNull();
    assertThat(definitions.revisionsByKey()).containsOnlyKeys("second");
  }

  private static boolean hasLoggedConflict(LocalCluster cluster) {
    try {
      Path raftDirectory = cluster.getDataDirectory(0).resolve("raft");
      Path segment = LocalCluster.findFiles(raftDirectory, "log_inprogress.*").getFirst();
      return Files.readString(segment, ISO_8859_1).contains("SetRivals");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hearsNoRival(ClusterAdmin admin) {
    try {
      return admin.listRivalMembers(admin.listMembers()).isEmpty();
    } catch (IOException _) {
      return false;
    }
  }

  private static ClusterAdmin connectAdmin(LocalCluster cluster) throws Exception {
    return new ClusterAdmin(cluster.getMembers().subList(0, 1), null, TIMEOUT);
  }

  /** Leaves the links of node0 cut, and an account that only its side has changed on each side. */
  private static void forkDefinitions(LocalCluster cluster, ClusterAdmin admin) throws Exception {
    cluster.createProxies();
    cluster.startAndWait(0, 1, 2);
    storeDefinition(cluster.getNode(0), REVOKED_KEY, 2);
    SplitBrainTest.isolateNewNode(cluster, 0, 1);
    storeDefinition(cluster.getNode(1), REVOKED_KEY, 1);
    cluster.waitForRefusal(0, "waits for node1, node2");
    admin.forceRecovery(Set.of("node1", "node2"), 0);
    storeDefinition(cluster.getNode(0), "/accounts/added", 1);
  }
}
