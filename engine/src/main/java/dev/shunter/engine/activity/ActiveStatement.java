package dev.shunter.engine.activity;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.engine.report.QueryProgress;
import java.time.Duration;
import java.time.Instant;

/** A statement that a session of this node is running. */
public record ActiveStatement(
    int processId,
    String userName,
    String accountId,
    String text,
    boolean isQuery,
    Instant startTime,
    CancellationToken cancellation,
    QueryProgress progress) {
  RunningQuery describeProgress(String nodeName) {
    QueryProgress.Snapshot snapshot = progress.takeSnapshot();
    return new RunningQuery(
        nodeName,
        processId,
        userName,
        QueryLog.truncateText(text),
        startTime,
        Duration.between(startTime, Instant.now()).toNanos() / 1e6,
        snapshot.phase(),
        snapshot.awaitedBackends(),
        snapshot.completedStatementCount(),
        snapshot.statementCount(),
        snapshot.receivedRows(),
        progress.isPlanVisible(),
        accountId,
        snapshot.queuedBackends());
  }
}
