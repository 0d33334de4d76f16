package dev.shunter.server.query.execution;

import dev.shunter.model.Model;
import dev.shunter.planner.Policy;
import org.jspecify.annotations.Nullable;

/** What the query engine remembers between one session's queries. Used by one query at a time. */
public final class SessionProfile {
  private @Nullable Model frozenModel;

  /** Returns the model to plan with: under {@code frozen}, that of the first such query. */
  public Model selectModel(Policy policy, Model currentModel) {
    if (policy.kind() != Policy.Kind.FROZEN) {
      frozenModel = null;
      return currentModel;
    }
    if (frozenModel == null) {
      frozenModel = currentModel;
    }
    return frozenModel;
  }
}
