package dev.shunter.cluster.protocol;

import dev.shunter.cluster.protocol.Message.Proposal;
import dev.shunter.cluster.protocol.Message.Relayed;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.state.ClusterId;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One incarnation's knowledge of the cluster: the latest view, the leader and who is reachable. */
public final class Peers implements Router {
  static final int FAILURE_TIMEOUT_TICKS = Ticks.convertMillis(4000);

  private final String localName;
  private final long incarnation;
  private final Formats readableFormats;
  private final Environment environment;
  private final List<String> configuredNames;
  private final Map<String, Status> heartbeats = new TreeMap<>();
  private final Map<String, Contact> lastContacts = new HashMap<>();

  /** By peer, the last tick at which it counts for {@link #hasRecentMajority}. */
  private final Map<String, Long> graceEndTicks = new HashMap<>();

  private final Links links;
  private final ClaimWriter claimWriter;
  private final ForeignNodes foreignNodes = new ForeignNodes();

  private long token;
  private View view;
  private Map<String, Long> viewIncarnations = Map.of();
  private RaftStatus raftStatus = RaftStatus.EMPTY;
  private long tickCount;
  private boolean isDiskStalled;

  private record Contact(long incarnation, long tick) {}

  Peers(String localName, Formats readableFormats, View view, Environment environment) {
    this.localName = localName;
    this.incarnation = environment.nextRandomLong();
    this.view = view;
    links = new Links(localName, heartbeats);
    claimWriter = new ClaimWriter(environment);
    configuredNames = view.getMemberNames();
    token = environment.nextRandomLong();
    this.readableFormats = readableFormats;
    this.environment = environment;
  }

