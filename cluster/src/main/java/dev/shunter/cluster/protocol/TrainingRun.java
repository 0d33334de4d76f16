package dev.shunter.cluster.protocol;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.UnreadableDataException;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command.Publish;
import dev.shunter.cluster.state.RecordBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Trains one model version, on a background thread. */
final class TrainingRun<M> {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrainingRun.class);

  private final ModelMachine<M> machine;
  private final AppliedState<M> state;

  private record NumberedRecord(BatchId number, byte[] content) {}

  TrainingRun(ModelMachine<M> machine, AppliedState<M> state) {
    this.machine = machine;
    this.state = state;
  }

  /** Rejects the records on which the machine fails, which would otherwise stop all learning. */
  Publish trainBatches(List<RecordBatch> batches) {
    List<NumberedRecord> records = new ArrayList<>();
    for (RecordBatch batch : batches) {
      for (int index = 0; index < batch.records().size(); index++) {
        records.add(
            new NumberedRecord(batch.id().getRecordNumber(index), batch.records().get(index)));
      }
    }
    List<BatchId> rejectedNumbers = new ArrayList<>();
    while (true) {
      try {
        return new Publish(
            state.getVersion(),
            BatchSet.collectRecords(batches),
            BatchSet.copyOf(rejectedNumbers),
            records.isEmpty() ? null : computeDelta(records));
      } catch (RuntimeException e) {
        Set<NumberedRecord> failing = new HashSet<>();
        collectFailingRecords(records, failing);
        // If the records fail only in combination, none of them is known to be harmless.
        Set<NumberedRecord> rejected = failing.isEmpty() ? Set.copyOf(records) : failing;
        LOGGER.error(
            "Training failed; rejecting {} of {} records", rejected.size(), records.size(), e);
        rejected.forEach(record -> rejectedNumbers.add(record.number()));
        records.removeAll(rejected);
      }
    }
  }

  private byte @Nullable [] computeDelta(List<NumberedRecord> records) {
    M model = state.model().model();
    List<byte[]> contents = records.stream().map(NumberedRecord::content).toList();
    byte[] delta;
    try {
      delta = machine.train(model, contents, state.getWriteFormat());
    } catch (UnreadableDataException e) {
      // The leader reads every format that the log allows, so no other leader would do better.
      throw new IllegalArgumentException("a record has a format that the cluster never allowed", e);
    }
    if (delta != null) {
      // A committed delta that cannot be applied would stop every member.
      var _ = machine.applyDelta(model, state.getVersion() + 1, delta);
    }
    return delta;
  }

  private void collectFailingRecords(List<NumberedRecord> records, Set<NumberedRecord> failing) {
    try {
      var _ = computeDelta(records);
    } catch (UnreadableDataException e) {
      throw e;
    } catch (RuntimeException _) {
      if (records.size() == 1) {
        failing.addAll(records);
        return;
      }
      int middle = records.size() / 2;
      collectFailingRecords(records.subList(0, middle), failing);
      collectFailingRecords(records.subList(middle, records.size()), failing);
    }
  }
}
