package dev.shunter.cluster.protocol;

import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.protocol.Message.Proposal;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One incarnation's knowledge of the cluster: the latest view, the leader and who is reachable. */
public final class Peers {
  private static final int FAILURE_TIMEOUT_TICKS = Ticks.convertMillis(4000);

  private final String localName;
  private final long incarnation;
  private final Formats readableFormats;
  private final Environment environment;
  private final Map<String, Heartbeat> heartbeats = new TreeMap<>();
  private View view;
  private RaftStatus raftStatus = RaftStatus.EMPTY;
  private long tickCount;

  private record Heartbeat(Status status, long tick) {}

  Peers(String localName, Formats readableFormats, View view, Environment environment) {
    this.localName = localName;
    this.incarnation = environment.nextRandomLong();
    this.view = view;
    this.readableFormats = readableFormats;
    this.environment = environment;
  }

  /** Returns whether a member in {@code state} has recovered, and so acknowledges batches. */
  static boolean isRecovered(State state) {
    return state != State.RECOVERING;
  }

  public String getLocalName() {
    return localName;
  }

  public long getIncarnation() {
    return incarnation;
  }

  public View getView() {
    return view;
  }

  public long getTickCount() {
    return tickCount;
  }

  RaftStatus getRaftStatus() {
    return raftStatus;
  }

  public boolean isLeader() {
    return localName.equals(raftStatus.leader());
  }

  /** Returns the leader, if it is reachable. */
  public @Nullable String findLeader() {
    String leader = raftStatus.leader();
    return leader != null && (isLeader() || heartbeats.containsKey(leader)) ? leader : null;
  }

  /** Returns the latest status of each reachable member other than this node. */
  Map<String, Status> getReachableMembers() {
    Map<String, Status> statuses = new TreeMap<>();
    for (String name : view.getMemberNames()) {
      Heartbeat heartbeat = heartbeats.get(name);
      if (heartbeat != null) {
        statuses.put(name, heartbeat.status());
      }
    }
    return statuses;
  }

  /** Returns the nodes that send heartbeats, including those that wait to become members. */
  Set<String> getHeartbeatSenders() {
    return heartbeats.keySet();
  }

  Formats getReadableFormats() {
    return readableFormats;
  }

  /** Returns the newest formats that every member is known to read. */
  Formats findCommonFormats() {
    Map<String, Status> reachable = getReachableMembers();
    return reachable.size() + 1 < view.members().size()
        ? Formats.OLDEST
        : reachable.values().stream()
            .map(Status::readableFormats)
            .reduce(readableFormats, Formats::intersect);
  }

  long countRecoveredPeers() {
    return getReachableMembers().values().stream()
        .filter(status -> isRecovered(status.state()))
        .count();
  }

  public void sendTo(String recipient, Message message) {
    environment.sendMessage(List.of(recipient), message);
  }

  /** Submits a command through the leader. The caller retries until it is applied. */
  public void proposeCommand(Command command) {
    String leader = findLeader();
    if (leader != null) {
      sendTo(leader, new Proposal(command));
    }
  }

  boolean isForeignCluster(long clusterId) {
    return clusterId != 0 && view.clusterId() != 0 && clusterId != view.clusterId();
  }

  void setView(View newView) {
    view = newView;
  }

  void setRaftStatus(RaftStatus status) {
    raftStatus = status;
  }

  void recordStatus(String sender, Status status) {
    if (!isForeignCluster(status.clusterId())) {
      heartbeats.put(sender, new Heartbeat(status, tickCount));
    }
  }

  void markUnreachable(String name) {
    heartbeats.remove(name);
  }

  void advanceTick() {
    tickCount++;
    heartbeats.values().removeIf(heartbeat -> tickCount - heartbeat.tick() > FAILURE_TIMEOUT_TICKS);
  }
}
