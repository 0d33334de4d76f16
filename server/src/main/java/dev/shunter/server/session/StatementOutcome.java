package dev.shunter.server.session;

import dev.shunter.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * One statement, for the metrics and the audit log.
 *
 * @param role that of SET ROLE, or null
 * @param preparedText the statement that EXECUTE names, or null
 * @param isFinished false in the record that precedes an effect outside the session
 * @param isQuery false for a command that runs no query, such as SET, and for an analysis error
 * @param elapsedNanos the time until the result was complete, without its transfer to the client
 * @param errorState null if the statement succeeded
 */
public record StatementOutcome(
    String user,
    @Nullable String role,
    String clientAddress,
    int processId,
    String text,
    @Nullable String preparedText,
    boolean isFinished,
    boolean isQuery,
    long elapsedNanos,
    long rowCount,
    @Nullable SqlState errorState,
    @Nullable String observationId) {}
