package dev.shunter.cluster.simulation;

import dev.shunter.cluster.CountingMachine;
import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.ControlState;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.state.View;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/**
 * A Raft entry, which also stands for the log that ends with it.
 *
 * @param voterIndex the index of the entry that set {@code voterGroups}
 */
record LogEntry(
    LogEntry previous,
    long term,
    long index,
    List<Set<String>> voterGroups,
    long voterIndex,
    AppliedState<SortedMap<Long, Integer>> state) {
  private static final CountingMachine MACHINE = new CountingMachine();
  static final LogEntry NONE =
      new LogEntry(
          null,
          0,
          -1,
          List.of(),
          -1,
          AppliedState.create(ControlState.INITIAL, MACHINE.createInitialModel()));

  LogEntry appendCommand(long leaderTerm, Command command) {
    return new LogEntry(
        this, leaderTerm, index + 1, voterGroups, voterIndex, state.applyCommand(command, MACHINE));
  }

  LogEntry appendVoters(long leaderTerm, List<Set<String>> groups) {
    return new LogEntry(this, leaderTerm, index + 1, groups, index + 1, state);
  }

  LogEntry getPrefix(long lastIndex) {
    LogEntry entry = this;
    while (entry.index > lastIndex) {
      entry = entry.previous;
    }
    return entry;
  }

  /** Compares identities, because a faulty election gives two entries the same position. */
  @SuppressWarnings("ReferenceEquality")
  boolean containsEntry(LogEntry entry) {
    return getPrefix(entry.index) == entry;
  }

  LogPosition getPosition() {
    return new LogPosition(term, index);
  }

  int countRecoveries() {
    return countRecoveries(state.control().view());
  }

  /** Orders the clusters of a run, which forces one recovery at most. */
  static int countRecoveries(View view) {
    return view.recoveryId().equals(RecoveryId.NONE) ? 0 : 1;
  }
}
