package dev.shunter.segments.replication;

import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One reading of a backend, which started after all its {@code requests} had arrived.
 *
 * @param id greater for a barrier that started later
 * @param jointScopes those whose states belong to one instant
 * @param states omits the scopes whose tables cannot be copied any more
 */
record Barrier(
    long id,
    List<BarrierRequest> requests,
    Set<CopySource.Scope> scopes,
    Set<CopySource.Scope> jointScopes,
    Map<CopySource.Scope, TableState> states) {}
