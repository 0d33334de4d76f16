package dev.shunter.cluster.protocol;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command.Publish;
import dev.shunter.cluster.state.RecordBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** On the leader, turns untrained batches into the next model version, and notices a stall. */
final class Trainer<M> {
  private static final int INTERVAL_TICKS = Ticks.convertMillis(500);
  private static final int BACKLOG_INTERVAL_TICKS = Ticks.convertMillis(150);
  private static final int PROPOSAL_TIMEOUT_TICKS = Ticks.convertMillis(3000);
  private static final int MAXIMUM_RECORD_COUNT = 20_000;

  /** Two stalled leaders in a row, with their elections, still take less than P2's 30 s. */
  private static final int STALL_TIMEOUT_TICKS = Ticks.convertMillis(6000);

  /** Syncs in sequence: Ratis's record of the previous commit, and the entry, on two members. */
  private static final int SYNCS_PER_PROPOSAL = 4;

  /** A new leader first commits the voters, and replaces their file. */
  private static final int SYNCS_PER_FIRST_PROPOSAL = 2 * SYNCS_PER_PROPOSAL;

  private static final int TRANSFER_TICKS = Ticks.convertMillis(1000);

  /** Outlasts the election of a successor. */
  private static final int STALL_DURATION_TICKS = Ticks.convertMillis(10_000);

  private final Peers peers;
  private final Environment environment;
  private final ModelMachine<M> machine;
  private boolean isTraining;
  private int recordLimit = MAXIMUM_RECORD_COUNT;
  private long startTick;
  private long nextStartTick;
  private AppliedState<M> applied;
  private @Nullable PendingPublication<M> pending;
  private boolean isPaused;
  private long proposalTick;
  private BatchSet lastTrained = BatchSet.EMPTY;
  private long progressTick;
  private long stallEndTick;

  /**
   * A delta that is valid as long as the model and the trained records are those of {@code base}.
   */
  private record PendingPublication<M>(AppliedState<M> base, Publish publish) {}

  Trainer(
      Peers peers, Environment environment, ModelMachine<M> machine, AppliedState<M> initialState) {
    applied = initialState;
    this.peers = peers;
    this.environment = environment;
    this.machine = machine;
  }

  /** Returns whether training hangs, or this node recently failed to publish as the leader. */
  boolean isStalled() {
    return isTrainingOverdue() || peers.getTickCount() < stallEndTick;
  }

  /**
   * Returns whether to attempt a transfer of leadership in this tick. Just before training is
   * overdue, Raft still works, and a transfer saves an election timeout.
   */
  boolean needsSuccessor() {
    long remainingTicks = startTick + STALL_TIMEOUT_TICKS - peers.getTickCount();
    return isTraining
        && remainingTicks <= TRANSFER_TICKS
        && remainingTicks % INTERVAL_TICKS == 0
        && peers.isLeader();
  }

  private boolean isTrainingOverdue() {
    return isTraining && peers.getTickCount() - startTick > STALL_TIMEOUT_TICKS;
  }

  /** While paused, this node proposes no delta. */
  void setPaused(boolean shouldPause) {
    isPaused = shouldPause;
    pending = null;
  }

  void handleAppliedState(AppliedState<M> state) {
    applied = state;
    if (pending != null && pending.publish().baseVersion() != state.getVersion()) {
      proposePublication(pending);
    }
  }

  /**
   * Moves the delta to the latest version if only definitions have changed, and else discards it.
   */
  @SuppressWarnings(
      "ReferenceEquality") // Models are large, and only deltas and snapshots replace them.
  private void proposePublication(PendingPublication<M> candidate) {
    AppliedState<M> base = candidate.base();
    pending = null;
    if (!isPaused
        && base.model().model() == applied.model().model()
        && base.control().trained().equals(applied.control().trained())
        && base.control().formats().equals(applied.control().formats())) {
      Publish trained = candidate.publish();
      var publish =
          new Publish(applied.getVersion(), trained.batches(), trained.rejected(), trained.delta());
      pending = new PendingPublication<>(base, publish);
      proposalTick = peers.getTickCount();
      environment.appendCommand(publish);
    }
  }

  /** The wait for a commit is extended by {@code syncTicks} for each sync that it needs. */
  void handleTick(BatchStore store, int syncTicks) {
    Collection<RecordBatch> untrained = store.getBatches();
    long tick = peers.getTickCount();
    boolean hasWork = !isPaused && peers.isLeader() && !untrained.isEmpty();
    if (store.isEmpty()
        || isPaused
        || !peers.isFollowed()
        || !lastTrained.equals(applied.control().trained())) {
      progressTick = tick;
    } else if (tick - progressTick > STALL_TIMEOUT_TICKS + SYNCS_PER_FIRST_PROPOSAL * syncTicks) {
      stallEndTick = tick + STALL_DURATION_TICKS;
    }
    lastTrained = applied.control().trained();
    if (tick - proposalTick >= PROPOSAL_TIMEOUT_TICKS + SYNCS_PER_PROPOSAL * syncTicks) {
      pending = null;
    }
    if (hasWork && !isTraining && pending == null && tick >= nextStartTick) {
      startTraining(applied, untrained);
    }
  }

  private void startTraining(AppliedState<M> state, Collection<RecordBatch> untrained) {
    List<RecordBatch> batches = new ArrayList<>();
    int recordCount = 0;
    for (var iterator = untrained.iterator(); iterator.hasNext() && recordCount < recordLimit; ) {
      batches.add(iterator.next());
      recordCount += batches.getLast().records().size();
    }
    int halvedLimit = Math.ceilDiv(recordCount, 2);
    startTick = peers.getTickCount();
    nextStartTick =
        startTick + (batches.size() < untrained.size() ? BACKLOG_INTERVAL_TICKS : INTERVAL_TICKS);
    isTraining = true;
    environment.computeInBackground(
        () -> new TrainingRun<>(machine, state).trainBatches(batches),
        publish -> {
          // On slow machines, every leader would otherwise stall on the same backlog.
          boolean wasSlow = peers.getTickCount() - startTick > STALL_TIMEOUT_TICKS / 2;
          recordLimit = wasSlow ? halvedLimit : Math.min(2 * recordLimit, MAXIMUM_RECORD_COUNT);
          isTraining = false;
          proposePublication(new PendingPublication<>(state, publish));
        });
  }
}
