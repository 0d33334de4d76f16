package dev.shunter.cluster.protocol;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.protocol.Message.Acknowledgement;
import dev.shunter.cluster.protocol.Message.Append;
import dev.shunter.cluster.protocol.Message.BudgetReport;
import dev.shunter.cluster.protocol.Message.CallRequest;
import dev.shunter.cluster.protocol.Message.CallResponse;
import dev.shunter.cluster.protocol.Message.DefinitionsResponse;
import dev.shunter.cluster.protocol.Message.DeltaRequest;
import dev.shunter.cluster.protocol.Message.DeltaResponse;
import dev.shunter.cluster.protocol.Message.FenceRequest;
import dev.shunter.cluster.protocol.Message.FenceResponse;
import dev.shunter.cluster.protocol.Message.FetchRequest;
import dev.shunter.cluster.protocol.Message.FetchResponse;
import dev.shunter.cluster.protocol.Message.Hello;
import dev.shunter.cluster.protocol.Message.Inventory;
import dev.shunter.cluster.protocol.Message.PermitRelease;
import dev.shunter.cluster.protocol.Message.PermitRequest;
import dev.shunter.cluster.protocol.Message.PermitResponse;
import dev.shunter.cluster.protocol.Message.Proposal;
import dev.shunter.cluster.protocol.Message.Relayed;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.Message.ViewUpdate;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.ClusterId;
import dev.shunter.cluster.state.Command.Publish;
import dev.shunter.cluster.state.Command.SetFormats;
import dev.shunter.cluster.state.Command.SetMembers;
import dev.shunter.cluster.state.ControlState;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.RecordBatch;
import dev.shunter.cluster.state.View;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a member: routes events to the protocol's state machines. Single-threaded,
 * except for the getters that say otherwise.
 */
public final class Replica<M> {
  private static final int HEARTBEAT_TICKS = Ticks.convertMillis(250);

  private final Environment environment;
  private final Peers peers;
  private final RaftRecovery raftRecovery;
  private final RecoveryQuorum recoveryQuorum;
  private final ClusterSelector clusterSelector;
  private final BatchStore store;
  private final DiskMonitor diskMonitor;
  private final BatchCollector collector;
  private final VersionTracker<M> versions;
  private final VersionRelay<M> relay;
  private final SlowNodeDetector slowNodeDetector = new SlowNodeDetector();
  private final RoundPacer pacer;
  private final StreamCommitter<M> committer;
  private final Trainer<M> trainer;
  private final BatchRetention retention;
  private final MembershipChanger membershipChanger;
  private final PermitGrantor permitGrantor;
  private final PermitClient permitClient;
  private AppliedState<M> applied;
  private volatile ReplicaStatus status;
  private volatile int majoritySyncTicks;
  private @Nullable Barrier barrier;
  private RaftStatus announcedRaftStatus = RaftStatus.EMPTY;
  private Set<String> announcedPeerNames = Set.of();
  private boolean isRecovered;
  private boolean isDraining;

  /** {@code durableBatches} is the content of this node's batch log. */
  public Replica(
      String localName,
      List<Member> configuredMembers,
      BatchSet durableBatches,
      ModelMachine<M> machine,
      CommitQueue<M> queue,
      Environment environment) {
    this.environment = environment;
    applied = AppliedState.create(ControlState.INITIAL, machine.createInitialModel());
    peers =
        new Peers(
            localName,
            Formats.createNewest(machine.getNewestFormat()),
            View.createInitial(
                environment.getProcessRegistry().getAssignedClusterId(), configuredMembers),
            environment);
    raftRecovery = new RaftRecovery(peers, environment, configuredMembers);
    recoveryQuorum = new RecoveryQuorum(localName, applied.control().view());
    clusterSelector = new ClusterSelector(peers, environment);
    store = new BatchStore(environment, durableBatches);
    diskMonitor = new DiskMonitor(environment);
    collector = new BatchCollector(peers, store);
    versions = new VersionTracker<>(peers, applied);
    relay = new VersionRelay<>(peers, environment, machine, versions);
    pacer = new RoundPacer(peers, environment.getNanoTime());
    committer = new StreamCommitter<>(peers, environment, queue, versions, pacer);
    trainer = new Trainer<>(peers, environment, machine, applied);
    retention = new BatchRetention(peers, environment);
    membershipChanger = new MembershipChanger(peers, environment);
    permitGrantor = new PermitGrantor(peers, environment);
    permitClient = new PermitClient(peers, environment);
    status = computeStatus();
  }

