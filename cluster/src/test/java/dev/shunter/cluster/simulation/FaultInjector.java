package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.SECOND;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.protocol.ForcedRecovery;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.state.Command.SetMembers;
import dev.shunter.cluster.state.Command.SetRivals;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.state.View;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Draws overlapping faults and membership changes. Any number of nodes may crash, pause, hang or be
 * cut off. What happens to disks depends on the run's {@link Scenario}.
 */
final class FaultInjector {
  private static final int MINIMUM_MEMBER_COUNT = 3;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final Scenario scenario;

  /** Many runs use only a few kinds, which makes their combinations likelier. */
  private final List<Fault> enabledFaults;

  private SetMembers lastChange = new SetMembers(-1, List.of());
  private long lastChangeNanos;
  private long removalEpoch = -1;
  private boolean isVoteLossPending;
  private boolean isEntryLossPending;
  private boolean isMajorityWiped;

  /** The disks of the members that remained while the cluster was shrunk, by name. */
  private final Map<String, SimulatedDisk> shrunkBackups = new TreeMap<>();

  /** The members with which a recovery was forced, if one was. */
  private List<String> survivorNames = List.of();

  private enum Scenario {
    /** At any time, a minority at most has old or empty disks. */
    LOST_DISKS,
    /** An operator forces a recovery, although the missing members may be alive. */
    FORCED_RECOVERY,
    /** A majority loses its disks at once. */
    WIPED_MAJORITY
  }

  private enum Fault {
    CRASH,
    CRASH_LEADER,
    CRASH_MANY,
    LOSE_DATA,
    LOSE_ONLY_ACKNOWLEDGER,
    LOSE_COMMON_MEMBERS,
    LOSE_VOTE,
    LOSE_ENTRY,
    REPLACE_PROCESS,
    RESTORE_SMALLER_CLUSTER,
    STALL_RAFT,
    HANG,
    PAUSE,
    PARTITION,
    DELAY_MESSAGES,
    LOSE_MESSAGES,
    CHANGE_MEMBERS
  }

