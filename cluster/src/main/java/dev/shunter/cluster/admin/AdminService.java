package dev.shunter.cluster.admin;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.admin.AdminRequest.AddMember;
import dev.shunter.cluster.admin.AdminRequest.AdmitNode;
import dev.shunter.cluster.admin.AdminRequest.Describe;
import dev.shunter.cluster.admin.AdminRequest.Drain;
import dev.shunter.cluster.admin.AdminRequest.ForceRecovery;
import dev.shunter.cluster.admin.AdminRequest.ForgetMember;
import dev.shunter.cluster.admin.AdminRequest.KeepCluster;
import dev.shunter.cluster.admin.AdminRequest.PauseExploration;
import dev.shunter.cluster.admin.AdminRequest.RemoveMember;
import dev.shunter.cluster.admin.AdminRequest.RepublishModel;
import dev.shunter.cluster.protocol.ForeignNodes;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.Replica;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.protocol.ReportedLinks;
import dev.shunter.cluster.raft.RaftLog;
import dev.shunter.cluster.runtime.Incarnation;
import dev.shunter.cluster.runtime.MemberInspector;
import dev.shunter.cluster.runtime.Polling;
import dev.shunter.cluster.runtime.Supervisor;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.Command.ForgetLostName;
import dev.shunter.cluster.state.Command.RestoreModel;
import dev.shunter.cluster.state.Command.SetExplorationPaused;
import dev.shunter.cluster.state.Command.SetMembers;
import dev.shunter.cluster.state.Command.StageModel;
import dev.shunter.cluster.state.ControlState;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.View;
import dev.shunter.cluster.storage.Checkpoint;
import dev.shunter.cluster.storage.Frames;
import dev.shunter.cluster.storage.ModelHistory.SavedModel;
import dev.shunter.cluster.transport.Calls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Carries out operators' requests on a member. Repeating one does no harm. */
public final class AdminService<M> {

  private static final Duration VIEW_CHANGE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration REMOVAL_NOTICE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MODEL_CHUNK_SIZE = 1 << 20;

  private final String localName;
  private final Supervisor<M> supervisor;
  private final MemberInspector<M> inspector;
  private final ModelMachine<M> machine;
  private final RecoveryService<M> recoveryService;
  private final AvailabilityCheck availabilityCheck;
  private volatile Runnable drainHandler = () -> {};

  public AdminService(
      String localName,
      Supervisor<M> supervisor,
      MemberInspector<M> inspector,
      ModelMachine<M> machine) {
    this.machine = machine;
    this.localName = localName;
    this.supervisor = supervisor;
    this.inspector = inspector;
    recoveryService = new RecoveryService<>(localName, supervisor, machine);
    availabilityCheck = new AvailabilityCheck(localName, supervisor);
    supervisor
        .getCalls()
        .registerDirectService(AdminRequest.SERVICE, supervisor.getExecutor(), this::handleRequest);
  }

  public void setDrainHandler(Runnable handler) {
    drainHandler = handler;
  }

  private byte[] handleRequest(byte[] payload) throws IOException {
    String refusal = null;
    SortedSet<String> differingKeys = new TreeSet<>();
    List<SavedModel> savedModels = List.of();
    List<String> unavailableNames = List.of();
    try {
      switch (AdminRequest.CODEC.decode(payload)) {
        case Describe request -> {
          savedModels = request.omitsModels() ? List.of() : supervisor.getHistory().listModels();
          if (request.checksAvailability()) {
            unavailableNames = availabilityCheck.listUnavailableNames();
          }
        }
        case Drain _ -> drainNode();
        case AdmitNode _ -> supervisor.getIncarnation().getProcessRegistry().markAdmitted();
        case AddMember request -> addMember(request, differingKeys);
        case RemoveMember request -> removeMember(request.name(), request.isDryRun());
        case PauseExploration request ->
            commitCommand(new SetExplorationPaused(request.isPaused()));
        case ForceRecovery request -> recoveryService.forceRecovery(request);
        case KeepCluster request -> recoveryService.keepCluster(request, differingKeys);
        case ForgetMember request -> forgetMember(request.name());
        case RepublishModel request -> republishModel(request.version());
      }
    } catch (RefusedException e) {
      refusal = e.getMessage();
    }
    return AdminResponse.CODEC.encode(
        new AdminResponse(
            refusal,
            inspector.inspectMembers(),
            savedModels,
            Formats.createNewest(machine.getNewestFormat()),
            getRaftLog().getAppliedState().control().lostNames(),
            listRivalMembers(),
            recoveryService.isClusterDropped(),
            List.copyOf(differingKeys),
            unavailableNames,
            getLinks().listFailedLinks(getStatus().view().getMemberNames())));
  }

  private ReportedLinks getLinks() {
    return new ReportedLinks(localName, getStatus().heartbeats());
  }

  /** Omits the members that a rival still lists, but that belong to this cluster. */
  private List<Member> listRivalMembers() {
    Map<String, Status> rivals = listRivals(getStatus());
    return ForeignNodes.listMembers(rivals.values()).stream()
        .filter(member -> rivals.containsKey(member.name()))
        .toList();
  }

