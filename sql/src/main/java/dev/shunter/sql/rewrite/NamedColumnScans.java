package dev.shunter.sql.rewrite;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;

/**
 * Marks the scans that read all columns of an inferred table only because the query names each.
 * Their connectors need not search for further fields, which would keep joins from being pushed.
 */
final class NamedColumnScans {
  private NamedColumnScans() {}

  static PlanNode markScans(PlanNode plan) {
    if (!(plan instanceof Scan scan
        && InferredSchema.readsAllFields(scan)
        && scan.table().handle() instanceof InferredSchema.Handle handle
        && handle.inferredColumns() instanceof InferredColumns columns)) {
      return Plans.mapChildren(plan, NamedColumnScans::markScans);
    }
    Table table = scan.table();
    Table markedTable =
        new Table(
            table.backend(),
            table.schema(),
            table.name(),
            table.columns(),
            table.primaryKey(),
            table.accessPaths(),
            handle.withInferredColumns(columns.ignoreOtherFields()));
    return new Scan(markedTable, scan.columns(), scan.columnIndexes());
  }
}
