package dev.shunter.cluster.simulation;

import dev.shunter.cluster.protocol.StoredClaims;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.RecordBatch;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The fsynced data of one node. */
final class SimulatedDisk {
  final SequencedMap<BatchId, RecordBatch> batches = new LinkedHashMap<>();
  boolean hasDiscardedRaftState;
  StoredClaims claims = StoredClaims.EMPTY;
  long term;
  String votedFor;
  LogEntry lastEntry = LogEntry.NONE;
  LogEntry committedEntry = LogEntry.NONE;

  SimulatedDisk createBackup() {
    var backup = new SimulatedDisk();
    backup.batches.putAll(batches);
    backup.claims = claims;
    backup.term = term;
    backup.votedFor = votedFor;
    backup.lastEntry = lastEntry;
    backup.committedEntry = committedEntry;
    return backup;
  }

  void replaceRaftState(LogEntry snapshot) {
    hasDiscardedRaftState = true;
    term = snapshot.term();
    votedFor = null;
    lastEntry = snapshot;
    committedEntry = snapshot;
  }
}
