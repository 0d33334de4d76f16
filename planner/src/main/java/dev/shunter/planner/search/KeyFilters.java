package dev.shunter.planner.search;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.planner.graph.KeyFilterPushdown;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The filters that the bind joins of one step put on one relation.
 *
 * @param required the step is invalid without these
 * @param optional these are omitted if they reach no scan, or if the backend cannot evaluate them
 */
record KeyFilters(List<Expression> required, List<Expression> optional) {
  boolean isEmpty() {
    return required.isEmpty() && optional.isEmpty();
  }

  /** Returns null if a required filter reaches no scan, since its keys would be sent in vain. */
  @Nullable PlanNode filterSubquery(PlanNode subquery) {
    PlanNode filtered = subquery;
    for (Expression filter : required) {
      filtered = KeyFilterPushdown.pushFilter(filtered, filter);
      if (filtered == null) {
        return null;
      }
    }
    for (Expression filter : optional) {
      filtered =
          Objects.requireNonNullElse(KeyFilterPushdown.pushFilter(filtered, filter), filtered);
    }
    return filtered;
  }
}
