package dev.shunter.server.query.execution;

import dev.shunter.model.Model;
import dev.shunter.planner.Policy;
import org.jspecify.annotations.Nullable;

/** What the query engine remembers between one session's queries. Used by one query at a time. */
public final class SessionProfile {
  private final String accountId;
  private @Nullable Model frozenModel;

  public SessionProfile(String accountId) {
    this.accountId = accountId;
  }

  /** Returns the account of the session, which ends with that account. */
  public String getAccountId() {
    return accountId;
  }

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
