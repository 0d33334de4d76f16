package dev.shunter.catalog.backend;

import dev.shunter.segments.sharing.SharedBackend;
import dev.shunter.segments.table.BackendCopies;
import org.jspecify.annotations.Nullable;

/**
 * A backend as this node sees it.
 *
 * @param error why the backend is unreachable, or why its tables cannot be read
 * @param connectionLimit this node's share of {@code max_connections}
 * @param savedStatementCount the statements that were not sent because queries shared one
 */
public record BackendStatus(
    String name,
    String type,
    boolean isAvailable,
    @Nullable String error,
    int tableCount,
    int connectionLimit,
    int activeConnections,
    int queuedRequests,
    long savedStatementCount,
    BackendCopies.Statistics copies,
    SharedBackend.Status sharing) {}
