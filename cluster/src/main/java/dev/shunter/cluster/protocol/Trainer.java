package dev.shunter.cluster.protocol;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.RecordBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** On the leader, turns untrained batches into the next model version, and notices a stall. */
final class Trainer<M> {
  private static final int INTERVAL_TICKS = Ticks.convertMillis(500);
  private static final int BACKLOG_INTERVAL_TICKS = Ticks.convertMillis(150);
  private static final int PROPOSAL_TIMEOUT_TICKS = Ticks.convertMillis(3000);
  private static final int MAXIMUM_RECORD_COUNT = 20_000;

  /** Two stalled leaders in a row, with their elections, still take less than P2's 30 s. */
  private static final int STALL_TIMEOUT_TICKS = Ticks.convertMillis(6000);

  /** Outlasts the election of a successor. */
  private static final int STALL_DURATION_TICKS = Ticks.convertMillis(10_000);

  private final Peers peers;
  private final Environment environment;
  private final ModelMachine<M> machine;
  private boolean isTraining;
  private int recordLimit = MAXIMUM_RECORD_COUNT;
  private long startTick;
  private long nextStartTick;
  private long proposedBaseVersion = -1;
  private long proposalDeadlineTick;
  private BatchSet lastTrained = BatchSet.EMPTY;
  private long progressTick;
  private long stallEndTick;

  Trainer(Peers peers, Environment environment, ModelMachine<M> machine) {
    this.peers = peers;
    this.environment = environment;
    this.machine = machine;
  }

  /** Returns whether training hangs, or this node recently failed to publish as the leader. */
  boolean isStalled() {
    return isTrainingOverdue() || peers.getTickCount() < stallEndTick;
  }

  private boolean isTrainingOverdue() {
    return isTraining && peers.getTickCount() - startTick > STALL_TIMEOUT_TICKS;
  }

  void handleTick(AppliedState<M> state, Collection<RecordBatch> untrained) {
    long tick = peers.getTickCount();
    boolean hasWork = peers.isLeader() && !untrained.isEmpty();
    if (untrained.isEmpty()
        || !peers.isFollowed()
        || !lastTrained.equals(state.control().trained())) {
      progressTick = tick;
    } else if (tick - progressTick > STALL_TIMEOUT_TICKS) {
      stallEndTick = tick + STALL_DURATION_TICKS;
    }
    lastTrained = state.control().trained();
    boolean isProposalPending =
        proposedBaseVersion == state.getVersion() && tick < proposalDeadlineTick;
    if (hasWork && !isTraining && !isProposalPending && tick >= nextStartTick) {
      startTraining(state, untrained);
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
          proposedBaseVersion = publish.baseVersion();
          proposalDeadlineTick = peers.getTickCount() + PROPOSAL_TIMEOUT_TICKS;
          environment.appendCommand(publish);
        });
  }
}