  private static Map<String, Status> listRivals(ReplicaStatus status) {
    Map<String, Status> rivals = new TreeMap<>(status.foreignHeartbeats());
    rivals.values().removeIf(node -> !node.hasMajority());
    return rivals;
  }

  private void drainNode() {
    supervisor.markDraining();
    transferLeadership();
    drainHandler.run();
  }

  /**
   * Spares the cluster an election timeout, if this node is the leader and is about to leave. The
   * transfer can fail, as when the successor has just restarted and its Raft log lags.
   */
  public void transferLeadership() {
    ReplicaStatus status = getStatus();
    List<String> successors =
        status.reachableMembers().entrySet().stream()
            .filter(member -> member.getValue().state() == State.READY)
            .map(Map.Entry::getKey)
            .toList();
    if (!localName.equals(status.leader()) || successors.isEmpty()) {
      return;
    }
    // A random choice lets a repeated request avoid a successor that failed.
    String successor = successors.get(ThreadLocalRandom.current().nextInt(successors.size()));
    getRaftLog().transferLeadership(successor);
  }

  private synchronized void addMember(AddMember request, SortedSet<String> differingKeys)
      throws IOException {
    Member member = request.member();
    ReplicaStatus status = getStatus();
    if (!status.heartbeats().containsKey(member.name())
        && status.foreignHeartbeats().get(member.name()) instanceof Status foreign) {
      if (foreign.hasMajority() && !status.hasMajority()) {
        throw createDisplacementError(status);
      }
      recoveryService.moveForeignNode(member.name(), foreign, request, differingKeys);
      throw new IOException("node %s is moving to this cluster".formatted(member.name()));
    }
    View view = getStatus().view();
    List<Member> members = new ArrayList<>(view.members());
    if (!view.hasMember(member.name())) {
      Status heartbeat = getStatus().heartbeats().get(member.name());
      if (heartbeat == null) {
        throw new IOException(
            "node %s is not running with this cluster in its cluster.members"
                .formatted(member.name()));
      }
      if (heartbeat.isDraining()) {
        throw new RefusedException(
            "node %s was drained, and accepts no clients; restart it first"
                .formatted(member.name()));
      }
      Formats written =
          supervisor.getIncarnation().getReplica().getActiveState().control().formats();
      if (!heartbeat.readableFormats().includes(written)) {
        throw new RefusedException(
            "node %s cannot read what the cluster writes; upgrade it first"
                .formatted(member.name()));
      }
      requireMajorityAfterAddition(member.name());
      members.add(member);
    }
    changeView(view, members);
  }

  /** "cluster keep" alone fails, since no node recovers beside a related cluster that serves. */
  private RefusedException createDisplacementError(ReplicaStatus status) {
    String names = String.join(", ", listRivals(status).keySet());
    return new RefusedException(
        "the cluster of node %1$s has no majority, and that of %2$s has one; to drop the first, run \"shunter cluster add\" for its nodes with the configuration of the second; to keep it, stop %2$s, and run \"shunter cluster keep %1$s\""
            .formatted(localName, names));
  }

  /** The cluster would otherwise refuse statements until the new member has recovered. */
  private void requireMajorityAfterAddition(String name) throws IOException {
    int memberCount = getStatus().view().members().size();
    List<String> unavailableNames = availabilityCheck.listUnavailableNames();
    int availableCount = memberCount - unavailableNames.size();
    if (!unavailableNames.isEmpty() && availableCount <= (memberCount + 1) / 2) {
      throw new IOException(
          "with %s, %d of %d members would be available, which is no majority; first start or remove %s"
              .formatted(
                  name, availableCount, memberCount + 1, String.join(", ", unavailableNames)));
    }
    List<String> availableNames = new ArrayList<>(getStatus().view().getMemberNames());
    availableNames.removeAll(unavailableNames);
    requireLinkedMajority("with " + name, availableNames, memberCount + 1);
  }

  /**
   * Statements need direct links to a majority, whereas {@link AvailabilityCheck} accepts relays.
   * The client retries this failure, since a link may only be slow or not yet connected.
   */
  private void requireLinkedMajority(String change, List<String> availableNames, int memberCount)
      throws IOException {
    ReportedLinks links = getLinks();
    long linkedCount = links.countMostLinkedNames(availableNames);
    List<String> failedLinks = links.listFailedLinks(availableNames);
    if (!failedLinks.isEmpty() && linkedCount <= memberCount / 2) {
      throw new IOException(
          "%s, a member would have direct links to %d of %d members at most, itself included, which is no majority; first repair the network between %s"
              .formatted(change, linkedCount, memberCount, String.join(", ", failedLinks)));
    }
  }

