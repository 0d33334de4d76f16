package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.ColumnMapper;
import dev.shunter.sql.algebra.LazyEvaluation;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * PostgreSQL computes all outputs of the rows that it fetches from a MATERIALIZED common table, so
 * an unused one raises its error. Which rows it fetches is known only if the statement reads all.
 */
final class MaterializedOutputs {
  private MaterializedOutputs() {}

  /** Keeps the unused outputs that can fail, if {@code statement} reads every row of the table. */
  static PlanNode forceUnusedOutputs(PlanNode definition, int relationId, BoundQuery statement) {
    Set<Column> used = new HashSet<>(PlanExpressions.collectColumns(statement.outputs()));
    PlanNode node = statement.input();
    while (readsWholeInput(node)) {
      used.addAll(ColumnMapper.getInputColumns(node));
      PlanExpressions.getOwn(node).stream()
          .filter(each -> !(each instanceof Expression.ColumnReference))
          .forEach(each -> used.addAll(Expressions.collectColumns(each)));
      node = Plans.getChildren(node).getFirst();
    }
    if (!(node instanceof Reference reference && reference.relationId() == relationId)
        || !(definition instanceof Project project)) {
      return definition;
    }
    List<Expression> values = new ArrayList<>();
    for (Assignment assignment : project.assignments()) {
      Expression value = assignment.expression();
      boolean isForced =
          !used.contains(reference.columns().get(values.size()))
              && Constants.hasColumns(value)
              && ExpressionProperties.getFailureMode(value) == FailureMode.DOMAIN;
      values.add(isForced ? LazyEvaluation.forceValue(value) : value);
    }
    return Nodes.createProject(project.input(), project.columns(), values);
  }

  /** A filter may not: PostgreSQL reads no row if it can fold the condition to false. */
  private static boolean readsWholeInput(PlanNode node) {
    return node instanceof Project || node instanceof Aggregate || node instanceof Sort;
  }
}