  /** Returns the state whose model plans statements. Thread-safe. */
  public AppliedState<M> getActiveState() {
    return versions.getActiveState();
  }

  /** Thread-safe. */
  public ReplicaStatus getStatus() {
    return status;
  }

  /** Returns the sync latency of the fastest majority of disks. Thread-safe. */
  public Duration getMajoritySyncLatency() {
    return Ticks.INTERVAL.multipliedBy(majoritySyncTicks);
  }

  public Router getRouter() {
    return peers;
  }

  public PermitGrantor getPermitGrantor() {
    return permitGrantor;
  }

  public PermitClient getPermitClient() {
    return permitClient;
  }

  /** Reports this node as draining from the next tick on. */
  public void markDraining() {
    isDraining = true;
  }

  /** Keeps this node from proposing deltas, so that the model stays as it is while it leads. */
  public void setTrainingPaused(boolean isPaused) {
    trainer.setPaused(isPaused);
  }

  /** Starts to add or remove one member, if this node is the leader. */
  public void changeMembers(SetMembers change) {
    if (isRecovered) {
      membershipChanger.startChange(change);
    }
  }

  /** Takes the current latency of an empty statement. Must be called once per tick. */
  public void recordLatency(long latencyNanos) {
    slowNodeDetector.handleTick(
        SlowNodeDetector.filterSample(latencyNanos, majoritySyncTicks),
        status.reachableMembers().values());
  }

  /** Takes requests from the commit queue. */
  public void startRound() {
    String refusal = status.refusal();
    if (refusal == null) {
      committer.startRound();
    } else {
      committer.failRequests(refusal);
    }
  }

  /** Fails every waiting request, at the end of this incarnation. */
  public void stop(String reason) {
    status =
        new ReplicaStatus(
            State.RECOVERING,
            reason,
            peers.getView(),
            null,
            RaftStatus.EMPTY,
            Map.of(),
            Map.of(),
            Set.of(),
            Map.of(),
            false,
            Set.of(),
            true);
    committer.failRequests(reason);
    permitClient.stop();
  }

  public void handleRaftStatus(RaftStatus raftStatus) {

    peers.setRaftStatus(raftStatus);
  }

  public void handleAppliedState(AppliedState<M> state) {
    ClusterId clusterId = state.control().view().getClusterId();
    if (clusterId.isFounded()
        && peers.getView().getClusterId().isFounded()
        && peers.isForeignCluster(clusterId)) {

      throw new IllegalStateException("the data directory belongs to another cluster");
    }
    if (state.getVersion() != applied.getVersion()) {
      store.setTrained(state.control().trained());
      retention.handleNewVersion(state.control());
    }
    boolean hasNewDefinitions =
        state.control().definitions().getRevision()
            != applied.control().definitions().getRevision();
    applied = state;
    trainer.handleAppliedState(state);
    versions.stageState(state);
    relay.handleAppliedState(state);
    adoptView(state.control().view(), state.control().incarnations());
    recoveryQuorum.handleAppliedView(state.control().view());
    raftRecovery.handleAppliedState(state.control());
    permitGrantor.handleAppliedState(state.control());
    if (hasNewDefinitions && isRecovered) {
      sendHeartbeat();
      versions.activateChangedDefinitions();
    }
    startRound();
  }

  public void handleDisconnect(String peer) {
    peers.markUnreachable(peer);
    peers.getForeignNodes().removeNode(peer);
  }

  /** Reports that a part of a message from {@code peer} has arrived. */
  public void handlePartialMessage(String peer) {
    peers.recordActivity(peer);
  }

