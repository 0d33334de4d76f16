package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;
import static dev.shunter.cluster.simulation.Scheduler.SECOND;

import dev.shunter.cluster.CountingMachine;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.protocol.CommitQueue;
import dev.shunter.cluster.protocol.CommitRequest;
import dev.shunter.cluster.protocol.Environment;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.Message.CallRequest;
import dev.shunter.cluster.protocol.ProcessClaim;
import dev.shunter.cluster.protocol.ProcessRegistry;
import dev.shunter.cluster.protocol.RaftAdmission;
import dev.shunter.cluster.protocol.Replica;
import dev.shunter.cluster.protocol.StoredClaims;
import dev.shunter.cluster.protocol.Ticks;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.RecordBatch;
import dev.shunter.cluster.state.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A process that runs the real {@link Replica} on a skewed clock, and can pause and crash. */
final class SimulatedNode implements Environment {

  final String name;

  /** Identifies this machine in the network. It differs from the name after a replacement. */
  final String address;

  SimulatedDisk disk = new SimulatedDisk();
  Replica<SortedMap<Long, Integer>> replica;
  SimulatedRaft raft;
  boolean isDiskHung;
  boolean isClaimWriteHung;
  boolean isTrainerHung;
  Predicate<Command> isAppendHung = _ -> false;

  /** Delays the probe once, and a command by the three syncs that precede its commit in Ratis. */
  long syncDelayNanos;

  long statementLatencyNanos;

  /** False on a machine that runs release 38670cd3. */
  boolean storesClaims = true;

  /** Whether the node receives no Raft entries, although its streams work. */
  boolean isRaftStalled;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final double clockRate;
  private final long clockOffsetNanos;

  private final long meanSyncNanos;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private final List<SimulatedDisk> backups = new ArrayList<>();

  /** The batches that lost disks held, until the node has recovered. */
  private final Set<BatchId> forgottenBatches = new HashSet<>();

  private CommitQueue<SortedMap<Long, Integer>> queue;
  private List<Member> configuredMembers;
  private int incarnationCount;

  private boolean isPaused;
  private boolean isRecovered;
  private boolean hasLostDisk;

  /** The machine that ran this member before, until this one has recovered. */
  private SimulatedNode predecessor;

  private long processId;
  private ProcessClaim announcedClaim;

  /** Null while no process runs; outlives a restart of the replication. */
  private ProcessRegistry processRegistry;

  SimulatedNode(String name, String address, Simulation simulation) {
    this.name = name;
    this.address = address;
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    clockRate = scheduler.random.nextDouble(0.98, 1.02);
    clockOffsetNanos = scheduler.random.nextLong();

    meanSyncNanos = scheduler.random.nextLong(MILLISECOND / 5, 5 * MILLISECOND);
  }

  boolean isUp() {
    return replica != null;
  }

  boolean isRunning() {
    return isUp() && !isPaused;
  }

  boolean isServing() {
    return isRunning() && replica.getStatus().refusal() == null;
  }

  /** Returns whether the node counts against the number of disks that the cluster may lose. */
  boolean hasLostDisk() {
    return hasLostDisk;
  }

  /** Returns whether the batch is here, or was lost in a failure that is not yet repaired. */
  boolean isAccountableFor(BatchId id) {
    return disk.batches.containsKey(id)
        || forgottenBatches.contains(id)
        || (predecessor != null && predecessor.isAccountableFor(id));
  }

  long getProcessId() {
    return processId;
  }

  /** Returns whether this process exchanges more than heartbeats with that process of a peer. */
  boolean isCurrentProcess(String peer, long peerProcessId) {
    return processRegistry == null || processRegistry.isCurrentProcess(peer, peerProcessId);
  }

  /** Returns another machine for this member, which knows nothing of this one's process. */
  SimulatedNode createSuccessor() {
    var successor = new SimulatedNode(name, address + "'", simulation);
    successor.replaceDisk(drawOlderDisk());
    successor.predecessor = this;
    return successor;
  }

  void start(List<Member> members) {
    if (isUp()) {
      return;
    }
    if (processRegistry == null) {
      processId = nextRandomLong();
      processRegistry = new ProcessRegistry(name, processId, getNanoTime() / MILLISECOND);
      if (storesClaims && simulation.bug != PlantedBug.FORGET_CLAIMS) {
        processRegistry.loadClaims(disk.claims);
      }
    }
    configuredMembers = members;
    queue = new CommitQueue<>();
    raft =
        new SimulatedRaft(
            simulation, this, members.stream().map(Member::name).collect(Collectors.toSet()));
    replica =
        new Replica<>(
            name,
            members,
            BatchSet.collectRecords(disk.batches.values()),
            new CountingMachine(),
            queue,
            this);
    replica.getPermitGrantor().setBudget(BudgetChecker.BUDGET);
    replica.handleAppliedState(disk.committedEntry.state());
    runTick();
  }

