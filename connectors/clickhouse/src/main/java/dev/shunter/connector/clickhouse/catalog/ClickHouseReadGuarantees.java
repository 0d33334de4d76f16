package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.format.NativeReader;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.ReadGuarantees.FailingRows;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.Set;

/**
 * What can fail a scan of a MergeTree table without row policies.
 *
 * @param computedColumns those with a default expression, which a read may evaluate
 * @param allowsPushdown whether the user's profile lets ClickHouse evaluate filters
 */
record ClickHouseReadGuarantees(Set<String> computedColumns, boolean allowsPushdown)
    implements ReadGuarantees {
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
      default -> allowsPushdown ? FailingRows.RETURNED : FailingRows.ANY;
    };
  }

  /** ClickHouse enforces only the width of the integer that stores a decimal. */
  @Override
  public int getExcessDigitCount(TableColumn column) {
    Type type = column.type();
    type = type.kind() == TypeKind.ARRAY ? type.getElementType() : type;
    if (type.kind() != TypeKind.NUMERIC || type.precision() == Type.UNCONSTRAINED) {
      return 0;
    }
    int bitCount = Byte.SIZE * NativeReader.getDecimalWidth(type.precision());
    return Math.max(0, (int) Math.ceil((bitCount - 1) * Math.log10(2)) - type.precision());
  }

  @Override
  public boolean isAlwaysPushed(Expression node) {
    if (node instanceof ArrayComparison list) {
      return !Types.isFloat(list.value().type());
    }
    return node instanceof ColumnReference
        && switch (node.type().kind()) {
          case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE -> true;
          case TEXT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
          case NUMERIC -> node.type().precision() <= MAXIMUM_COMPARED_PRECISION;
          default -> false;
        };
  }
}
