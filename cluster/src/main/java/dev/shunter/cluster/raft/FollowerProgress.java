package dev.shunter.cluster.raft;

import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.protocol.ReplicationOrder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;

/** Applies the {@link ReplicationOrder} to a leader's requests. Thread-safe. */
final class FollowerProgress {
  private final Map<String, LogPosition> acknowledgedEnds = new ConcurrentHashMap<>();

  /** Records that the recipient of {@code request} has stored the log up to its last entry. */
  void recordSuccess(AppendEntriesRequestProto request) {
    acknowledgedEnds.merge(
        getRecipient(request),
        getEnd(request),
        (known, added) -> known.compareTo(added) > 0 ? known : added);
  }

  /**
   * @param voterGroups the leader's, which Ratis updates only after it has appended their entry
   */
  boolean canSendRequest(AppendEntriesRequestProto request, List<Set<String>> voterGroups) {
    List<Set<String>> requestGroups =
        request.getEntriesList().reversed().stream()
            .filter(LogEntryProto::hasConfigurationEntry)
            .findFirst()
            .map(entry -> listVoterGroups(entry.getConfigurationEntry()))
            .orElse(List.of());
    String leader = request.getServerRequest().getRequestorId().toStringUtf8();
    LogPosition end = getEnd(request);
    return request.getEntriesCount() == 0
        || ReplicationOrder.canSendEntry(
            voterGroups.size() > 1 ? voterGroups : requestGroups,
            getRecipient(request),
            name ->
                name.equals(leader)
                    || acknowledgedEnds.getOrDefault(name, LogPosition.NONE).compareTo(end) >= 0);
  }

  private static List<Set<String>> listVoterGroups(RaftConfigurationProto configuration) {
    return configuration.getOldPeersCount() == 0
        ? List.of()
        : List.of(
            collectNames(configuration.getPeersList()),
            collectNames(configuration.getOldPeersList()));
  }

  private static Set<String> collectNames(List<RaftPeerProto> peers) {
    return peers.stream().map(peer -> peer.getId().toStringUtf8()).collect(Collectors.toSet());
  }

  private static String getRecipient(AppendEntriesRequestProto request) {
    return request.getServerRequest().getReplyId().toStringUtf8();
  }

  /** Returns the leader's term, and the last index that {@code request} covers. */
  private static LogPosition getEnd(AppendEntriesRequestProto request) {
    return new LogPosition(
        request.getLeaderTerm(),
        request.getEntriesCount() == 0
            ? request.getPreviousLog().getIndex()
            : request.getEntriesList().getLast().getIndex());
  }
}