  /** Ends the process. Writes that were not fsynced are lost. */
  void crash() {
    processRegistry = null;
    stopReplication();
  }

  private void stopReplication() {
    replica = null;
    incarnationCount++;
    isPaused = false;
    isRecovered = false;
    deferredTasks.clear();
    raft = null;
    isDiskHung = false;
  }

  void createBackup() {
    backups.add(disk.createBackup());
  }

  /** Returns an empty disk, or a copy of any earlier one. */
  SimulatedDisk drawOlderDisk() {
    return backups.isEmpty() || scheduler.drawEvent(0.4)
        ? new SimulatedDisk()
        : simulation.drawElement(backups).createBackup();
  }

  void replaceDisk(SimulatedDisk replacement) {
    crash();
    hasLostDisk = true;
    forgottenBatches.addAll(disk.batches.keySet());
    disk = replacement;
  }

  void pause() {
    isPaused = isUp();
  }

  void resume() {
    isPaused = false;
    List<Runnable> tasks = List.copyOf(deferredTasks);
    deferredTasks.clear();
    tasks.forEach(this::runTask);
  }

  void submitRequest(CommitRequest<SortedMap<Long, Integer>> request) {
    if (queue.addRequest(request)) {
      scheduleTask(0, replica::startRound);
    }
  }

  void runTask(Runnable task) {
    if (isPaused) {
      deferredTasks.add(task);
    } else if (isUp()) {
      task.run();
    }
  }

  private void runTick() {
    if (!isDiskHung) {
      replica.handleRaftStatus(raft.pollStatus());
    }
    raft.handleTick();
    replica.handleTick();
    if (!isUp()) {
      return;
    }
    resumeAsMember();
    replica.recordLatency(isRaftStalled ? SECOND : statementLatencyNanos);
    if (!isRecovered && replica.getStatus().state() != State.RECOVERING) {
      isRecovered = true;
      hasLostDisk = false;
      forgottenBatches.clear();
      predecessor = null;
    }
    scheduleTask(Ticks.INTERVAL.toNanos(), this::runTick);
  }

  /**
   * An old process becomes the member again if it recovers with the higher claim, or after its
   * successor has exited. That is like a restore of its disk, and happens when the successor was
   * cut off before its witnesses had stored its claim.
   */
  private void resumeAsMember() {
    SimulatedNode successor = simulation.nodes.get(name);
    if (equals(successor)
        || raft.admission.mode() == RaftAdmission.Mode.CLOSED
        || raft.admission.hasJoined()
        || successor.announcedClaim == null
        || (successor.processRegistry != null
            && !announcedClaim.supersedes(successor.announcedClaim))) {
      return;
    }
    simulation.nodes.put(name, this);
    hasLostDisk = true;
    successor.predecessor = null;
    predecessor = successor;
  }

  /** Converts an interval of this node's clock to true time. */
  long convertToTrueNanos(long localNanos) {
    return (long) Math.ceil(localNanos / clockRate);
  }

  @Override
  public long getNanoTime() {
    return clockOffsetNanos + (long) (scheduler.getNowNanos() * clockRate);
  }

  @Override
  public long nextRandomLong() {
    return scheduler.random.nextLong();
  }

  @Override
  public Runnable scheduleTask(long delayNanos, Runnable task) {
    int scheduledCount = incarnationCount;
    var isCancelled = new AtomicBoolean();
    scheduler.scheduleTask(
        convertToTrueNanos(delayNanos),
        () -> {
          if (incarnationCount == scheduledCount && !isCancelled.get()) {
            runTask(task);
          }
        });
    return () -> isCancelled.set(true);
  }

  @Override
  public void sendMessage(Collection<String> recipients, Message message) {
    if (message instanceof Message.Status status) {
      announcedClaim = status.claim();
    }
    recipients.forEach(recipient -> simulation.network.sendMessage(this, recipient, message));
  }

  @Override
  public void deliverCall(String sender, Message message) {
    simulation.network.deliverCall(this, (CallRequest) message);
  }

  @Override
  public <T> void computeInBackground(Supplier<T> computation, Consumer<T> callback) {
    scheduleUnlessHung(
        scheduler.random.nextLong(SECOND / 4),
        () -> isTrainerHung,
        () -> callback.accept(computation.get()));
  }

