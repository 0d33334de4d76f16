package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a subquery to its minimum or maximum, if a join only tests whether any of its rows
 * satisfies one inequality, as in {@code x < ANY (...)}, {@code x >= ALL (...)} or EXISTS.
 */
final class ExtremumJoins {
  static final Set<TypeKind> ORDERED_KINDS =
      EnumSet.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.TEXT,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.INTERVAL);

  private ExtremumJoins() {}

  static PlanNode reduceSubqueries(PlanNode plan, PlanFactory factory) {
    PlanNode node = Plans.mapChildren(plan, child -> reduceSubqueries(child, factory));
    if (!(node instanceof Join join) || !(findInequality(join) instanceof Comparison test)) {
      return node;
    }
    Mark mark = join.mark();
    Column value = factory.createColumn("value", test.right().type());
    List<Assignment> assignments = new ArrayList<>(List.of(new Assignment(value, test.right())));
    List<Column> keys = new ArrayList<>();
    if (mark != null) {
      // A mark tells NULL from false, so a NULL remains as a second row, and no row remains no row.
      keys.add(factory.createColumn("is_null", Type.BOOLEAN));
      assignments.add(new Assignment(keys.getFirst(), new IsNull(test.right())));
    }
    boolean needsMaximum =
        test.operator() == ComparisonOperator.LESS
            || test.operator() == ComparisonOperator.LESS_OR_EQUAL;
    AggregateCall extremum = factory.createAggregateCall(needsMaximum ? "max" : "min", value);
    PlanNode right =
        new Aggregate(Nodes.addColumns(join.right(), assignments), keys, List.of(extremum));
    Expression reduced =
        new Comparison(test.operator(), test.left(), new ColumnReference(extremum.output()));
    return mark == null
        ? new Join(join.kind(), join.left(), right, reduced)
        : new Join(join.kind(), join.left(), right, Literal.TRUE, new Mark(mark.column(), reduced));
  }

  /** Returns the join's only condition, with the subquery's operand on the right. */
  private static @Nullable Comparison findInequality(Join join) {
    Mark mark = join.mark();
    if (Nodes.outputsRight(join.kind())
        || (mark != null && !join.condition().equals(Literal.TRUE))
        || !((mark == null ? join.condition() : mark.test()) instanceof Comparison written)) {
      return null;
    }
    List<Column> columns = join.right().columns();
    Comparison test =
        Predicates.usesAny(written.left(), columns)
            ? new Comparison(written.operator().swapOperands(), written.right(), written.left())
            : written;
    return test.operator() != test.operator().swapOperands()
            && !Predicates.usesAny(test.left(), columns)
            && Constants.hasColumns(test.right())
            && Predicates.usesOnly(test.right(), columns)
            && ORDERED_KINDS.contains(test.right().type().kind())
            && ExpressionProperties.isSafe(test)
            && PlanProperties.isSafe(join.right())
            && !PlanProperties.isUnique(join.right(), Set.of())
        ? test
        : null;
  }
}
