package dev.shunter.cluster.protocol;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.UnreadableDataException;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.Command.Publish;
import dev.shunter.cluster.state.RecordBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Trains one model version, on a background thread. */
final class TrainingRun<M> {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrainingRun.class);

  /** Leaves room for the record numbers of a round. */
  private static final int MAXIMUM_DELTA_SIZE = Command.MAXIMUM_ENTRY_SIZE - (2 << 20);

  private final ModelMachine<M> machine;
  private final AppliedState<M> state;

  private record NumberedRecord(BatchId batchId, BatchId number, byte[] content) {}

  TrainingRun(ModelMachine<M> machine, AppliedState<M> state) {
    this.machine = machine;
    this.state = state;
  }

  /**
   * Trains as many of the untrained records of {@code batches} as one Raft entry allows. Rejects
   * those on which the machine fails, which would otherwise stop all learning.
   */
  Publish trainBatches(List<RecordBatch> batches) {
    List<NumberedRecord> records = listUntrainedRecords(batches);
    Set<NumberedRecord> rejected = new HashSet<>();
    while (true) {
      List<NumberedRecord> accepted =
          records.stream().filter(Predicate.not(rejected::contains)).toList();
      try {
        byte[] delta = accepted.isEmpty() ? null : computeDelta(accepted);
        if (delta == null || delta.length <= MAXIMUM_DELTA_SIZE) {
          rejected.retainAll(new HashSet<>(records));
          return new Publish(
              state.getVersion(), collectNumbers(records), collectNumbers(rejected), delta);
        }
        if (isIndivisible(records)) {
          LOGGER.error(
              "Rejecting {} records, whose delta of {} bytes exceeds the limit of {}",
              records.size(),
              delta.length,
              MAXIMUM_DELTA_SIZE);
          rejected.addAll(records);
        } else {
          records = halveRound(records);
        }
      } catch (RuntimeException e) {
        int previousCount = rejected.size();
        collectFailingRecords(accepted, rejected);
        if (rejected.size() == previousCount && accepted.size() > 1) {
          // The records fail only in combination, or the failure was temporary.
          if (isIndivisible(records)) {
            rejected.addAll(records);
          } else {
            records = halveRound(records);
          }
        }
        LOGGER.error(
            "Training failed; rejecting {} of {} records",
            rejected.size() - previousCount,
            accepted.size(),
            e);
      }
    }
  }

  private List<NumberedRecord> listUntrainedRecords(List<RecordBatch> batches) {
    List<NumberedRecord> records = new ArrayList<>();
    for (RecordBatch batch : batches) {
      for (int index = 0; index < batch.records().size(); index++) {
        BatchId number = batch.id().getRecordNumber(index);
        if (!state.control().trained().contains(number)) {
          records.add(new NumberedRecord(batch.id(), number, batch.records().get(index)));
        }
      }
    }
    return records;
  }

  private static BatchSet collectNumbers(Collection<NumberedRecord> records) {
    return BatchSet.copyOf(records.stream().map(NumberedRecord::number).toList());
  }

  /** In protocol format 1, all records of a batch have one number. */
  private static boolean isIndivisible(List<NumberedRecord> records) {
    return records.getFirst().number().equals(records.getLast().number());
  }

  /**
   * Returns the first half of the batches, or the second half of a single batch: members keep a
   * batch until its first record is trained.
   */
  private static List<NumberedRecord> halveRound(List<NumberedRecord> records) {
    List<BatchId> batchIds = records.stream().map(NumberedRecord::batchId).distinct().toList();
    if (batchIds.size() == 1) {
      return records.subList(records.size() / 2, records.size());
    }
    BatchId firstOmitted = batchIds.get(batchIds.size() / 2);
    return records.stream().takeWhile(record -> !record.batchId().equals(firstOmitted)).toList();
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