  /** A negative {@code seed} draws only lost votes, whose race is otherwise very rare. */
  FaultInjector(Simulation simulation, long seed) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    scenario =
        scheduler.drawEvent(0.6)
            ? Scenario.LOST_DISKS
            : simulation.drawElement(List.of(Scenario.values()));
    enabledFaults =
        Stream.generate(() -> simulation.drawElement(List.of(Fault.values())))
            .limit(2L << scheduler.random.nextInt(5))
            .map(fault -> seed < 0 ? Fault.LOSE_VOTE : fault)
            .toList();
  }

  /** Returns whether P2 has ceased to promise a majority of copies of earlier batches. */
  boolean hasLostMajority() {
    return isMajorityWiped || !survivorNames.isEmpty();
  }

  void interruptFounding() {
    scheduler.runUntil(scheduler.random.nextLong(SECOND, 3 * SECOND));
    simulation.nodes.values().stream()
        .filter(_ -> scheduler.drawEvent(0.2))
        .forEach(this::crashNode);
  }

  /** Removes some members, backs up the others, and adds the removed ones again. */
  void shrinkAndRegrowCluster() {
    List<Member> members = getView().members();
    if (!enabledFaults.contains(Fault.RESTORE_SMALLER_CLUSTER)
        || members.size() < MINIMUM_MEMBER_COUNT) {
      return;
    }
    List<Member> ordered = new ArrayList<>(members);
    String leaderName = simulation.findLeader().name;
    ordered.sort(Comparator.comparing(member -> !member.name().equals(leaderName)));
    int remainingCount = scheduler.random.nextInt(1, members.size());
    for (int count = members.size() - 1; count >= remainingCount; count--) {
      commitMembers(ordered.subList(0, count));
    }
    simulation
        .listMemberNodes()
        .forEach(node -> shrunkBackups.put(node.name, node.disk.createBackup()));
    for (int count = remainingCount + 1; count <= members.size(); count++) {
      commitMembers(ordered.subList(0, count));
    }
  }

  private void commitMembers(List<Member> members) {
    simulation.runUntilTrue(
        "a change of members without faults",
        () -> {
          if (!getView().members().equals(members) && isMembershipStable()) {
            startChange(simulation.findLeader(), List.copyOf(members));
          }
          return getView().members().equals(members)
              && isMembershipStable()
              && simulation.isEveryMemberServing();
        });
  }

  /** ADM2: restores backups from the smaller cluster, on nodes that cannot reach the others. */
  private void restoreSmallerCluster() {
    List<SimulatedNode> side = shrunkBackups.keySet().stream().map(simulation.nodes::get).toList();
    scheduler.scheduleTask(scheduler.random.nextLong(12 * SECOND), cutOffNodes(side, true));
    for (SimulatedNode node : side) {
      if (canLoseDisk()) {
        node.replaceDisk(shrunkBackups.get(node.name).createBackup());
      }
      crashNode(node);
    }
  }

  /**
   * CORE9, ADM1: starts a member on another machine, and later splits the cluster between both
   * processes.
   */
  private void replaceProcess(SimulatedNode original) {
    if (!canLoseDisk() || !original.isServing()) {
      return;
    }
    SimulatedNode successor = original.createSuccessor();
    simulation.addMachine(successor);
    List<SimulatedNode> side = new ArrayList<>(drawNodes());
    side.remove(successor);
    side.add(original);
    Runnable reconnect = cutOffNodes(scheduler.drawEvent(0.5) ? side : List.of(original), true);
    if (scheduler.drawEvent(0.3)) {
      original.pause();
    }
    simulation.startNode(successor);
    scheduler.scheduleTask(
        scheduler.random.nextLong(scheduler.drawEvent(0.5) ? SECOND : 6 * SECOND),
        () -> {
          reconnect.run();
          original.resume();
          scheduleFault(
              0,
              () ->
                  scheduler.scheduleTask(
                      scheduler.random.nextLong(12 * SECOND), cutOffNodes(side, true)));
        });
  }

  void injectFault() {
    List<SimulatedNode> members = simulation.listMemberNodes();
    SimulatedNode node = simulation.drawElement(members);
    SimulatedNode leader = simulation.findLeader();
    boolean mustGrow = members.size() < MINIMUM_MEMBER_COUNT && scheduler.drawEvent(0.8);
    switch (mustGrow ? Fault.CHANGE_MEMBERS : simulation.drawElement(enabledFaults)) {
      case CRASH -> crashNode(simulation.drawElement(List.copyOf(simulation.nodes.values())));
      case CRASH_LEADER -> crashNode(leader);
      case CRASH_MANY ->
          members.stream().filter(_ -> scheduler.drawEvent(0.7)).forEach(this::crashNode);
      case LOSE_DATA -> loseData(node, members);
      case LOSE_ONLY_ACKNOWLEDGER -> loseOnlyAcknowledger(node, members);
      case LOSE_COMMON_MEMBERS -> loseCommonMembers(members);
      case LOSE_VOTE -> {
        isVoteLossPending = true;
        scheduler.scheduleTask(4 * SECOND, cutOffNodes(List.of(leader), true));
      }
      case LOSE_ENTRY -> isEntryLossPending = true;
      case REPLACE_PROCESS -> replaceProcess(node);
      case RESTORE_SMALLER_CLUSTER -> restoreSmallerCluster();
      case STALL_RAFT -> stallRaft(node, members);
      case HANG -> {
        hangNode(leader);
        scheduleRepair(() -> endHang(leader));
      }
      case PAUSE -> {
        node.pause();
        scheduleRepair(node::resume);
      }
      case PARTITION -> scheduleRepair(cutOffNodes(drawNodes(), scheduler.drawEvent(0.6)));
      case DELAY_MESSAGES ->
          drawNodes()
              .forEach(
                  other ->
                      simulation.network.delayLink(
                          node.address, other.address, scheduler.random.nextLong(4 * SECOND)));
      case LOSE_MESSAGES -> {
        simulation.network.setLossProbability(scheduler.random.nextDouble(0.3));
        scheduleRepair(() -> simulation.network.setLossProbability(0));
      }
      case CHANGE_MEMBERS -> changeMembers(node, leader);
    }
  }

  void repairAll() {
    simulation.network.healLinks();
    simulation.network.setLossProbability(0);
    for (SimulatedNode node : simulation.machines) {
      endHang(node);
      node.resume();
      simulation.startNode(node);
    }
  }

  /** Fails the leader and up to a minority in all, for good, and returns the other members. */
  List<SimulatedNode> failMinority() {
    List<SimulatedNode> survivors = new ArrayList<>(simulation.listMemberNodes());
    SimulatedNode node = simulation.findLeader();
    for (int count = (survivors.size() - 1) / 2; count > 0; count--) {
      if (scheduler.drawEvent(0.3)) {
        node.crash();
      } else {
        hangNode(node);
      }
      survivors.remove(node);
      node = simulation.drawElement(survivors);
    }
    return survivors;
  }

  boolean isMembershipStable() {
    boolean isChangeOver =
        getView().epoch() != lastChange.baseEpoch()
            || scheduler.getNowNanos() - lastChangeNanos > 25 * SECOND;
    return isChangeOver
        && simulation.listMemberNodes().stream()
            .allMatch(
                node ->
                    node.disk
                        .lastEntry
                        .voterGroups()
                        .equals(List.of(Set.copyOf(getView().getMemberNames()))));
  }

  /**
   * Called before {@code node} stores a vote or entries. It may then forget them and recover, while
   * the requests of {@code requester} to the other nodes are still in flight.
   */
  void handlePromise(SimulatedNode node, SimulatedNode requester, boolean isVote) {
    if (!simulation.isLoadRunning() || !(isVote ? isVoteLossPending : isEntryLossPending)) {
      return;
    }
    isVoteLossPending &= !isVote;
    isEntryLossPending &= isVote;
    simulation.network.healLinks();
    long delayNanos = scheduler.random.nextLong(SECOND / 2, isVote ? 2 * SECOND : 5 * SECOND);
    simulation.machines.forEach(
        other -> simulation.network.delayLink(requester.address, other.address, delayNanos));
    scheduleFault(
        0,
        () -> {
          loseDisk(node);
          simulation.startNode(node);
        });
  }

  /** Does what an operator would: forces a recovery if a member reports that nothing else helps. */
  void forceRecoveryIfRequired() {
    if (isMajorityWiped) {
      simulation.history.excludeDestroyedRecords();
    }
    String cause = isMajorityWiped ? "have lost their data" : "being added or removed";
    simulation.listMemberNodes().stream()
        .filter(
            node ->
                node.isUp() && String.valueOf(node.replica.getStatus().refusal()).contains(cause))
        .findFirst()
        .ifPresent(this::forceRecovery);
  }

  private void scheduleFault(long delayNanos, Runnable step) {
    scheduler.scheduleTask(
        delayNanos,
        () -> {
          if (simulation.isLoadRunning()) {
            step.run();
          }
        });
  }

  private void scheduleRepair(Runnable repair) {
    long delayNanos =
        scheduler.random.nextLong(scheduler.drawEvent(0.6) ? SECOND / 2 : 12 * SECOND);
    if (simulation.isLoadRunning()) {
      scheduleFault(delayNanos, repair);
    } else {
      scheduler.scheduleTask(delayNanos, repair);
    }
  }

  private List<SimulatedNode> drawNodes() {
    return simulation.nodes.values().stream().filter(_ -> scheduler.drawEvent(0.4)).toList();
  }

  private void crashNode(SimulatedNode node) {
    node.crash();
    // After a power loss no peer sees its connection close.
    if (scheduler.drawEvent(0.5)) {
      for (SimulatedNode peer : simulation.nodes.values()) {
        peer.runTask(() -> peer.replica.handleDisconnect(node.name));
      }
    }
    scheduleRepair(() -> simulation.startNode(node));
  }

  private void hangNode(SimulatedNode node) {
    node.isDiskHung = node.isUp() && scheduler.drawEvent(0.5);
    node.isTrainerHung = !node.isDiskHung;
  }

  private static void endHang(SimulatedNode node) {
    node.isDiskHung = false;
    node.isTrainerHung = false;
  }

  private void loseData(SimulatedNode node, List<SimulatedNode> members) {
    switch (scenario) {
      case LOST_DISKS -> loseDisk(node);
      case FORCED_RECOVERY -> {
        scheduler.scheduleTask(10 * SECOND, cutOffNodes(drawNodes(), true));
        scheduleFault(5 * SECOND, () -> members.forEach(this::forceRecovery));
      }
      case WIPED_MAJORITY -> {
        if (!isMajorityWiped
            && members.size() >= MINIMUM_MEMBER_COUNT
            && members.stream().allMatch(SimulatedNode::isServing)
            && isMembershipStable()) {
          isMajorityWiped = true;
          for (SimulatedNode wiped : members.subList(0, members.size() / 2 + 1)) {
            wiped.replaceDisk(new SimulatedDisk());
            crashNode(wiped);
          }
        }
      }
    }
  }

  void forceRecovery(SimulatedNode contact) {
    if (!survivorNames.isEmpty() || !contact.isRunning()) {
      return;
    }
    ReplicaStatus status = contact.replica.getStatus();
    ForcedRecovery plan;
    try {
      plan =
          ForcedRecovery.createPlan(
              contact.name,
              status,
              status.missingNames(),
              RecoveryId.createFromRandom(1),
              0,
              Instant.EPOCH);
    } catch (IllegalArgumentException _) {
      return;
    }
    SimulatedNode coordinator = simulation.nodes.get(plan.coordinator());
    if (!coordinator.isUp()) {
      return;
    }
    var snapshot =
        new LogEntry(
            LogEntry.NONE,
            plan.view().epoch(),
            0,
            List.of(Set.of(coordinator.name)),
            0,
            coordinator.disk.lastEntry.state().beginCluster(plan.view()));
    survivorNames = plan.view().getMemberNames();
    simulation.consensus.checkCommit(snapshot, _ -> false);
    coordinator.changeCluster(plan.view(), snapshot);
    // The coordinator can fail before it has told every participant.
    for (String name : survivorNames) {
      if (!name.equals(coordinator.name) && scheduler.drawEvent(0.8)) {
        scheduler.scheduleTask(
            scheduler.random.nextLong(SECOND), () -> moveIfForeign(simulation.nodes.get(name)));
      }
    }
  }

  /**
   * Does what "cluster add" and "cluster keep" do for the cluster of the forced recovery. It waits
   * while two clusters serve, since the nodes must end that themselves. Unlike the commands, it
   * also keeps a cluster without a majority beside one that serves.
   */
  void keepLatestCluster() {
    SimulatedNode leader = simulation.findLeader();
    long servingClusterCount =
        simulation.machines.stream()
            .filter(SimulatedNode::isServing)
            .map(node -> node.replica.getStatus().view().getClusterId())
            .distinct()
            .count();
    if (survivorNames.isEmpty() || servingClusterCount > 1) {
      return;
    }
    // As in RecoveryService, a new view follows the move of a rival, and voids its last heartbeats.
    boolean isRivalMoved =
        simulation.nodes.values().stream()
            .anyMatch(node -> isMovable(node) && isRivalOf(leader, node));
    simulation.nodes.values().forEach(this::moveIfForeign);
    if ((isRivalMoved || !getView().rivalNames().isEmpty()) && leader.isUp()) {
      leader.appendCommand(new SetRivals(getView().epoch(), Set.of(), 0));
    }
  }

  /**
   * Returns whether {@code leader} has a majority, and hears of one in the cluster of {@code node}.
   */
  private static boolean isRivalOf(SimulatedNode leader, SimulatedNode node) {
    return leader.isUp()
        && leader.replica.getStatus().hasMajority()
        && leader.replica.getStatus().foreignHeartbeats().get(node.name) instanceof Status heartbeat
        && heartbeat.hasMajority();
  }

  /** CORE141: a conflict with such a node can begin after every member has served. */
  boolean hasForeignNode() {
    return simulation.nodes.values().stream().anyMatch(this::isMovable);
  }

  /** Runs "cluster add" for each node that asks for it because of its empty disk. */
  void admitWaitingNodes() {
    for (SimulatedNode node : simulation.nodes.values()) {
      if (node.isUp()
          && String.valueOf(node.replica.getStatus().refusal()).contains("in a cluster of two")) {
        node.getProcessRegistry().markAdmitted();
      }
    }
  }

  private boolean isMovable(SimulatedNode node) {
    return node.isRunning()
        && node.disk.lastEntry.index() >= 0
        && node.replica.getStatus().view().getClusterId().isForeignTo(getView().getClusterId());
  }

  void moveIfForeign(SimulatedNode node) {
    if (isMovable(node)) {
      node.changeCluster(getView(), LogEntry.NONE);
    }
  }

  private void loseDisk(SimulatedNode node) {
    if (canLoseDisk()) {
      node.replaceDisk(node.drawOlderDisk());
      crashNode(node);
    }
  }

  private boolean canLoseDisk() {
    int memberCount = getView().members().size() - (getView().epoch() == removalEpoch ? 1 : 0);
    return scenario == Scenario.LOST_DISKS && countLostDisks() < (memberCount - 1) / 2;
  }

  private long countLostDisks() {
    return simulation.nodes.values().stream().filter(SimulatedNode::hasLostDisk).count();
  }

  /** Keeps a round open with the acknowledgement of a node that then forgets it and recovers. */
  private void loseOnlyAcknowledger(SimulatedNode origin, List<SimulatedNode> members) {
    SimulatedNode acknowledger = simulation.drawElement(members);
    for (SimulatedNode other : members) {
      if (!other.equals(acknowledger)) {
        simulation.network.cutLink(origin.address, other.address);
      }
    }
    simulation.history.runStatement(origin);
    scheduleFault(
        SECOND / 10,
        () -> {
          simulation.network.cutLink(origin.address, acknowledger.address);
          loseDisk(acknowledger);
        });
    scheduler.scheduleTask(
        scheduler.random.nextLong(SECOND, 4 * SECOND), simulation.network::healLinks);
  }

  /** Lets a bare majority advance, and then moves some of it to the stale side, without disks. */
  private void loseCommonMembers(List<SimulatedNode> members) {
    List<SimulatedNode> shuffled = new ArrayList<>(members);
    Collections.shuffle(shuffled, scheduler.random);
    int staleCount = (members.size() - 1) / 2;
    int movedEndIndex = staleCount + 1 + scheduler.random.nextInt(Math.max(1, staleCount));
    Runnable heal = cutOffNodes(shuffled.subList(0, staleCount), true);
    scheduleFault(
        scheduler.random.nextLong(6 * SECOND),
        () -> {
          heal.run();
          scheduler.scheduleTask(
              scheduler.random.nextLong(12 * SECOND),
              cutOffNodes(shuffled.subList(0, movedEndIndex), true));
          shuffled.subList(staleCount, movedEndIndex).forEach(this::loseDisk);
        });
  }

  /** Leaves one node with old versions while another, which knew the new ones, restarts. */
  private void stallRaft(SimulatedNode node, List<SimulatedNode> members) {
    node.isRaftStalled = true;
    long durationNanos = scheduler.random.nextLong(8 * SECOND);
    scheduleFault(durationNanos / 2, () -> crashNode(simulation.drawElement(members)));
    scheduler.scheduleTask(durationNanos, () -> node.isRaftStalled = false);
  }

  /** Returns the task that heals this partition, and leaves others in place. */
  Runnable cutOffNodes(List<SimulatedNode> side, boolean isSymmetric) {
    forEachOutwardLink(side, isSymmetric, simulation.network::cutLink);
    return () -> forEachOutwardLink(side, isSymmetric, simulation.network::healLink);
  }

  private void forEachOutwardLink(
      List<SimulatedNode> side, boolean isSymmetric, BiConsumer<String, String> action) {
    for (SimulatedNode inside : side) {
      for (SimulatedNode outside : simulation.machines) {
        if (!side.contains(outside)) {
          action.accept(inside.address, outside.address);
          if (isSymmetric) {
            action.accept(outside.address, inside.address);
          }
        }
      }
    }
  }

  private void changeMembers(SimulatedNode node, SimulatedNode leader) {
    if (!leader.isRunning()) {
      return;
    }
    List<Member> members = new ArrayList<>(getView().members());
    if (members.size() > MINIMUM_MEMBER_COUNT
        && countLostDisks() <= (members.size() - 2) / 2
        && !node.equals(leader)
        && scheduler.drawEvent(0.6)) {
      members.removeIf(member -> member.name().equals(node.name));
      removalEpoch = getView().epoch();
    } else {
      members.add(
          getView().formerMembers().stream()
              .filter(_ -> scheduler.drawEvent(0.5))
              .findFirst()
              .map(Simulation::createMember)
              .orElseGet(simulation::createNode));
      SimulatedNode added = simulation.nodes.get(members.getLast().name());
      added.start(members);
      added.getProcessRegistry().markAdmitted();
    }
    startChange(leader, members);
  }

  private void startChange(SimulatedNode leader, List<Member> members) {
    lastChange = new SetMembers(getView().epoch(), members);
    lastChangeNanos = scheduler.getNowNanos();
    leader.replica.changeMembers(lastChange);
  }

  private View getView() {
    return simulation.getCommittedState().control().view();
  }
}
