package dev.shunter.cluster.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.admin.AdminRequest.CheckedRequest;
import dev.shunter.cluster.admin.AdminRequest.ForceRecovery;
import dev.shunter.cluster.protocol.ForcedRecovery;
import dev.shunter.cluster.protocol.ForeignNodes;
import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.runtime.Supervisor;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.ClusterId;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.Command.SetRivals;
import dev.shunter.cluster.state.ControlState;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.state.View;
import dev.shunter.cluster.storage.Checkpoint;
import dev.shunter.cluster.transport.Calls;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the commands that create a cluster id, or move nodes between related clusters. */
final class RecoveryService<M> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryService.class);
  private static final String MOVE_SERVICE = "cluster.move";
  private static final Codec<MoveRequest> CODEC = new Codec<>(MoveRequest.class);

  private final String localName;
  private final Supervisor<M> supervisor;
  private final ModelMachine<M> machine;
  private final DefinitionComparison comparison;

  /** The running calls of {@link #keepCluster}, during which this node refuses to move. */
  private int keepCallCount;

  private final DroppedClusterFile droppedClusterFile;

  /** The content of {@link #droppedClusterFile}. */
  private volatile @Nullable MoveRequest droppingMove;

  /**
   * Tells a node to discard its Raft state, and to join the cluster of {@code view}. The other
   * components are what the sender knew of that node, so that a delayed request has no effect.
   *
   * @param endsConflict whether an operator has chosen between the two clusters
   */
  record MoveRequest(
      View view,
      ClusterId previousClusterId,
      long processId,
      boolean hasMajority,
      boolean endsConflict) {}

  RecoveryService(String localName, Supervisor<M> supervisor, ModelMachine<M> machine) {
    droppedClusterFile = new DroppedClusterFile(supervisor.getDirectory().getDroppedClusterFile());
    try {
      droppingMove = droppedClusterFile.readMove();
    } catch (IOException e) {
      LOGGER.error("Cannot read whether an operator has dropped this node's earlier cluster", e);
    }
    this.localName = localName;
    this.supervisor = supervisor;
    this.machine = machine;
    comparison = new DefinitionComparison(supervisor);
    supervisor
        .getCalls()
        .registerDirectService(MOVE_SERVICE, supervisor.getExecutor(), this::handleMoveRequest);
  }

  /** Passes the request on, unless this node is the coordinator. */
  void forceRecovery(ForceRecovery request) throws IOException {
    ReplicaStatus status = getStatus();
    ForcedRecovery plan;
    try {
      plan =
          ForcedRecovery.createPlan(
              localName,
              status,
              request.lostNames(),
              RecoveryId.createFromRandom(new SecureRandom().nextLong()),
              request.aboveVersion(),
              Instant.now());
    } catch (IllegalArgumentException e) {
      throw new RefusedException(String.valueOf(e.getMessage()));
    }
    if (plan.coordinator().equals(localName)) {
      LOGGER.warn("An operator forces a recovery without {}", request.lostNames());
      AppliedState<M> state =
          supervisor.getIncarnation().getRaftLog().computeFinalState().beginCluster(plan.view());
      supervisor.changeCluster(
          plan.view(), new Checkpoint(state.control(), state.encodeModel(machine)));
      moveNodes(status.reachableMembers(), plan.view(), false);
      return;
    }
    byte[] response =
        supervisor
            .getCalls()
            .callService(
                plan.coordinator(),
                AdminRequest.SERVICE,
                AdminRequest.CODEC.encode(request),
                Supervisor.CHANGE_TIMEOUT.multipliedBy(2));
    if (AdminResponse.CODEC.decode(response).refusal() instanceof String refusal) {
      throw new RefusedException(refusal);
    }
  }

  /**
   * On the leader, moves a node without a majority from a related cluster to this one. For the last
   * parameters, see {@link DefinitionComparison#checkDifferences}.
   */
  void moveForeignNode(
      String name, Status heartbeat, CheckedRequest request, SortedSet<String> differingKeys)
      throws IOException {
    if (heartbeat.hasMajority() || getStatus().isContested()) {
      throw new RefusedException(
          "node %s and node %s belong to two clusters; choose one with \"shunter cluster keep NAME\""
              .formatted(name, localName));
    }
    comparison.checkDifferences(Map.of(name, heartbeat), request, differingKeys);
    moveForeignNodes(Map.of(name, heartbeat), false);
  }

  /**
   * On the leader, ends a conflict: moves every reachable node of related clusters to this one.
   * Without a majority, completes an interrupted recovery. For the parameters, see {@link
   * DefinitionComparison#checkDifferences}.
   */
  void keepCluster(CheckedRequest request, SortedSet<String> differingKeys) throws IOException {
    changeKeepCallCount(1);
    try {
      resolveConflict(request, differingKeys);
    } finally {
      changeKeepCallCount(-1);
    }
  }

  /** Waits for a running {@link #handleMoveRequest}. */
  private synchronized void changeKeepCallCount(int difference) {
    keepCallCount += difference;
  }

  private void resolveConflict(CheckedRequest request, SortedSet<String> differingKeys)
      throws IOException {
    ReplicaStatus status = getStatus();
    if (!status.hasMajority()) {
      Map<String, Status> members = findUnmovedMembers(status);
      comparison.checkDifferences(members, request, differingKeys);
      LOGGER.warn(
          "An operator completes the recovery, and moves {} to this cluster", members.keySet());
      moveForeignNodes(members, false);
      return;
    }
    requireReachableRivals(status);
    if (status.isContested()
        || status.foreignHeartbeats().values().stream().anyMatch(Status::hasMajority)) {
      DefinitionComparison.requireComparableRivals(status, request);
      comparison.checkDifferences(status.foreignHeartbeats(), request, differingKeys);
      LOGGER.warn(
          "An operator keeps this cluster, and moves {} to it",
          status.foreignHeartbeats().keySet());
      moveForeignNodes(status.foreignHeartbeats(), true);
      setRivals(Set.of(), 0);
    }
  }

  /** A rival that is left behind would renew the conflict, or move the nodes of this cluster. */
  private void requireReachableRivals(ReplicaStatus status) throws IOException {
    Set<String> names = new TreeSet<>();
    status
        .reachableMembers()
        .values()
        .forEach(member -> names.addAll(member.foreignReport().rivalNames()));
    names.removeAll(status.foreignHeartbeats().keySet());
    if (!names.isEmpty()) {
      throw new IOException(
          "the leader %s does not reach %s of the other cluster, but another member does; repair the connection, or stop those nodes"
              .formatted(localName, String.join(", ", names)));
    }
  }

  /**
   * Returns whether "cluster keep" has moved this node out of the other cluster, and no other
   * conflict has begun since.
   */
  boolean isClusterDropped() {
    ReplicaStatus status = getStatus();
    if (!(droppingMove instanceof MoveRequest move)
        || !move.view().getClusterId().equals(status.view().getClusterId())) {
      return false;
    }
    if (hasNewRival(status, move)) {
      supervisor.getExecutor().execute(() -> discardDroppingMove(move));
      return false;
    }
    return true;
  }

  private boolean hasNewRival(ReplicaStatus status, MoveRequest move) {
    List<ClusterId> heardIds =
        status.foreignHeartbeats().values().stream()
            .filter(Status::hasMajority)
            .map(Status::getClusterId)
            .toList();
    Set<String> rivalNames = status.view().rivalNames();
    return heardIds.isEmpty()
        ? !rivalNames.isEmpty()
            && !rivalNames.equals(move.view().rivalNames())
            && !rivalNames.contains(localName)
        : !heardIds.stream().allMatch(move.previousClusterId()::equals);
  }

  private synchronized void discardDroppingMove(MoveRequest move) {
    try {
      if (move.equals(droppingMove)) {
        setDroppingMove(null);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the record of the dropped cluster", e);
    }
  }

  private void setDroppingMove(@Nullable MoveRequest move) throws IOException {
    droppedClusterFile.writeMove(move);
    droppingMove = move;
  }

  /** Returns the members that an interrupted forced recovery has left in the earlier cluster. */
  private static Map<String, Status> findUnmovedMembers(ReplicaStatus status) throws IOException {
    Map<String, Status> members = new TreeMap<>(status.foreignHeartbeats());
    members.keySet().retainAll(status.view().getMemberNames());
    // Without a majority, no commit can raise the counters of this cluster.
    if (members.isEmpty()
        || status.raft().lastEntry().equals(LogPosition.NONE)
        || status.foreignHeartbeats().values().stream().anyMatch(Status::hasMajority)
        || reachesCounters(members, status.view())) {
      String message = "only a cluster with a majority can be kept, but " + status.refusal();
      // A cluster without a leader may be starting.
      throw status.leader() == null ? new IOException(message) : new RefusedException(message);
    }
    return members;
  }

  private static boolean reachesCounters(Map<String, Status> heartbeats, View view) {
    return heartbeats.values().stream()
        .anyMatch(node -> node.epoch() >= view.epoch() || node.appliedVersion() >= view.version());
  }

  /** The clients and the process claims of those nodes must find no lower version or epoch here. */
  private void moveForeignNodes(Map<String, Status> heartbeats, boolean endsConflict)
      throws IOException {
    for (Map.Entry<String, Status> node : heartbeats.entrySet()) {
      if (!node.getValue().readableFormats().hasCatalogProtocol()) {
        throw new RefusedException(
            "node %s runs an earlier release; upgrade it first".formatted(node.getKey()));
      }
    }
    View view = getStatus().view();
    if (reachesCounters(heartbeats, view)) {
      setRivals(view.rivalNames(), ForeignNodes.computeHigherCounter(heartbeats.values()));
    }
    // Leaders move first: one that is keeping its own cluster refuses before any follower moves.
    Map<String, Status> leaders = new TreeMap<>();
    Map<String, Status> followers = new TreeMap<>();
    heartbeats.forEach(
        (name, node) -> (name.equals(node.raft().leader()) ? leaders : followers).put(name, node));
    moveNodes(leaders, getControlState().view(), endsConflict);
    moveNodes(followers, getControlState().view(), endsConflict);
  }

  private void setRivals(Set<String> names, long minimumCounter) throws IOException {
    if (!getControlState().formats().hasCatalogProtocol()) {
      return;
    }
    var change = new SetRivals(getControlState().view().epoch(), names, minimumCounter);
    Calls.waitForResult(
        supervisor.getIncarnation().getRaftLog().appendCommand(change), "the commit");
    View view = getControlState().view();
    if (!view.rivalNames().equals(names) || view.epoch() < minimumCounter) {
      throw new IOException("the change was interrupted by another view");
    }
  }

  private void moveNodes(Map<String, Status> heartbeats, View view, boolean endsConflict)
      throws IOException {
    Map<String, CompletableFuture<byte[]>> calls = new TreeMap<>();
    heartbeats.forEach(
        (name, node) -> {
          var request =
              new MoveRequest(
                  view, node.getClusterId(), node.getProcessId(), node.hasMajority(), endsConflict);
          calls.put(
              name,
              supervisor
                  .getCalls()
                  .startCall(name, MOVE_SERVICE, CODEC.encode(request), Supervisor.CHANGE_TIMEOUT));
        });
    for (Map.Entry<String, CompletableFuture<byte[]>> call : calls.entrySet()) {
      byte[] refusal;
      try {
        refusal = Calls.waitForResult(call.getValue(), "the request");
      } catch (IOException e) {
        throw new IOException(
            "node %s has not moved to the cluster of %s, and needs \"shunter cluster add\": %s"
                .formatted(call.getKey(), localName, e.getMessage()),
            e);
      }
      if (refusal.length > 0) {
        throw new RefusedException(new String(refusal, UTF_8));
      }
    }
  }

  /** Returns the text of a refusal, or no bytes. */
  private synchronized byte[] handleMoveRequest(byte[] payload) throws IOException {
    MoveRequest request = CODEC.decode(payload);
    ReplicaStatus status = getStatus();
    ClusterId clusterId = status.view().getClusterId();
    if (clusterId.equals(request.view().getClusterId())) {
      return new byte[0];
    }
    if (request.processId() != supervisor.getProcessId()
        || !request.previousClusterId().equals(clusterId)
        || (status.hasMajority() && !request.hasMajority())) {
      throw new IOException("it has restarted or found a majority during the command");
    }
    if (keepCallCount > 0) {
      return "another command keeps the cluster of node %s at the same time; choose one cluster"
          .formatted(localName)
          .getBytes(UTF_8);
    }
    setDroppingMove(request.hasMajority() || request.endsConflict() ? request : null);
    supervisor.changeCluster(request.view(), null);
    return new byte[0];
  }

  private ControlState getControlState() {
    return supervisor.getIncarnation().getRaftLog().getAppliedState().control();
  }

  private ReplicaStatus getStatus() {
    return supervisor.getIncarnation().getReplica().getStatus();
  }
}
