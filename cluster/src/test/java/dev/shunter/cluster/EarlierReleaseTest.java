package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.Message.ForeignReport;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.RaftStatus;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.transport.Calls;
import dev.shunter.cluster.transport.Client;
import dev.shunter.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that a node of 38670cd3 cannot take part in. */
class EarlierReleaseTest {
  private static final String REFUSAL = "node node1 runs an earlier release; upgrade it first";

  @TempDir Path directory;

  /** The fields of the response of 38670cd3 to an operator. */
  record EarlierResponse(List<MemberStatus> members, List<Object> savedModels) {}

  /** Answers heartbeats with protocol format 2, and tells operators that it leads. */
  private static final class EarlierNode implements Transport.Listener, AutoCloseable {
    private final Transport transport;
    private final Calls calls;
    private volatile State state = State.RECOVERING;

    EarlierNode(Member member) throws IOException {
      transport = new Transport(member.name(), 0, null, null, this);
      calls = new Calls(transport);
      var response =
          new EarlierResponse(
              List.of(new MemberStatus(member, State.READY, true, 0, 0, null)), List.of());
      calls.registerService(
          Client.SERVICE_PREFIX,
          Runnable::run,
          _ -> new Codec<>(EarlierResponse.class).encode(response));
      transport.listen(member);
    }

    @Override
    public void handleMessage(String sender, Message message) {
      if (!calls.handleMessage(sender, message) && message instanceof Status peer) {
        sendHeartbeat(sender, peer.foundingId());
      }
    }

    void contactMember(Member member) {
      transport.executeTask(
          () -> {
            var _ = transport.connect(member).thenRun(() -> sendHeartbeat(member.name(), 0));
          });
    }

    private void sendHeartbeat(String recipient, long foundingId) {
      transport.sendMessage(
          List.of(recipient),
          new Status(
              1,
              foundingId,
              0,
              state,
              0,
              RaftStatus.EMPTY,
              new Formats(2, 3),
              RecoveryId.NONE,
              0,
              0,
              null,
              Map.of(),
              Map.of(),
              false,
              null,
              false,
              false,
              ForeignReport.EMPTY,
              false,
              0));
    }

    @Override
    public void handleDisconnect(String peer) {}

    @Override
    public void close() {
      transport.close();
    }
  }

  @Test
  void sendsNoNewRequestToAnEarlierContact() throws Exception {
    try (var cluster = new LocalCluster(directory, 2);
        var _ = new EarlierNode(cluster.getMembers().get(1));
        var admin = cluster.connectAdmin()) {
      assertThatThrownBy(() -> admin.forceRecovery(Set.of("node0"), 0)).hasMessage(REFUSAL);
      assertThatThrownBy(() -> admin.keepCluster("node1")).hasMessage(REFUSAL);
      assertThatThrownBy(() -> admin.forgetMember("node0")).hasMessage(REFUSAL);
      assertThatThrownBy(admin::readBackup).hasMessage(REFUSAL);
    }
  }

  @Test
  void forcesNoRecoveryWithAnEarlierParticipant() throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var admin = restartFirstNodeAlone(cluster);
        var _ = new EarlierNode(cluster.getMembers().get(1))) {
      cluster.waitForRefusal(0, "waits for node2;");

      assertThatThrownBy(() -> admin.forceRecovery(Set.of("node2"), 0)).hasMessage(REFUSAL);
      assertThat(cluster.getDataDirectory(0).resolve("raft.quarantined")).doesNotExist();
    }
  }

  @Test
  void movesNoEarlierNodeOfARelatedCluster() throws Exception {
    try (var cluster = new LocalCluster(directory, 2);
        var admin = restartFirstNodeAlone(cluster)) {
      admin.forceRecovery(Set.of("node1"), 0);
      Member member = cluster.getMembers().get(1);
      try (var node = new EarlierNode(member)) {
        node.contactMember(cluster.getMembers().getFirst());
        assertThatThrownBy(() -> admin.addMember(member)).hasMessage(REFUSAL);

        node.state = State.READY;
        cluster.waitForRefusal(0, "shunter cluster keep");
        assertThatThrownBy(() -> admin.keepCluster("node0")).hasMessage(REFUSAL);
      }
    }
  }

  @Test
  void addsNoEarlierNodeToAnUpgradedCluster() throws Exception {
    try (var cluster = new LocalCluster(directory, 1);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0);
      Member member = cluster.configureMember();
      try (var node = new EarlierNode(member)) {
        node.contactMember(cluster.getMembers().getFirst());
        assertThatThrownBy(() -> admin.addMember(member))
            .hasMessage("node node1 cannot read what the cluster writes; upgrade it first");
      }
    }
  }

  private static ClusterAdmin restartFirstNodeAlone(LocalCluster cluster) throws Exception {
    cluster.startAndWait(IntStream.range(0, cluster.getMembers().size()).toArray());
    cluster.close();
    cluster.startNode(0);
    cluster.waitForRefusal(0, "waits for node1");
    return new ClusterAdmin(cluster.getMembers().subList(0, 1), null, TIMEOUT);
  }
}
