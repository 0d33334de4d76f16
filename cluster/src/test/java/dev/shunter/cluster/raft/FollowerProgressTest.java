package dev.shunter.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** KC21: the leader "a" removes "c", and "b" remains. */
class FollowerProgressTest {
  private static final Set<String> OLD_VOTERS = Set.of("a", "b", "c");
  private static final List<Set<String>> JOINT_GROUPS = List.of(Set.of("a", "b"), OLD_VOTERS);

  private final FollowerProgress progress = new FollowerProgress();

  private static AppendEntriesRequestProto createRequest(String recipient, long term, long index) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8("a"))
                .setReplyId(ByteString.copyFromUtf8(recipient)))
        .setLeaderTerm(term)
        .addEntries(LogEntryProto.newBuilder().setTerm(term).setIndex(index))
        .build();
  }

  private static List<RaftPeerProto> createPeers(Set<String> names) {
    return names.stream()
        .map(name -> RaftPeerProto.newBuilder().setId(ByteString.copyFromUtf8(name)).build())
        .toList();
  }

  @Test
  void withholdsAnEntryUntilTheRemainingVotersHaveItFromThisTerm() {
    AppendEntriesRequestProto request = createRequest("c", 2, 7);
    assertThat(progress.canSendRequest(request, List.of(OLD_VOTERS))).isTrue();
    assertThat(progress.canSendRequest(createRequest("b", 2, 7), JOINT_GROUPS)).isTrue();

    progress.recordSuccess(createRequest("b", 1, 9));
    progress.recordSuccess(createRequest("b", 2, 6));
    assertThat(progress.canSendRequest(request, JOINT_GROUPS)).isFalse();

    progress.recordSuccess(createRequest("b", 2, 7));
    assertThat(progress.canSendRequest(request, JOINT_GROUPS)).isTrue();
  }

  @Test
  void withholdsTheEntryThatBeginsTheChange() {
    AppendEntriesRequestProto.Builder request = createRequest("c", 2, 7).toBuilder();
    request
        .getEntriesBuilder(0)
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(createPeers(JOINT_GROUPS.getFirst()))
                .addAllOldPeers(createPeers(OLD_VOTERS)));

    assertThat(progress.canSendRequest(request.build(), List.of(OLD_VOTERS))).isFalse();
  }
}