  /** See {@link RaftAdmission#token}. */
  long getToken() {
    return token;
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

  Map<String, Long> getViewIncarnations() {
    return viewIncarnations;
  }

  /** Returns whether, in the current view, another incarnation of {@code name} has joined last. */
  boolean isOutdatedIncarnation(String name, long candidate) {
    return viewIncarnations.getOrDefault(name, candidate) != candidate;
  }

  /**
   * Applies {@link #isOutdatedIncarnation} to this node, or to the sender of a peer's heartbeats.
   */
  boolean isOutdatedMember(String name) {
    return isOutdatedIncarnation(
        name, heartbeats.get(name) instanceof Status status ? status.incarnation() : incarnation);
  }

  /** See {@link Status#isLogOutdated}. */
  boolean isLogOutdated() {
    return environment.getProcessRegistry().isLogOutdated();
  }

  /** A quarantine keeps the file of claims, and an admitted process has them in memory. */
  boolean mayHaveLostClaims() {
    return raftStatus.isLogEmpty()
        && !environment.hasDiscardedRaftState()
        && !environment.getProcessRegistry().isAdmitted();
  }

  /** Returns whether every claim that this node has received is on its disk. */
  boolean areClaimsDurable() {
    return claimWriter.areClaimsDurable();
  }

  public long getTickCount() {
    return tickCount;
  }

  RaftStatus getRaftStatus() {
    return raftStatus;
  }

  /** Returns the status for heartbeats, in which only recovering peers need their tokens. */
  RaftStatus getAnnouncedRaftStatus() {
    return raftStatus.retainPeerTokens(
        name -> heartbeats.get(name) instanceof Status status && !status.hasJoined());
  }

  public boolean isLeader() {
    return localName.equals(findLeader());
  }

  /**
   * Also true if this node was elected, but has not applied its log or read its Raft status since.
   */
  boolean isFollowed() {
    String leader = findLeader();
    return leader != null
        ? leader.equals(localName)
        : heartbeats.values().stream()
            .anyMatch(peer -> peer.hasJoined() && localName.equals(peer.raft().leader()));
  }

  /** Returns the reachable node that claims to lead in the highest term. */
  public @Nullable String findLeader() {
    String leader = localName.equals(raftStatus.leader()) ? localName : null;
    long term = leader == null ? -1 : raftStatus.term();
    for (Map.Entry<String, Status> peer : heartbeats.entrySet()) {
      RaftStatus raft = peer.getValue().raft();
      if (raft.term() > term && peer.getKey().equals(raft.leader())) {
        leader = peer.getKey();
        term = raft.term();
      }
    }
    return leader;
  }

  /** Returns the latest status of each reachable member other than this node. */
  Map<String, Status> getReachableMembers() {
    Map<String, Status> statuses = new TreeMap<>();
    for (String name : view.getMemberNames()) {
      Status heartbeat = heartbeats.get(name);
      if (heartbeat != null) {
        statuses.put(name, heartbeat);
      }
    }
    return statuses;
  }

  /** Returns the nodes that send heartbeats, including those that wait to become members. */
  Map<String, Status> getHeartbeats() {
    return heartbeats;
  }

  /** Returns the members, and the configured nodes that are not known to have been removed. */
  Set<String> listPossibleMembers() {
    Set<String> names = new TreeSet<>(configuredNames);
    names.removeAll(view.formerMembers());
    names.addAll(view.getMemberNames());
    return names;
  }

  /** Returns the configured nodes that only a disk which may be a backup reports as removed. */
  Set<String> listUnverifiedRemovals() {
    Set<String> names = new TreeSet<>(configuredNames);
    names.removeAll(listPossibleMembers());
    return environment.getProcessRegistry().isDiskCurrent() ? Set.of() : names;
  }

  /** Includes every node that a recovery may wait for, since a node answers only those it hears. */
  Set<String> listHeartbeatRecipients() {
    Set<String> names = listPossibleMembers();
    names.addAll(listUnverifiedRemovals());
    names.addAll(lastContacts.keySet());
    ForeignNodes.listMembers(foreignNodes.getHeartbeats().values())
        .forEach(member -> names.add(member.name()));
    names.remove(localName);
    return names;
  }

  /** Returns whether no reachable node knows of a cluster, and this disk never held one. */
  boolean isUnfounded() {
    return !environment.hasDiscardedRaftState()
        && view.foundingId() == 0
        && heartbeats.values().stream().allMatch(status -> status.foundingId() == 0);
  }

  void setDiskStalled(boolean isStalled) {
    isDiskStalled = isStalled;
  }

  /** Returns the nodes whose disks complete no write, which may include this one. */
  Set<String> listStalledNames() {
    Set<String> names = new TreeSet<>();
    heartbeats.forEach(
        (name, status) -> {
          if (status.isDiskStalled()) {
            names.add(name);
          }
        });
    if (isDiskStalled) {
      names.add(localName);
    }
    return names;
  }

  /** Returns the members that are unreachable, recovering, stalled, or have no direct link. */
  List<String> listUnavailableMembers() {
    List<String> names = new ArrayList<>(view.getMemberNames());
    if (!isDiskStalled) {
      names.remove(localName);
    }
    heartbeats.forEach(
        (name, status) -> {
          if (status.isRecovered() && !status.isDiskStalled() && links.wasRecentlyLinked(name)) {
            names.remove(name);
          }
        });
    return names;
  }

  /**
   * Also counts the members that have just disconnected, restarted or been added. Members that are
   * unavailable because of a timeout do not count, so no grace period follows a timeout.
   */
  boolean hasRecentMajority() {
    Set<String> stalledNames = listStalledNames();
    return view.getMemberNames().stream()
            .filter(name -> !stalledNames.contains(name))
            .filter(
                name ->
                    name.equals(localName) || tickCount <= graceEndTicks.getOrDefault(name, -1L))
            .count()
        >= view.getMajority();
  }

  /** See {@link Status#uptimesNanos}. */
  Map<String, Long> collectUptimes() {
    Map<String, Long> uptimes = new HashMap<>();
    heartbeats.forEach(
        (name, status) ->
            uptimes.put(name, status.uptimesNanos().getOrDefault(name, Long.MAX_VALUE)));
    uptimes.put(
        localName, environment.getProcessRegistry().getUptimeNanos(environment.getNanoTime()));
    return uptimes;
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

  ForeignNodes getForeignNodes() {
    return foreignNodes;
  }

  Links getLinks() {
    return links;
  }

  @Override
  public String findNextHop(String peer) {
    return Objects.requireNonNullElse(links.findRelay(peer), peer);
  }

  @Override
  public boolean isPathIntact(String nextHop, String peer) {
    return nextHop.equals(peer) ? links.findRelay(peer) == null : links.canRelay(nextHop, peer);
  }

  @Override
  public void sendTo(String recipient, Message message) {
    if (links.findRelay(recipient) instanceof String relay) {
      sendThroughRelay(relay, recipient, message);
    } else {
      environment.sendMessage(List.of(recipient), message);
    }
  }

  void sendHeartbeat(Status status) {
    Set<String> recipients = listHeartbeatRecipients();
    environment.sendMessage(recipients, status);
    for (String recipient : recipients) {
      if (links.findHeartbeatRelay(recipient) instanceof String relay) {
        sendThroughRelay(relay, recipient, status);
      }
    }
  }

  private void sendThroughRelay(String relay, String target, Message message) {
    long targetIncarnation =
        heartbeats.get(target) instanceof Status status ? status.incarnation() : 0;
    environment.sendMessage(
        List.of(relay), new Relayed(localName, incarnation, target, targetIncarnation, message));
  }

  /** Returns whether neither end has restarted since {@code relayed} was sent. */
  boolean isCurrentMessage(Relayed relayed) {
    return relayed.targetIncarnation() == incarnation
        && heartbeats.get(relayed.origin()) instanceof Status status
        && status.incarnation() == relayed.originIncarnation();
  }

  /** Submits a command through the leader. The caller retries until it is applied. */
  public void proposeCommand(Command command) {
    String leader = findLeader();
    if (leader != null) {
      sendTo(leader, new Proposal(command));
    }
  }

  /** Returns whether a related cluster serves, and no peer of this one has a majority. */
  boolean isClusterDisplaced() {
    return !foreignNodes.listServingNames().isEmpty() && !hasPeerWithMajority();
  }

  boolean hasPeerWithMajority() {
    return heartbeats.values().stream().anyMatch(Status::hasMajority);
  }

  boolean isForeignCluster(ClusterId clusterId) {
    return clusterId.isForeignTo(view.getClusterId());
  }

  /** Returns whether the messages of {@code name} come from a related cluster. */
  boolean isForeignNode(String name) {
    return foreignNodes.containsNode(name) && !heartbeats.containsKey(name);
  }

  void setView(View newView, Map<String, Long> incarnations) {
    newView.getMemberNames().stream()
        .filter(name -> !view.hasMember(name))
        .forEach(name -> graceEndTicks.put(name, tickCount + FAILURE_TIMEOUT_TICKS));
    view = newView;
    viewIncarnations = incarnations;
    foreignNodes.restartConfirmations();
    heartbeats.values().removeIf(status -> isForeignCluster(status.getClusterId()));
  }

  void setRaftStatus(RaftStatus status) {
    raftStatus = status;
  }

  /** A superseded process, and a node of another cluster, count as unreachable. */
  void recordStatus(String sender, Status status, boolean isRelayed) {
    if (isForeignCluster(status.getClusterId())) {
      recordForeignStatus(sender, status);
      return;
    }
    foreignNodes.removeProcess(sender, status.getProcessId());
    environment.getProcessRegistry().clearForeignProcess(sender);
    if (!recordClaims(sender, status)) {
      // The sender learns of the higher claim from this node's heartbeats.
      lastContacts.putIfAbsent(sender, new Contact(0, tickCount));
      return;
    }
    Contact previous = lastContacts.put(sender, new Contact(status.incarnation(), tickCount));
    if (previous == null || previous.incarnation() != status.incarnation()) {
      token = environment.nextRandomLong();
    }
    heartbeats.put(sender, status);
    if (isRelayed) {
      links.recordRelayedContact(sender);
    } else {
      links.recordDirectContact(sender);
    }
  }

  /** A foreign process displaces no other process of its name. */
  private void recordForeignStatus(String sender, Status status) {
    lastContacts.putIfAbsent(sender, new Contact(0, tickCount));
    if (!(heartbeats.get(sender) instanceof Status own)
        || own.getProcessId() == status.getProcessId()) {
      markUnreachable(sender);
      environment.getProcessRegistry().setForeignProcess(sender, status.getProcessId());
    }
    if (status.getClusterId().isRelatedTo(view.getClusterId())) {
      foreignNodes.recordStatus(sender, status);
    }
  }

  /** Returns whether both the sender and this process hold the highest claims to their names. */
  private boolean recordClaims(String sender, Status status) {
    ProcessRegistry registry = environment.getProcessRegistry();
    ProcessClaim claim = status.claim();
    if (claim == null) {
      return registry.findRefusal() == null;
    }
    registry.recordCluster(
        view.getClusterId().isFounded() ? view.getClusterId() : status.getClusterId(),
        raftStatus.isLogEmpty());
    List<String> changedNames = registry.mergeClaims(status.knownClaims());
    changedNames.addAll(registry.mergeClaims(Map.of(sender, claim)));
    changedNames.remove(localName);
    claimWriter.writeChangedClaims();
    if (status.knownClaims().get(localName) instanceof ProcessClaim rival
        && status.uptimesNanos().get(localName) instanceof Long uptimeNanos) {
      registry.recordRival(rival, uptimeNanos, environment.getNanoTime());
    }
    for (String name : changedNames) {
      markUnreachable(name);
      token = environment.nextRandomLong();
    }
    return registry.findRefusal() == null && !registry.isSuperseded(sender, claim);
  }

  void markUnreachable(String name) {
    heartbeats.remove(name);
    links.removePeer(name);
  }

  /** Keeps the peers reachable whose heartbeats wait behind a large message from {@code sender}. */
  void recordActivity(String sender) {
    if (heartbeats.containsKey(sender)) {
      links.recordDirectContact(sender);
    }
    lastContacts.replaceAll(
        (name, contact) ->
            name.equals(sender) || sender.equals(links.findRelay(name))
                ? new Contact(contact.incarnation(), tickCount)
                : contact);
  }

  /** Returns whether this node's claim has changed, so that its witnesses must answer again. */
  boolean raiseClaimEpoch() {
    long highestEpoch =
        heartbeats.values().stream().mapToLong(Status::epoch).reduce(view.epoch(), Math::max);
    boolean hasChanged = environment.getProcessRegistry().raiseEpoch(highestEpoch);
    if (hasChanged) {
      token = environment.nextRandomLong();
    }
    return hasChanged;
  }

  void advanceTick() {
    tickCount++;
    links.advanceTick();
    heartbeats.forEach(
        (name, status) -> {
          if (status.isRecovered() && links.isLinked(name)) {
            graceEndTicks.put(name, tickCount + Links.LINK_TIMEOUT_TICKS);
          }
        });
    foreignNodes.advanceTick();
    claimWriter.writeChangedClaims();
    if (environment.getProcessRegistry().handleTick()) {
      token = environment.nextRandomLong();
    }

    lastContacts.forEach(
        (name, contact) -> {
          if (tickCount - contact.tick() > FAILURE_TIMEOUT_TICKS) {
            markUnreachable(name);
          }
        });
  }
}
