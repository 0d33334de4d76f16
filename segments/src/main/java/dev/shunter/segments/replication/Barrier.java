package dev.shunter.segments.replication;

import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One reading of a backend, which started after all its {@code requests} had arrived.
 *
 * @param id unique for its publisher
 * @param startOrder greater for a reading that started later
 * @param jointScopes those whose states belong to one instant
 * @param states omits the scopes whose tables cannot be copied any more
 */
record Barrier(
    long id,
    long startOrder,
    List<ScopeRequest> requests,
    Set<CopySource.Scope> jointScopes,
    Map<CopySource.Scope, TableState> states) {

  Set<CopySource.Scope> collectScopes() {
    Set<CopySource.Scope> scopes = new LinkedHashSet<>();
    requests.forEach(request -> scopes.addAll(request.scopes()));
    return scopes;
  }
}