  public void handleMessage(String sender, Message message) {
    if (!isAcceptedMessage(sender, message)) {
      return;
    }
    switch (message) {
      case Append append -> handleAppend(sender, append);
      case Acknowledgement acknowledgement -> handleAcknowledgement(sender, acknowledgement);
      case Status peerStatus -> handleStatus(sender, peerStatus, false);
      case Relayed relayed -> handleRelayed(relayed);
      case ViewUpdate update -> handleView(sender, update.view(), update.incarnations());
      case Proposal proposal -> membershipChanger.appendProposal(proposal.command());
      case FenceRequest request -> handleFenceRequest(sender, request);
      case FenceResponse response -> handleFenceResponse(sender, response);
      case Inventory inventory -> collector.handleInventory(sender, inventory);
      case FetchRequest request -> collector.handleFetchRequest(sender, request);
      case FetchResponse response -> collector.handleFetchResponse(response);
      case DeltaRequest request -> relay.handleRequest(sender, request);
      case DeltaResponse(Publish publish) ->
          relay.handleResponse(sender, publish.baseVersion(), publish);
      case DefinitionsResponse response ->
          relay.handleResponse(sender, response.baseVersion(), response.change());
      case PermitRequest request -> permitGrantor.handleRequest(sender, request);
      case PermitRelease release -> permitGrantor.handleRelease(release);
      case PermitResponse response -> permitClient.handleResponse(sender, response);
      case BudgetReport report -> permitClient.setBudgetStatus(report.status());
      case Hello _, Message.StreamHello _, CallRequest _, CallResponse _ ->
          throw new IllegalArgumentException("not a protocol message: " + message);
    }
  }

  /** Only a heartbeat shows that the sender belongs to this cluster, or to a related one. */
  private boolean isAcceptedMessage(String sender, Message message) {
    return sender.equals(peers.getLocalName())
        || peers.getHeartbeats().containsKey(sender)
        || switch (message) {
          case Status _, ViewUpdate _ -> true;
          case Inventory _, FetchRequest _, FetchResponse _ -> peers.isForeignNode(sender);
          default -> false;
        };
  }

  private void handleRelayed(Relayed relayed) {
    String origin = relayed.origin();
    if (!relayed.target().equals(peers.getLocalName())) {
      environment.sendMessage(List.of(relayed.target()), relayed);
    } else if (relayed.message() instanceof Status peerStatus) {
      // A copy would arrive after the direct heartbeats that follow it.
      if (!peers.getLinks().isHeardDirectly(origin)) {
        handleStatus(origin, peerStatus, true);
      }
    } else if (peers.isCurrentMessage(relayed)) {
      switch (relayed.message()) {
        case CallRequest _, CallResponse _ -> environment.deliverCall(origin, relayed.message());
        default -> handleMessage(origin, relayed.message());
      }
    }
  }

  private void handleAppend(String origin, Append append) {
    if (append.epoch() < peers.getView().epoch()) {
      peers.sendTo(origin, new ViewUpdate(peers.getView(), peers.getViewIncarnations()));
      return;
    }
    if (!isRecovered) {
      return;
    }
    versions.raiseFloor(append.version());
    RecordBatch batch = append.batch();
    var acknowledgement =
        new Acknowledgement(
            batch.id().stream(), append.epoch(), append.round(), versions.getFloor());
    if (batch.records().isEmpty()) {
      peers.sendTo(origin, acknowledgement);
    } else if (store.storeBatch(batch, () -> peers.sendTo(origin, acknowledgement))) {
      permitGrantor.countStatements(batch.statementCount());
    }
  }

  /** The view may arrive before the heartbeat that reports the sender's successor. */
  private void handleAcknowledgement(String sender, Acknowledgement acknowledgement) {
    if (!peers.isOutdatedMember(sender)) {
      committer.handleAcknowledgement(sender, acknowledgement);
    }
  }

  private void handleStatus(String sender, Status peerStatus, boolean isRelayed) {
    if (raftRecovery.isLogUnused()) {
      clusterSelector.adoptFirstCluster(peerStatus.getClusterId());
    }
    peers.recordStatus(sender, peerStatus, isRelayed);
    versions.activateChangedDefinitions();
    boolean needsView =
        peers.isForeignCluster(peerStatus.getClusterId())
            ? peerStatus.raft().isLogEmpty() && !peers.getRaftStatus().isLogEmpty()
            : peerStatus.epoch() < peers.getView().epoch();
    if (needsView) {
      peers.sendTo(sender, new ViewUpdate(peers.getView(), peers.getViewIncarnations()));
    }
  }

