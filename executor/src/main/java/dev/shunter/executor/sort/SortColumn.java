package dev.shunter.executor.sort;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Columns;
import java.util.Comparator;
import java.util.List;

/** A sort key, resolved to a vector's position in a batch. */
public record SortColumn(
    int index,
    Type type,
    Comparator<Object> comparator,
    boolean isDescending,
    boolean isNullsFirst) {
  public static SortColumn create(SortKey key, List<Column> layout) {
    Type type = key.column().type();
    return new SortColumn(
        Columns.findIndex(key.column(), layout),
        type,
        ValueOrdering.getComparator(type),
        key.isDescending(),
        key.isNullsFirst());
  }

  /** Compares two values by their position in the sorted output. */
  public int compareValues(Vector left, int leftRow, Vector right, int rightRow) {
    boolean isLeftNull = left.isNull(leftRow);
    boolean isRightNull = right.isNull(rightRow);
    if (isLeftNull || isRightNull) {
      return isNullsFirst
          ? Boolean.compare(isRightNull, isLeftNull)
          : Boolean.compare(isLeftNull, isRightNull);
    }
    return isDescending
        ? compareAscending(right, rightRow, left, leftRow)
        : compareAscending(left, leftRow, right, rightRow);
  }

  private int compareAscending(Vector left, int leftRow, Vector right, int rightRow) {
    if (left instanceof LongVector first && right instanceof LongVector second) {
      return Long.compare(first.values()[leftRow], second.values()[rightRow]);
    }
    if (left instanceof DoubleVector first && right instanceof DoubleVector second) {
      return ValueOrdering.compareDoubles(first.values()[leftRow], second.values()[rightRow]);
    }
    if (left instanceof DecimalVector first
        && right instanceof DecimalVector second
        && first.scale() == second.scale()) {
      return Long.compare(first.unscaledValues()[leftRow], second.unscaledValues()[rightRow]);
    }
    return comparator.compare(left.getValue(leftRow), right.getValue(rightRow));
  }
}
