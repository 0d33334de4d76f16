package dev.shunter.cluster.simulation;

import dev.shunter.cluster.protocol.RaftAdmission.Mode;
import dev.shunter.cluster.simulation.InvariantViolation.Invariant;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Checks Raft's invariants in each cluster. It also fails as soon as a quorum counts a promise by
 * which its giver is no longer bound, although a fork needs further faults after that.
 */
final class ConsensusChecker {
  private final Simulation simulation;
  private final NavigableMap<Integer, LogEntry> committedLogs =
      new TreeMap<>(Map.of(0, LogEntry.NONE));
  private final Set<Long> electedTerms = new HashSet<>();

  ConsensusChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Returns the last committed entry of the latest cluster. */
  LogEntry getCommittedEntry() {
    return committedLogs.lastEntry().getValue();
  }

  void checkElection(SimulatedNode leader, Set<String> voters) {
    long term = leader.disk.term;
    if (!electedTerms.add(term)) {
      throw new InvariantViolation(Invariant.ONE_LOG, "term %d has two leaders", term);
    }
    for (String name : voters) {
      SimulatedNode voter = simulation.nodes.get(name);
      if (voter.isUp()
          && voter.disk.term < term
          && voter.raft.admission.mode() != Mode.CLOSED
          && voter.raft.admission.minimumTerm() < term) {
        throw new InvariantViolation(
            Invariant.NO_FORGOTTEN_VOTE, "%s has forgotten its vote in term %d", name, term);
      }
    }
  }

  void checkCommit(LogEntry entry, Predicate<String> hasAcknowledged) {
    LogEntry committed = committedLogs.getOrDefault(entry.countRecoveries(), LogEntry.NONE);
    if (entry.containsEntry(committed)) {
      committedLogs.put(entry.countRecoveries(), entry);
    } else if (!committed.containsEntry(entry)) {
      throw new InvariantViolation(
          Invariant.ONE_LOG,
          "%s and %s are both committed",
          entry.getPosition(),
          committed.getPosition());
    }
    for (SimulatedNode node : simulation.nodes.values()) {
      if (node.isUp()
          && hasAcknowledged.test(node.name)
          && LogEntry.countRecoveries(node.replica.getStatus().view()) == entry.countRecoveries()
          && !node.disk.lastEntry.containsEntry(entry)
          && node.raft.admission.acceptsCandidate(Long.MAX_VALUE, entry.previous().getPosition())) {
        throw new InvariantViolation(
            Invariant.NO_FORGOTTEN_ENTRY,
            "%s votes, but has forgotten %s",
            node.name,
            entry.getPosition());
      }
    }
  }
}
