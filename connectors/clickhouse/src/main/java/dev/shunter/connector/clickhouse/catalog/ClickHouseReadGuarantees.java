package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.ReadGuarantees.FailingRows;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import java.util.Set;

/**
 * What can fail a scan of a MergeTree table without row policies.
 *
 * @param computedColumns those with a default expression, which a read may evaluate
 */
record ClickHouseReadGuarantees(Set<String> computedColumns) implements ReadGuarantees {
  /** The comparison of two such decimals fits into the widest one. */
  private static final int MAXIMUM_COMPARED_PRECISION = 38;

  @Override
  public FailingRows getFailingRows(TableColumn column) {
    if (computedColumns.contains(column.name())) {
      return FailingRows.ANY;
    }
    return switch (column.type().kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> FailingRows.NONE;
      case DATE, TIMESTAMP, TIMESTAMPTZ, UUID, INET, ENUM -> FailingRows.NONE;
      // A String need not be UTF-8, but ClickHouse compares its bytes.
      default -> FailingRows.RETURNED;
    };
  }

  @Override
  public boolean isAlwaysPushed(Expression node) {
    return node instanceof ColumnReference
        && switch (node.type().kind()) {
          case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE -> true;
          case TEXT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
          case NUMERIC -> node.type().precision() <= MAXIMUM_COMPARED_PRECISION;
          default -> false;
        };
  }
}
