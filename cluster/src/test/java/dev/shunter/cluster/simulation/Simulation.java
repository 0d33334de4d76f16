package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;
import static dev.shunter.cluster.simulation.Scheduler.SECOND;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.simulation.InvariantViolation.Invariant;
import dev.shunter.cluster.state.AppliedState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** One seeded run: a cluster under load and faults, which must then recover within P2's limit. */
final class Simulation {
  private static final long FAULT_PHASE_NANOS = 30 * SECOND;
  private static final long RECOVERY_LIMIT_NANOS = 30 * SECOND;

  final Scheduler scheduler;
  final PlantedBug bug;
  final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();

  /** Also has the machines of members that were started elsewhere since. */
  final List<SimulatedNode> machines = new ArrayList<>();

  final SimulatedNetwork network;
  final ConsensusChecker consensus;
  final FaultInjector faults;
  final HistoryChecker history;

  /** False keeps writes of claims from drawing random numbers, which changes a seed's schedule. */
  boolean hasClaimWriteLatency = true;

  /** False keeps the schedules of seeds from before the probe of the disk. */
  boolean detectsHungDisks = true;

  /** Ratis does, since a pre-vote writes nothing. False keeps the schedules of recorded seeds. */
  boolean answersPreVotesOnHungDisks;

  long batchMemoryLimitBytes = Long.MAX_VALUE;
  long spillLimitBytes = Long.MAX_VALUE;

  private final BudgetChecker budget;
  private final List<Member> initialMembers = new ArrayList<>();
  private long loadEndNanos;

  /** What a run did; equal for equal seeds. */
  record Summary(long eventCount, long committedCount, long experimentCount) {
    Summary add(Summary other) {
      return new Summary(
          eventCount + other.eventCount,
          committedCount + other.committedCount,
          experimentCount + other.experimentCount);
    }
  }

  Simulation(long seed, PlantedBug bug) {
    this(seed, bug, List.of(1, 1, 2, 3, 3, 3, 4, 5, 5, 5, 7));
  }

  Simulation(long seed, PlantedBug bug, int memberCount) {
    this(seed, bug, List.of(memberCount));
  }