  private void handleFenceRequest(String sender, FenceRequest request) {
    handleView(sender, request.view(), request.incarnations());
    peers.sendTo(
        sender,
        new FenceResponse(
            request.barrierId(), peers.getIncarnation(), isRecovered, store.getInventory()));
  }

  private void handleFenceResponse(String sender, FenceResponse response) {
    if (response.isRecovered() && peers.isOutdatedIncarnation(sender, response.incarnation())) {
      return;
    }
    membershipChanger.handleFenceResponse(sender, response);
    if (barrier != null) {
      barrier.handleResponse(sender, response);
    }
  }

  private void handleView(String sender, View view, Map<String, Long> incarnations) {
    if (peers.isForeignCluster(view.getClusterId())) {
      clusterSelector.handleForeignView(sender, view);
    } else {
      adoptView(view, incarnations);
    }
  }

  private void adoptView(View view, Map<String, Long> incarnations) {
    if (view.isNewerThan(peers.getView())) {
      peers.setView(view, incarnations);
      if (raftRecovery.hasJoined() && peers.isOutdatedMember(peers.getLocalName())) {
        environment.getProcessRegistry().markLogOutdated();
      }
      // Covers every version that was reported in earlier views, including by a forgetful member.
      versions.raiseFloor(view.version());
      committer.handleViewChange();
    }
  }

  /** Must be called once per {@link Ticks#INTERVAL}. */
  public void handleTick() {
    if (raftRecovery.findRestartReason() instanceof String reason) {
      environment.restartReplication(reason);
      return;
    }
    peers.advanceTick();
    diskMonitor.handleTick();
    peers.setDiskStalled(diskMonitor.isStalled());
    store.setDiskStalled(diskMonitor.isStalled());
    raftRecovery.handleTick(
        trainer.isStalled() || diskMonitor.isStalled() || status.state() == State.SLOW);
    if (trainer.needsSuccessor()) {
      membershipChanger.transferLeadership();
    }
    advanceBarrier();
    membershipChanger.handleTick(applied.control().trained());
    versions.handleTick();
    if (isRecovered) {
      relay.handleTick();
    }
    State previousState = status.state();
    status = computeStatus();
    majoritySyncTicks = computeMajoritySyncTicks();
    RaftStatus raft = peers.getAnnouncedRaftStatus();
    // A hung disk can block the polling of the Raft status, and peers must learn of a yield.
    if (!raftRecovery.canCampaign()) {
      raft = raft.withoutCampaigning();
    }
    if (status.state() != previousState
        || !Objects.equals(raft.admission(), announcedRaftStatus.admission())
        || !Objects.equals(raft.leader(), announcedRaftStatus.leader())
        || !peers.getHeartbeats().keySet().equals(announcedPeerNames)
        || peers.getTickCount() % HEARTBEAT_TICKS == 1) {
      announcedRaftStatus = raft;
      announcedPeerNames = Set.copyOf(peers.getHeartbeats().keySet());
      sendHeartbeat();
      raiseFormats();
      if (applied.control().formats().hasCatalogProtocol()) {
        clusterSelector.recordRivals(status);
      }
    }
    pacer.handleTick(environment.getNanoTime());
    committer.handleTick();
    startRound();
    collector.handleTick(status.refusal() == null, applied.control().formats());
    store.handleTick();
    trainer.handleTick(store, majoritySyncTicks);
    permitGrantor.handleTick();
    permitClient.handleTick();
  }

  /** No other leader could commit faster than these disks allow. */
  private int computeMajoritySyncTicks() {
    return IntStream.concat(
            IntStream.of(diskMonitor.getLatencyTicks()),
            status.reachableMembers().values().stream().mapToInt(Status::syncLatencyTicks))
        .sorted()
        .skip(peers.getView().getMajority() - 1)
        .findFirst()
        .orElse(0);
  }

