package dev.shunter.server.inference;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a query assumes about an inferred table, beyond the values that it reads.
 *
 * @param dependsOnNewRows whether the query reads all columns, as {@code *} does, or an untyped one
 * @param dividedColumnIndexes the columns that take part in an integer division, which one fraction
 *     in any row of the table would turn into another operator
 */
record SchemaAssumption(Table table, boolean dependsOnNewRows, Set<Integer> dividedColumnIndexes) {
  static List<SchemaAssumption> listAssumptions(PlanNode plan) {
    Set<Column> dividedColumns = DivisionOperands.findSourceColumns(plan);
    Set<SchemaAssumption> assumptions = new LinkedHashSet<>();
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof Scan scan
              && scan.table().handle() instanceof InferredSchema.Handle handle
              && handle.schemaKey() != null) {
            assumptions.add(createAssumption(scan, handle, dividedColumns));
          }
        });
    assumptions.removeIf(one -> !one.dependsOnNewRows && one.dividedColumnIndexes.isEmpty());
    return List.copyOf(assumptions);
  }

  private static SchemaAssumption createAssumption(
      Scan scan, InferredSchema.Handle handle, Set<Column> dividedColumns) {
    Set<Integer> dividedIndexes = new TreeSet<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      if (dividedColumns.contains(scan.columns().get(index))) {
        dividedIndexes.add(scan.columnIndexes().get(index));
      }
    }
    return new SchemaAssumption(
        scan.table(),
        Set.copyOf(scan.columnIndexes()).size() == scan.table().columns().size()
            || scan.columnIndexes().stream().anyMatch(handle::isUntyped),
        dividedIndexes);
  }
}