  private Simulation(long seed, PlantedBug bug, List<Integer> memberCounts) {
    this.bug = bug;
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler, machines, bug);
    consensus = new ConsensusChecker(this);
    faults = new FaultInjector(this, seed);
    history = new HistoryChecker(this);
    budget = new BudgetChecker(this);
    for (int count = drawElement(memberCounts); count > 0; count--) {
      initialMembers.add(createNode());
    }
  }

  Summary run() {
    nodes.values().forEach(this::startNode);
    faults.interruptFounding();
    runUntilTrue("the first start", this::isEveryMemberServing);
    faults.shrinkAndRegrowCluster();

    loadEndNanos = scheduler.getNowNanos() + FAULT_PHASE_NANOS;
    scheduler.repeatTask(
        SECOND / 2, loadEndNanos, () -> drawElement(listMemberNodes()).createBackup());
    scheduler.repeatTask(
        scheduler.random.nextLong(SECOND / 2, 4 * SECOND), loadEndNanos, faults::injectFault);
    scheduler.repeatTask(
        60 * MILLISECOND, loadEndNanos, () -> history.runStatement(drawMemberMachine()));
    scheduler.repeatTask(
        100 * MILLISECOND,
        loadEndNanos,
        () -> budget.requestPermit(drawElement(listMemberNodes())));
    scheduler.repeatTask(50 * MILLISECOND, Long.MAX_VALUE, history::checkDurability);
    scheduler.runUntil(loadEndNanos);

    faults.repairAll();
    runUntilTrue(
        "recovery",
        () -> {
          faults.forceRecoveryIfRequired();
          faults.keepLatestCluster();
          faults.admitWaitingNodes();
          return !faults.hasForeignNode()
              && isEveryMemberServing()
              && history.isEveryRecordTrained(listMemberNodes());
        });
    for (SimulatedNode node : listMemberNodes()) {
      runUntilTrue("a statement on " + node.name, () -> tryStatement(node));
    }
    checkLastingMinorityFailure();
    history.checkExactlyOnce();
    budget.checkBusyTime();
    return new Summary(
        scheduler.getEventCount(), history.getCommittedCount(), budget.getExperimentCount());
  }

  /** The others must serve and train while the leader, and perhaps more, stay failed. */
  private void checkLastingMinorityFailure() {
    runUntilTrue(
        "the last change of members",
        () -> {
          faults.admitWaitingNodes();
          return isEveryMemberServing() && faults.isMembershipStable();
        });
    List<SimulatedNode> survivors = faults.failMinority();
    runUntilTrue("a statement of the majority", () -> tryStatement(drawElement(survivors)));
    runUntilTrue("training by the majority", () -> history.isEveryRecordTrained(survivors));
  }

  /** Also true for a node that a pending change has removed since. */
  private boolean tryStatement(SimulatedNode node) {
    CompletableFuture<?> result = history.runStatement(node);
    scheduler.runUntil(scheduler.getNowNanos() + 100 * MILLISECOND);
    return result.state() == CompletableFuture.State.SUCCESS || !listMemberNodes().contains(node);
  }

  void runUntilTrue(String description, BooleanSupplier condition) {
    long deadlineNanos = scheduler.getNowNanos() + RECOVERY_LIMIT_NANOS;
    while (!condition.getAsBoolean()) {
      if (scheduler.getNowNanos() > deadlineNanos) {
        List<String> refusals =
            nodes.values().stream()
                .map(
                    node ->
                        node.isUp()
                            ? node.replica.getStatus().refusal() + " " + node.raft.pollStatus()
                            : "down")
                .toList();
        throw new InvariantViolation(Invariant.LIVENESS, "%s timed out: %s", description, refusals);
      }
      scheduler.runUntil(scheduler.getNowNanos() + 250 * MILLISECOND);
    }
  }

  boolean isEveryMemberServing() {
    return listMemberNodes().stream().allMatch(SimulatedNode::isServing);
  }

  boolean isLoadRunning() {
    return scheduler.getNowNanos() < loadEndNanos;
  }

  Member createNode() {
    var member = createMember("node" + nodes.size());
    addMachine(new SimulatedNode(member.name(), member.name(), this));
    return member;
  }

  void addMachine(SimulatedNode node) {
    nodes.put(node.name, node);
    machines.add(node);
  }

  /** Clients may still be connected to the old process of a replaced member. */
  SimulatedNode drawMemberMachine() {
    List<String> names = getMembers().stream().map(Member::name).toList();
    return drawElement(machines.stream().filter(node -> names.contains(node.name)).toList());
  }

  /**
   * Starts a node whose configuration lists the current members, or all that there ever were, or
   * only the first ones. Nothing would tell a node with both that list and an old disk of the
   * others.
   */
  void startNode(SimulatedNode node) {
    if (!node.equals(nodes.get(node.name))) {
      return;
    }
    Set<String> names = new TreeSet<>(Set.of(node.name));
    if (scheduler.drawEvent(0.3)) {
      names.addAll(nodes.keySet());
    } else {
      (node.hasLostDisk() || scheduler.drawEvent(0.5) ? getMembers() : initialMembers)
          .forEach(member -> names.add(member.name()));
    }
    node.start(names.stream().map(Simulation::createMember).toList());
  }

  static Member createMember(String name) {
    return new Member(name, "localhost", 1);
  }

  AppliedState<SortedMap<Long, Integer>> getCommittedState() {
    return consensus.getCommittedEntry().state();
  }

  /** Returns the leader of the highest term, or any member if there is none. */
  SimulatedNode findLeader() {
    return listMemberNodes().stream()
        .max(
            Comparator.comparing(node -> node.isUp() && node.raft.isLeader() ? node.disk.term : -1))
        .orElseThrow();
  }

  private List<Member> getMembers() {
    List<Member> members = getCommittedState().control().view().members();
    return members.isEmpty() ? initialMembers : members;
  }

  List<SimulatedNode> listMemberNodes() {
    return getMembers().stream().map(member -> nodes.get(member.name())).toList();
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(scheduler.random.nextInt(elements.size()));
  }
}
