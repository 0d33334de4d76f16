package dev.shunter.cluster.simulation;

import dev.shunter.cluster.CommitResult;
import dev.shunter.cluster.CountingMachine;
import dev.shunter.cluster.VersionedModel;
import dev.shunter.cluster.protocol.CommitRequest;
import dev.shunter.cluster.simulation.InvariantViolation.Invariant;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.RecordBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The clients: they run statements on any node, and check what comes back against P2 and P4. */
final class HistoryChecker {
  private final Simulation simulation;
  private final List<Long> committedRecords = new ArrayList<>();
  private final Set<BatchId> untrainedBatches = new LinkedHashSet<>();
  private final Map<Long, SortedMap<Long, Integer>> modelsByVersion = new HashMap<>();
  private final Map<Long, BatchId> batchIds = new HashMap<>();

  /** The first cluster may serve until it meets that of a forced recovery. */
  private final NavigableMap<Integer, Long> highestVersions = new TreeMap<>();

  private long recordCount;

  HistoryChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  long getSubmittedCount() {
    return recordCount;
  }

  int getCommittedCount() {
    return committedRecords.size();
  }

  List<Long> listCommittedRecords() {
    return List.copyOf(committedRecords);
  }

  void registerBatch(RecordBatch batch) {
    batch
        .records()
        .forEach(record -> batchIds.put(CountingMachine.decodeRecord(record), batch.id()));
  }

  /** Expects only the records of which a copy is left. */
  void excludeDestroyedRecords() {
    committedRecords.removeIf(
        record ->
            simulation.nodes.values().stream()
                .noneMatch(node -> node.disk.batches.containsKey(batchIds.get(record))));
  }

  /** Runs a statement; a client that gets a result often sends its next one to another node. */
  CompletableFuture<?> runStatement(SimulatedNode node) {
    var result = new CompletableFuture<CommitResult<SortedMap<Long, Integer>>>();
    if (!node.isServing()) {
      return result;
    }
    long record = simulation.scheduler.drawEvent(0.7) ? recordCount++ : -1;
    int recoveryCount = LogEntry.countRecoveries(node.replica.getStatus().view());
    long minimumVersion =
        highestVersions.headMap(recoveryCount, true).values().stream().reduce(0L, Math::max);

    node.submitRequest(
        new CommitRequest<>(record < 0 ? null : CountingMachine.encodeRecord(record), result));
    // A future would swallow a violation, so the scheduler runs the checks.
    result.thenAccept(
        value ->
            simulation.scheduler.scheduleTask(
                0,
                () -> {
                  checkVersion(value.model(), minimumVersion);
                  highestVersions.merge(recoveryCount, value.model().version(), Math::max);
                  if (record >= 0) {
                    committedRecords.add(record);
                    untrainedBatches.add(batchIds.get(record));
                    checkDurability();
                  }
                  if (simulation.isLoadRunning() && simulation.scheduler.drawEvent(0.5)) {
                    runStatement(simulation.drawMemberMachine());
                  }
                }));
    return result;
  }

  private void checkVersion(VersionedModel<SortedMap<Long, Integer>> model, long minimumVersion) {
    if (model.version() < minimumVersion) {
      throw new InvariantViolation(
          Invariant.MONOTONIC_VERSIONS, "version %d after %d", model.version(), minimumVersion);
    }

    if (!modelsByVersion
        .computeIfAbsent(model.version(), _ -> model.model())
        .equals(model.model())) {
      throw new InvariantViolation(
          Invariant.SAME_MODEL, "two models of version %d", model.version());
    }
  }

  /** Every committed batch must survive the loss of any minority of the current members. */
  void checkDurability() {
    if (simulation.faults.hasLostMajority()) {
      return;
    }
    BatchSet trained = simulation.getCommittedState().control().trained();
    untrainedBatches.removeIf(trained::contains);
    List<SimulatedNode> members = simulation.listMemberNodes();
    for (BatchId id : untrainedBatches) {
      long copyCount = members.stream().filter(node -> node.isAccountableFor(id)).count();
      if (copyCount <= (members.size() - 1) / 2) {
        throw new InvariantViolation(
            Invariant.DURABILITY, "%s is on %d of %d disks", id, copyCount, members.size());
      }
    }
  }

  boolean isEveryRecordTrained(List<SimulatedNode> nodes) {
    return nodes.stream().allMatch(SimulatedNode::isUp)
        && nodes.stream()
            .map(node -> node.replica.getActiveState().model().model().keySet())
            .allMatch(records -> records.containsAll(committedRecords));
  }

  void checkExactlyOnce() {
    simulation
        .getCommittedState()
        .model()
        .model()
        .forEach(
            (record, count) -> {
              if (count != 1) {
                throw new InvariantViolation(
                    Invariant.EXACTLY_ONCE, "record %d was trained %d times", record, count);
              }
            });
  }
}
