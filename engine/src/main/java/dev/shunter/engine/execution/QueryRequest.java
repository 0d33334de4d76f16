package dev.shunter.engine.execution;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.planner.search.Policy;
import dev.shunter.sql.QueryTemplate;
import java.util.Map;

/**
 * One execution of a query.
 *
 * @param context holds the value of every parameter of the template
 * @param isPlanVisible whether {@code user} may read every table, and so may learn about the plan
 * @param deadlineNanos the {@link System#nanoTime} at which the statement times out
 * @param pinnedSnapshots by backend name, the states that the query should read
 */
public record QueryRequest(
    QueryTemplate template,
    EvaluationContext context,
    String text,
    String user,
    boolean isPlanVisible,
    SessionProfile session,
    Policy policy,
    long deadlineNanos,
    CancellationToken cancellation,
    Map<String, PinnedSnapshot> pinnedSnapshots) {
  /**
   * Tests whether the query's runs are only logged: they train nothing, and start no experiment.
   */
  public boolean isDiagnostic() {
    return policy.kind() != Policy.Kind.LEARNED
        || template.readsCreatedTable()
        || !template.getNativeQueries().isEmpty();
  }
}
