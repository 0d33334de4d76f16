package dev.shunter.engine.execution;

import dev.shunter.model.Model;
import dev.shunter.planner.search.Policy;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the query engine remembers between one session's queries. Used by one query at a time. */
public final class SessionProfile {
  private final Supplier<String> accountId;
  private @Nullable Model frozenModel;

  public SessionProfile(Supplier<String> accountId) {
    this.accountId = accountId;
  }

  /** Returns the id of the session's account, which the import of the users can change. */
  public String getAccountId() {
    return accountId.get();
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
