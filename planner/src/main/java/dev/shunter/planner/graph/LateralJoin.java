package dev.shunter.planner.graph;

import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An apply whose right input can run in {@code backend} for all left rows in one statement. */
public record LateralJoin(Apply apply, JoinKind kind, String backend) {

  /**
   * Returns null unless {@code node} is such an apply. Its right input must not fail, since the
   * statement also evaluates it for left rows that a limit would have skipped.
   */
  public static @Nullable LateralJoin find(PlanNode node) {
    if (!(node instanceof Apply apply)
        || !(Operators.findSoleBackend(apply.right()) instanceof String backend)
        || !PlanExpressions.getAll(apply.right()).stream().allMatch(ExpressionProperties::isSafe)) {
      return null;
    }
    return switch (apply.kind()) {
      case INNER, LEFT -> new LateralJoin(apply, apply.kind(), backend);
      case SINGLE ->
          PlanProperties.isUnique(apply.right(), Set.of())
              ? new LateralJoin(apply, JoinKind.LEFT, backend)
              : null;
      default -> null;
    };
  }

  public PlanNode createFragment(PlanNode left) {
    return new Apply(kind, left, apply.right(), apply.correlation(), null);
  }
}