  private synchronized void removeMember(String name, boolean isDryRun) throws IOException {
    List<String> unavailableNames = availabilityCheck.listUnavailableNames();
    ReplicaStatus status = getStatus();
    List<Member> members = new ArrayList<>(status.view().members());
    members.removeIf(member -> member.name().equals(name));
    List<String> availableNames =
        members.stream()
            .map(Member::name)
            .filter(Predicate.not(unavailableNames::contains))
            .toList();
    if (availableNames.size() <= members.size() / 2) {
      throw new RefusedException(
          "without %s, %d of %d members would be available, which is no majority"
              .formatted(name, availableNames.size(), members.size()));
    }
    requireLinkedMajority("without " + name, availableNames, members.size());
    if (isDryRun) {
      return;
    }
    if (name.equals(localName)) {
      transferLeadership();
      throw new IOException("node %s was the leader".formatted(name));
    }
    changeView(status.view(), members);
    // A node that knows of its removal refuses a forced recovery, so it needs no batches.
    long removalEpoch = getStatus().view().epoch();
    Predicate<ReplicaStatus> isRemovalKnown =
        current ->
            current.heartbeats().get(name) instanceof Status node && node.epoch() >= removalEpoch;
    if (status.heartbeats().containsKey(name)
        && waitForStatus(isRemovalKnown, REMOVAL_NOTICE_TIMEOUT)) {
      forgetMember(name);
    }
  }

  private synchronized void forgetMember(String name) throws IOException {
    ControlState control = getRaftLog().getAppliedState().control();
    if (!control.view().formerMembers().contains(name)) {
      throw new RefusedException(
          "%s is not among the removed members %s"
              .formatted(name, new TreeSet<>(control.view().formerMembers())));
    }
    if (control.lostNames().contains(name)) {
      commitCommand(new ForgetLostName(name));
    }
  }

  /** Returns once {@code members} are both the view's members and Raft's voters. */
  private void changeView(View view, List<Member> members) throws IOException {
    if (!members.equals(view.members())) {
      Incarnation<M> incarnation = supervisor.getIncarnation();
      var change = new SetMembers(view.epoch(), members);
      incarnation.executeTask(() -> incarnation.getReplica().changeMembers(change));
      waitAsLeader(status -> status.view().epoch() != view.epoch());
      if (getStatus().view().members().size() != members.size()) {
        throw new IOException("the change was interrupted by a member's restart");
      }
    }
    Set<String> names = members.stream().map(Member::name).collect(Collectors.toSet());
    waitAsLeader(status -> status.raft().voterGroups().equals(List.of(names)));
  }

  private boolean waitForStatus(Predicate<ReplicaStatus> condition, Duration timeout) {
    try {
      Polling.waitUntil(() -> condition.test(getStatus()), timeout);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return condition.test(getStatus());
  }

  private void waitAsLeader(Predicate<ReplicaStatus> condition) throws IOException {
    waitForStatus(condition.or(status -> !localName.equals(status.leader())), VIEW_CHANGE_TIMEOUT);
    if (!condition.test(getStatus())) {
      throw new IOException("the leader has changed, or no majority responds");
    }
  }

  private synchronized void republishModel(long version) throws IOException {
    List<Long> versions =
        supervisor.getHistory().listModels().stream().map(SavedModel::version).toList();
    if (version != 0 && !versions.contains(version)) {
      throw new RefusedException(
          "the leader has no saved model of version %d; it has %s".formatted(version, versions));
    }
    Checkpoint saved =
        version == 0
            ? new Checkpoint(
                ControlState.INITIAL,
                machine.encodeModel(machine.createInitialModel(), Formats.OLDEST.application()))
            : supervisor.getHistory().readCheckpoint(version);
    M savedModel;
    try {
      savedModel = machine.decodeModel(saved.model());
    } catch (RuntimeException e) {
      throw new RefusedException(
          "the saved model of version %d is unreadable: %s".formatted(version, e));
    }
    Incarnation<M> incarnation = supervisor.getIncarnation();
    Replica<M> replica = incarnation.getReplica();
    CompletableFuture.runAsync(
            () -> replica.setTrainingPaused(true), supervisor.getTransport()::executeTask)
        .join();
    try {
      // Once this is applied, so is every delta that was proposed before the pause.
      commitCommand(new StageModel(0, new byte[0]));
      AppliedState<M> current = getRaftLog().getAppliedState();
      restoreModel(
          machine.encodeModel(
              machine.prepareRepublication(savedModel, current.model().model()),
              current.getWriteFormat()),
          saved.control().trained().subtract(saved.control().excluded()));
    } finally {
      incarnation.executeTask(() -> replica.setTrainingPaused(false));
    }
  }

  private void restoreModel(byte[] model, BatchSet included) throws IOException {
    for (int index = 0; index <= model.length / MODEL_CHUNK_SIZE; index++) {
      int start = index * MODEL_CHUNK_SIZE;
      int end = Math.min(model.length, start + MODEL_CHUNK_SIZE);
      commitCommand(new StageModel(index, Arrays.copyOfRange(model, start, end)));
    }
    commitCommand(new RestoreModel(Frames.computeChecksum(model), included));
  }

  private void commitCommand(Command command) throws IOException {
    Calls.waitForResult(getRaftLog().appendCommand(command), "the commit");
  }

  private RaftLog<M> getRaftLog() {
    return supervisor.getIncarnation().getRaftLog();
  }

  private ReplicaStatus getStatus() {
    return supervisor.getIncarnation().getReplica().getStatus();
  }
}
