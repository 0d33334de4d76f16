package dev.shunter.segments.read;

import dev.shunter.core.connector.CopySource;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.segments.table.BackendCopies;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The scopes whose state one run needs in one backend. Not thread-safe. */
final class ReadScopes {
  private final BackendCopies backend;
  private final Map<FilteredScan, CopySource.Scope> scopesByScan = new HashMap<>(4);
  private final Set<FilteredScan> fixedScans = new HashSet<>(4);
  private final Set<CopySource.Scope> scopes = new LinkedHashSet<>(4);

  ReadScopes(BackendCopies backend) {
    this.backend = backend;
  }

  Set<CopySource.Scope> getScopes() {
    return scopes;
  }

  /** Adds the scope of a scan that has not started. Returns false if it has one already. */
  boolean addPlannedScan(FilteredScan scan, boolean hasAllParameters, EvaluationContext context) {
    if (scopesByScan.containsKey(scan)) {
      return false;
    }
    if (hasAllParameters) {
      fixedScans.add(scan);
      addScope(scan, findPartitions(scan, context));
    } else if (!scan.isNarrowed()) {
      // Where keys narrow a barrier, a second one costs less than one of the whole table.
      addScope(scan, null);
    }
    return true;
  }

  /**
   * Returns a scope that contains the rows of {@code scan} with the parameters of {@code context}.
   */
  CopySource.Scope addScan(FilteredScan scan, EvaluationContext context) {
    CopySource.Scope known = scopesByScan.get(scan);
    if (known != null && fixedScans.contains(scan)) {
      return known;
    }
    Object partitions = findPartitions(scan, context);
    // A scan that runs repeatedly must not wait for a barrier each time.
    return addScope(scan, known == null ? partitions : null);
  }

  private CopySource.Scope addScope(FilteredScan scan, @Nullable Object partitions) {
    CopySource.Scope scope = new CopySource.Scope(scan.getTable(), partitions);
    scopesByScan.put(scan, scope);
    scopes.add(scope);
    return scope;
  }

  private @Nullable Object findPartitions(FilteredScan scan, EvaluationContext context) {
    try {
      Object partitions =
          scan.findUncorrelatedFilter() instanceof PlanNode.Filter filter
                  && backend.findSource() instanceof CopySource source
              ? source.findPartitions(filter, context)
              : null;
      scan.setNarrowed(partitions != null);
      return partitions;
    } catch (SqlException _) {
      // The scan raises the error of its filter, if it runs at all.
      return null;
    }
  }
}
