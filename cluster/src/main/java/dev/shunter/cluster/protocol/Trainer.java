package dev.shunter.cluster.protocol;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command.Publish;
import dev.shunter.cluster.state.RecordBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, turns untrained batches into the next model version. */
final class Trainer<M> {
  private static final Logger LOGGER = LoggerFactory.getLogger(Trainer.class);
  private static final int INTERVAL_TICKS = Ticks.convertMillis(500);
  private static final int BACKLOG_INTERVAL_TICKS =
      Ticks.convertMillis(AppliedState.MINIMUM_PUBLICATION_INTERVAL_MILLIS) + 1;
  private static final int PROPOSAL_TIMEOUT_TICKS = Ticks.convertMillis(5000);
  private static final int MAXIMUM_RECORD_COUNT = 20_000;

  private final Peers peers;
  private final Environment environment;
  private final ModelMachine<M> machine;
  private boolean isTraining;
  private long nextStartTick;
  private long proposedBaseVersion = -1;
  private long proposalDeadlineTick;

  Trainer(Peers peers, Environment environment, ModelMachine<M> machine) {
    this.peers = peers;
    this.environment = environment;
    this.machine = machine;
  }

  void handleTick(AppliedState<M> state, Collection<RecordBatch> untrained) {
    long tick = peers.getTickCount();
    boolean isProposalPending =
        proposedBaseVersion == state.getVersion() && tick < proposalDeadlineTick;
    if (!peers.isLeader()
        || isTraining
        || isProposalPending
        || tick < nextStartTick
        || untrained.isEmpty()) {
      return;
    }
    List<BatchId> ids = new ArrayList<>();
    List<byte[]> records = new ArrayList<>();
    for (RecordBatch batch : untrained) {
      if (records.size() >= MAXIMUM_RECORD_COUNT) {
        break;
      }
      ids.add(batch.id());
      records.addAll(batch.records());
    }
    nextStartTick =
        tick + (ids.size() < untrained.size() ? BACKLOG_INTERVAL_TICKS : INTERVAL_TICKS);
    isTraining = true;
    environment.computeInBackground(
        () -> new Publish(state.getVersion(), BatchSet.copyOf(ids), trainRecords(state, records)),
        publish -> {
          isTraining = false;
          proposedBaseVersion = publish.baseVersion();
          proposalDeadlineTick = peers.getTickCount() + PROPOSAL_TIMEOUT_TICKS;
          environment.appendCommand(publish);
        });
  }

  /** Leaves out the records that the machine rejects, which would otherwise stop all learning. */
  private byte @Nullable [] trainRecords(AppliedState<M> state, List<byte[]> records) {
    try {
      return machine.train(state.model().model(), records, state.getWriteFormat());
    } catch (RuntimeException e) {
      List<byte[]> accepted = findAcceptedRecords(state, records);
      LOGGER.error(
          "Training failed; skipping {} of {} records",
          records.size() - accepted.size(),
          records.size(),
          e);
      return accepted.isEmpty() ? null : trainAccepted(state, accepted);
    }
  }

  private byte @Nullable [] trainAccepted(AppliedState<M> state, List<byte[]> accepted) {
    try {
      return machine.train(state.model().model(), accepted, state.getWriteFormat());
    } catch (RuntimeException e) {
      LOGGER.error("Training failed again; skipping the other {} records", accepted.size(), e);
      return null;
    }
  }

  private List<byte[]> findAcceptedRecords(AppliedState<M> state, List<byte[]> records) {
    try {
      machine.train(state.model().model(), records, state.getWriteFormat());
      return records;
    } catch (RuntimeException _) {
      List<byte[]> accepted = new ArrayList<>();
      if (records.size() > 1) {
        int middle = records.size() / 2;
        accepted.addAll(findAcceptedRecords(state, records.subList(0, middle)));
        accepted.addAll(findAcceptedRecords(state, records.subList(middle, records.size())));
      }
      return accepted;
    }
  }
}
