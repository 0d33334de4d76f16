package dev.shunter.connector.lake.table;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.ReadGuarantees.FailingRows;
import dev.shunter.core.expression.Expression;
import java.util.Set;

/**
 * Any file can store a column in a conflicting type, and a scan decodes what it compares. So only a
 * filter on {@code partitionNames}, which opens no file of a rejected row, cannot fail.
 */
record LakeReadGuarantees(Set<String> partitionNames) implements ReadGuarantees {
  @Override
  public FailingRows getFailingRows(TableColumn column) {
    return FailingRows.ANY;
  }

  @Override
  public boolean isAlwaysPushed(Expression node) {
    return false;
  }

  @Override
  public boolean isPartitionColumn(TableColumn column) {
    return partitionNames.contains(column.name());
  }
}