  /** A restarted node passes a barrier before it acknowledges, in case it has forgotten batches. */
  private void advanceBarrier() {
    if (barrier == null && !isRecovered && raftRecovery.hasJoined()) {
      barrier = new Barrier(peers, environment);
    }
    if (barrier == null) {
      return;
    }
    barrier.handleTick();
    if (!peers.isClusterDisplaced()
        && barrier.isComplete(
            applied.control().trained(), recoveryQuorum.computeSize(peers.getView()))) {
      isRecovered = true;
      barrier = null;
    }
  }

  private void raiseFormats() {
    Formats common = peers.findCommonFormats();
    if (isRecovered && peers.isLeader() && !applied.control().formats().includes(common)) {
      environment.appendCommand(new SetFormats(peers.getView().epoch(), common));
    }
  }

  private void sendHeartbeat() {
    View view = peers.getView();
    peers.sendHeartbeat(
        new Status(
            peers.getIncarnation(),
            view.foundingId(),
            view.epoch(),
            status.state(),
            applied.getVersion(),
            announcedRaftStatus,
            peers.getReadableFormats(),
            view.recoveryId(),
            pacer.getLocalRate(),
            slowNodeDetector.getLatencyNanos(),
            environment.getProcessRegistry().getLocalClaim(),
            environment.getProcessRegistry().getClaims(),
            peers.collectUptimes(),
            isDraining,
            peers.getLinks().createReport(),
            status.isContested(),
            peers.isLogOutdated(),
            peers.getForeignNodes().createReport(view),
            diskMonitor.isStalled(),
            diskMonitor.getLatencyTicks()));
  }

  private ReplicaStatus computeStatus() {
    View view = peers.getView();
    String name = peers.getLocalName();
    Map<String, Status> reachable = peers.getReachableMembers();
    int recoveredCount = view.members().size() - peers.listUnavailableMembers().size();
    State state = isDraining ? State.DRAINING : State.READY;
    Set<String> missingNames = findMissingNames();
    Set<String> rivalNames = peers.getForeignNodes().listRivalNames(view);
    rivalNames.addAll(view.rivalNames());
    boolean isContested = false;
    String refusal = environment.getProcessRegistry().findRefusal();
    if (refusal != null) {
      state = State.RECOVERING;
    } else if (!view.hasMember(name)) {
      state = State.RECOVERING;
      refusal = RecoveryMessages.describeNonMember(peers, collector.isMerged());
    } else if (!isRecovered) {
      state = State.RECOVERING;
      refusal =
          RecoveryMessages.describeForeignNodes(
              peers, RecoveryMessages.describeWait(peers, missingNames), collector.isMerged());
    } else if (recoveredCount < view.getMajority()) {
      state = State.NO_QUORUM;
      refusal =
          RecoveryMessages.describeForeignNodes(
              peers,
              RecoveryMessages.describeMissingMajority(peers, recoveredCount),
              collector.isMerged());
    } else if (!rivalNames.isEmpty()) {
      state = State.NO_QUORUM;
      isContested = true;
      refusal = RecoveryMessages.describeConflict(peers, rivalNames);
    } else if (store.isFull()) {
      state = State.LAGGING;
      refusal =
          "node %s has no disk space for more observations that wait for training".formatted(name);
    } else if (versions.isLagging()) {
      state = State.LAGGING;
      refusal = "node %s has not received model version %d".formatted(name, versions.getFloor());
    } else if (!isDraining
        && (slowNodeDetector.isSlow() || diskMonitor.isStalled())
        && !applied.control().formats().isOldestProtocol()) {
      state = State.SLOW;
    }
    Set<String> stalledNames = peers.listStalledNames();
    if (refusal != null && !stalledNames.isEmpty()) {
      refusal += "; " + RecoveryMessages.describeStalledDisks(stalledNames);
    }
    return new ReplicaStatus(
        state,
        refusal,
        view,
        peers.findLeader(),
        peers.getRaftStatus(),
        reachable,
        Map.copyOf(peers.getHeartbeats()),
        missingNames,
        peers.getForeignNodes().getHeartbeats(),
        isContested,
        stalledNames,
        state == State.RECOVERING
            || isContested
            || (state == State.NO_QUORUM && !peers.hasRecentMajority()));
  }

  private Set<String> findMissingNames() {
    Set<String> names = new Witnesses(peers, _ -> true).findMissingNames();
    names.removeAll(peers.getHeartbeats().keySet());
    return names;
  }
}
