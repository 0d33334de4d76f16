package dev.shunter.bench.peak;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.answer.ReferenceEngine;
import dev.shunter.bench.answer.VersionedFiles;
import dev.shunter.bench.answer.VersionedTables;
import dev.shunter.bench.answer.WriteHistory;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.sandbox.ReferenceDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Function;

/**
 * The result of checking a run's answers and its writers.
 *
 * @param writerFailures the first error of each writer that had one
 * @param unreadLedgers the ledgers of which every query failed
 */
record RunCheck(
    AnswerCheck answers,
    AnswerCheck ledgers,
    long unansweredLedgerCount,
    Map<String, String> writerFailures,
    Set<String> unreadLedgers) {
  static RunCheck checkRun(
      BenchEnvironment environment,
      List<QueryRecord> records,
      List<QueryRecord> ledgerRecords,
      WriteHistory history,
      Duration searchTimeout)
      throws SQLException {
    return checkRun(
        environment, ReferenceEngine.POSTGRESQL, records, ledgerRecords, history, searchTimeout);
  }

  static RunCheck checkRun(
      BenchEnvironment environment,
      ReferenceEngine engine,
      List<QueryRecord> records,
      List<QueryRecord> ledgerRecords,
      WriteHistory history,
      Duration searchTimeout)
      throws SQLException {
    Map<String, String> writerFailures = new TreeMap<>();
    history
        .getFailedCommits()
        .forEach(
            commit -> writerFailures.putIfAbsent(commit.label(), requireNonNull(commit.failure())));
    Set<String> unreadLedgers = new TreeSet<>();
    ledgerRecords.forEach(record -> unreadLedgers.add(record.query().templateName()));
    ledgerRecords.stream()
        .filter(record -> record.error() == null)
        .forEach(record -> unreadLedgers.remove(record.query().templateName()));
    Function<Callable<Connection>, RunCheck> check =
        reference ->
            new RunCheck(
                AnswerCheck.checkAnswers(records, reference, engine, history, searchTimeout),
                AnswerCheck.checkAnswers(ledgerRecords, reference, engine, history, searchTimeout),
                LatencySummary.summarizeRecords(ledgerRecords).errorCount(),
                writerFailures,
                unreadLedgers);
    if (engine == ReferenceEngine.DUCKDB) {
      try (var files = new VersionedFiles(environment.getDataset(), history)) {
        return check.apply(files::openConnection);
      }
    }
    try (ReferenceDatabase reference = PostgresPeers.openIndexedServer(environment)) {
      VersionedTables.loadHistory(reference, history);
      return check.apply(reference::openConnection);
    }
  }

  boolean hasPassed() {
    return answers.failures().isEmpty()
        && countUndecidedAnswers() == 0
        && describeLedgerFailures().isEmpty();
  }

  int countUndecidedAnswers() {
    return answers.undecided().size() + ledgers.undecided().size();
  }

  List<String> describeLedgerFailures() {
    List<String> lines = new ArrayList<>();
    ledgers.failures().forEach(violation -> lines.add("Ledger violation: " + violation));
    writerFailures.forEach(
        (label, failure) -> lines.add("Failed writer: " + label + ": " + failure));
    unreadLedgers.forEach(name -> lines.add("Every query of " + name + " failed"));
    return lines;
  }
}