  private void scheduleUnlessHung(long delayNanos, BooleanSupplier isHung, Runnable task) {
    scheduleTask(
        delayNanos,
        () -> {
          if (isHung.getAsBoolean()) {
            scheduleUnlessHung(SECOND, isHung, task);
          } else {
            task.run();
          }
        });
  }

  private void scheduleDiskAccess(Runnable task) {
    scheduleUnlessHung(scheduler.drawDelay(meanSyncNanos), () -> isDiskHung, task);
  }

  @Override
  public void appendCommand(Command command, Runnable onEnd) {
    scheduleUnlessHung(
        scheduler.drawDelay(meanSyncNanos) + 3 * syncDelayNanos,
        () -> isDiskHung || isAppendHung.test(command),
        () -> {
          raft.appendCommand(command);
          onEnd.run();
        });
  }

  @Override
  public void setVoters(Set<String> names) {
    raft.setVoters(names);
  }

  @Override
  public void transferLeadership(String successor) {
    raft.transferLeadership(successor);
  }

  @Override
  public void changeClusterIfLogEmpty(View view) {
    if (disk.lastEntry.index() < 0) {
      disk.term = 0;
      disk.votedFor = null;
      processRegistry.assignCluster(view);
    }
    restartReplication("another cluster");
  }

  @Override
  public boolean hasDiscardedRaftState() {
    return disk.hasDiscardedRaftState;
  }

  /** {@code snapshot} is {@link LogEntry#NONE} unless this node begins the cluster. */
  void changeCluster(View view, LogEntry snapshot) {
    disk.replaceRaftState(snapshot);
    processRegistry.assignCluster(view);
    // A command moves only a node that is in contact with the cluster.
    configuredMembers =
        Stream.concat(configuredMembers.stream(), view.members().stream()).distinct().toList();
    if (snapshot.index() >= 0) {
      processRegistry.markDiskCurrent();
    }
    restartReplication("a forced recovery");
  }

  @Override
  public void restartReplication(String reason) {
    stopReplication();
    ProcessRegistry restarting = processRegistry;
    scheduler.scheduleTask(
        SECOND,
        () -> {
          if (restarting.equals(processRegistry)) {
            start(configuredMembers);
          }
        });
  }

  @Override
  public ProcessRegistry getProcessRegistry() {
    return processRegistry;
  }

  @Override
  public void setRaftAdmission(RaftAdmission newAdmission) {
    raft.admission = newAdmission;
  }

  @Override
  public void writeClaims(StoredClaims claims, Runnable onDurable) {
    Runnable write =
        () -> {
          disk.claims = claims;
          onDurable.run();
        };
    if (simulation.hasClaimWriteLatency) {
      scheduleUnlessHung(
          scheduler.drawDelay(meanSyncNanos), () -> isDiskHung || isClaimWriteHung, write);
    } else {
      scheduleTask(0, write);
    }
  }

  @Override
  public void probeDisk(Runnable onEnd) {
    scheduleUnlessHung(syncDelayNanos, () -> isDiskHung && simulation.detectsHungDisks, onEnd);
  }

  @Override
  public void writeBatch(RecordBatch batch, Runnable onDurable) {
    boolean isEarly = simulation.bug == PlantedBug.ACKNOWLEDGE_BEFORE_FSYNC;
    simulation.history.registerBatch(batch);
    scheduleDiskAccess(
        () -> {
          disk.batches.put(batch.id(), batch);
          if (!isEarly) {
            onDurable.run();
          }
        });
    if (isEarly) {
      scheduleTask(0, onDurable);
    }
  }

  @Override
  public long getBatchMemoryLimitBytes() {
    return simulation.batchMemoryLimitBytes;
  }

  @Override
  public long getSpillLimitBytes() {
    return simulation.spillLimitBytes;
  }

  @Override
  public void listStoredBatches(Consumer<BatchSet> callback) {
    scheduleDiskAccess(() -> callback.accept(BatchSet.collectRecords(disk.batches.values())));
  }

  @Override
  public void readBatches(BatchSet batches, Consumer<List<RecordBatch>> callback) {
    scheduleDiskAccess(
        () -> {
          List<RecordBatch> found =
              disk.batches.values().stream()
                  .filter(batch -> batches.contains(batch.id()))
                  .limit(50)
                  .toList();
          if (simulation.bug == PlantedBug.DELETE_RELOADED_BATCHES) {
            found.forEach(batch -> disk.batches.remove(batch.id()));
          }
          callback.accept(found);
        });
  }

  @Override
  public void truncateBatches(BatchSet trainedByAll, BatchSet trained) {
    disk.batches.keySet().removeIf(trainedByAll::contains);
  }
}
