package dev.shunter.executor.merge;

import dev.shunter.core.connector.Connector;
import dev.shunter.core.expression.Column;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds one statement for executions that look up different rows. Thread-safe. */
sealed interface LookupMerger permits FragmentMerger, ScanMerger, TableKeyMerger {
  /** One execution of a fragment; {@code context} holds its parameters. */
  record Lookup(StatementShape shape, EvaluationContext context) {}

  /** A statement, the values of its parameters, and its output columns. */
  record MergedStatement(
      PreparedFragment prepared, EvaluationContext context, List<Column> columns) {}

  /** Bounds the distinct statements of one merger, which the backend has to compile. */
  int MAXIMUM_VARIANT_COUNT = 64;

  /** Returns null if the connector declines the statement. */
  @Nullable MergedStatement mergeLookups(Connector connector, List<Lookup> lookups);

  /**
   * Notes the rows, possibly not all, of a merged statement. Returns whether a look-up had too many
   * to be merged again.
   */
  default boolean recordRows(List<Lookup> lookups, List<Column> columns, List<Batch> batches) {
    return false;
  }

  /** Returns the columns of a merged statement that stand for the lower part's output. */
  List<Column> mapColumns(PlanNode lowerPart);

  /** Returns the parameters in which merged executions must agree. */
  Collection<Integer> getSharedParameterIndexes();

  StatementTimes getTimes();
}
