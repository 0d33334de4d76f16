package dev.shunter.executor.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.function.CollatedComparison;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StatementShapeTest {
  private static final Type COLLATED = Type.createOpaque("text COLLATE case_insensitive");
  private static final Table TABLE =
      new Table(
          "store",
          "store",
          "accounts",
          List.of(
              new TableColumn("tenant", Type.INTEGER, false),
              new TableColumn("email", COLLATED, false)),
          List.of(),
          List.of(),
          null);

  /** REL6: Shunter evaluates the filter of a merged look-up, and lacks the collation. */
  @Test
  void doesNotMergeAComparisonThatOnlyTheBackendEvaluates() {
    PlanNode.Scan scan = Plans.createScan(TABLE, List.of(0, 1));
    Expression comparison =
        new Expression.Call(
            new CollatedComparison(COLLATED, "="),
            List.of(new ColumnReference(scan.columns().getLast()), new Parameter(1, Type.TEXT)),
            Type.BOOLEAN);
    assertThat(
            createShape(scan, new Expression.And(List.of(createKeyTest(scan), comparison)))
                .getMerger())
        .isNull();
    PlanNode.Scan keyScan = Plans.createScan(TABLE, List.of(0));
    assertThat(createShape(keyScan, createKeyTest(keyScan)).getMerger()).isNotNull();
  }

  private static Expression createKeyTest(PlanNode.Scan scan) {
    return new Expression.Comparison(
        ComparisonOperator.EQUAL,
        new ColumnReference(scan.columns().getFirst()),
        new Parameter(0, Type.INTEGER));
  }

  private static StatementShape createShape(PlanNode.Scan scan, Expression predicate) {
    return new StatementShape(
        new PlanNode.Remote(
            0, "store", new PlanNode.Filter(scan, predicate), () -> "", List.of(), List.of()),
        TableKeyMerger::new,
        ScanMerger::new);
  }
}
