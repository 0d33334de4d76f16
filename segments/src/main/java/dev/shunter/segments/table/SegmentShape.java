package dev.shunter.segments.table;

import java.util.BitSet;

/** The rows and columns that a segment holds. */
public interface SegmentShape {
  Region getRegion();

  /** Returns the table columns, which are never modified. */
  BitSet getColumns();

  default boolean hasColumns(BitSet neededColumns) {
    BitSet columns = getColumns();
    for (int index = neededColumns.nextSetBit(0);
        index >= 0;
        index = neededColumns.nextSetBit(index + 1)) {
      if (!columns.get(index)) {
        return false;
      }
    }
    return true;
  }
}
