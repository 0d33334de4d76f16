package dev.shunter.sandbox.profile;

import java.util.List;

/**
 * A stand-in's process list and its totals since the process started.
 *
 * @param activeStatements the texts of the statements that run or wait for a worker
 * @param activeTimeoutsMillis their timeouts in the same order, 0 for none
 * @param statementCount the finished statements, which is also the latest record's sequence
 */
public record StandinActivity(
    List<String> activeStatements,
    List<Long> activeTimeoutsMillis,
    long statementCount,
    long busyMicros,
    long rowCount) {}
