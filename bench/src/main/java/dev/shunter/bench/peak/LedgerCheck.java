package dev.shunter.bench.peak;

import java.util.ArrayList;
import java.util.List;

/**
 * The result of checking a run's ledger queries.
 *
 * @param violations describes each answer whose state did not exist while its query ran
 * @param writerFailures the first error of each writer that had one
 * @param unreadLedgers the tables of which every ledger query failed
 */
record LedgerCheck(
    int checkedCount,
    List<String> violations,
    List<String> writerFailures,
    List<String> unreadLedgers) {
  static final LedgerCheck NONE = new LedgerCheck(0, List.of(), List.of(), List.of());

  List<String> describeFailures() {
    List<String> lines = new ArrayList<>();
    violations.forEach(violation -> lines.add("Ledger violation: " + violation));
    writerFailures.forEach(failure -> lines.add("Failed writer: " + failure));
    unreadLedgers.forEach(table -> lines.add("Every ledger query of " + table + " failed"));
    return lines;
  }
}
