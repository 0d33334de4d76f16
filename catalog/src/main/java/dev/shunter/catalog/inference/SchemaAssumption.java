package dev.shunter.catalog.inference;

import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.InferredColumns.InferredColumn;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.QueryTemplate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a query assumes about an inferred table, beyond the values that it reads.
 *
 * @param dependsOnNewRows whether the query reads all columns, as {@code *} does, or an untyped one
 * @param dividedColumnIndexes the columns that take part in an integer division, which one fraction
 *     in any row of the table would turn into another operator
 */
record SchemaAssumption(Table table, boolean dependsOnNewRows, Set<Integer> dividedColumnIndexes) {
  static List<SchemaAssumption> listAssumptions(QueryTemplate template) {
    Set<Table> sampledTables = new LinkedHashSet<>();
    Plans.visitAll(
        template.getPlan(),
        node -> {
          if (node instanceof Scan scan && needsNewRowSample(scan)) {
            // The scan can have a variant of the catalog's table.
            template.getTables().stream()
                .filter(table -> table.getQualifiedName().equals(scan.table().getQualifiedName()))
                .forEach(sampledTables::add);
          }
        });
    Map<Table, Set<Integer>> dividedIndexes = template.getDividedColumnIndexes();
    return Sets.union(sampledTables, dividedIndexes.keySet()).stream()
        .map(
            table ->
                new SchemaAssumption(
                    table,
                    sampledTables.contains(table),
                    dividedIndexes.getOrDefault(table, Set.of())))
        .toList();
  }

  /** Throws 55000 if a divided column holds a fraction, and its wider type cannot be committed. */
  void rejectUncommittedFractions(InferredCatalog catalog) {
    if (!(InferredSchema.findColumns(table) instanceof InferredColumns served
        && catalog.findRefusalReason(served.key()) instanceof String reason)) {
      return;
    }
    Map<String, String> types = catalog.getProposedTypes(served.key());
    for (int index : dividedColumnIndexes) {
      for (InferredColumn column : served.columns()) {
        if (column.name().equals(table.columns().get(index).name())
            && !column.typeName().equals(types.getOrDefault(column.path(), column.typeName()))) {
          throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot divide column \"%s\" of table \"%s\", which needs another type: %s"
                  .formatted(column.name(), table, reason));
        }
      }
    }
  }

  private static boolean needsNewRowSample(Scan scan) {
    return scan.table().handle() instanceof InferredSchema.Handle handle
        && handle.schemaKey() != null
        && (InferredSchema.readsAllFields(scan)
            || scan.columnIndexes().stream().anyMatch(handle::isUntyped));
  }
}
