package dev.shunter.engine.activity;

import dev.shunter.engine.report.NoColumn;
import dev.shunter.engine.report.QueryProgress;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of {@code shunter.running_queries}; {@link QueryProgress.Snapshot} has the details. */
public record RunningQuery(
    String node,
    int pid,
    String userName,
    String text,
    Instant startedAt,
    double elapsedMs,
    QueryProgress.Phase phase,
    List<String> awaitedBackends,
    int completedStatementCount,
    int statementCount,
    long receivedRows,
    @NoColumn boolean isPlanVisible,
    @NoColumn @Nullable String accountId,
    @NoColumn @Nullable List<String> queuedBackends) {}
