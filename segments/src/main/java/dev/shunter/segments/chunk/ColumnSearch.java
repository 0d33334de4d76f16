package dev.shunter.segments.chunk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a chunk whose keys in one column lie in {@code ranges}. */
record ColumnSearch(CodedKeys column, KeyRanges ranges) {
  private static final int RADIX_BIT_COUNT = 11;

  /** Returns the share of the column's codes that match: 0 only for no row, 1 only for all rows. */
  double estimateSelectivity() {
    long codeCount = 0;
    for (int index = ranges.findFirstRange(column.getMinimum()); isRelevant(index); index++) {
      codeCount +=
          column.countCodesUpTo(ranges.getHigh(index))
              - column.countCodesBelow(ranges.getLow(index));
    }
    long totalCount = column.getNullCode() + (column.hasNulls() ? 1 : 0);
    return codeCount == totalCount ? 1 : Math.min(0.999, (double) codeCount / totalCount);
  }

  /** Searches by bisection. {@code order} has the rows by code, or is null if they are sorted. */
  IntArrayList findRows(char @Nullable [] order, int rowCount) {
    IntArrayList rows = new IntArrayList();
    PackedLongs codes = column.getCodes();
    int position = 0;
    for (int index = ranges.findFirstRange(column.getMinimum()); isRelevant(index); index++) {
      long firstCode = column.countCodesBelow(ranges.getLow(index));
      long endCode = column.countCodesUpTo(ranges.getHigh(index));
      int end = rowCount;
      while (position < end) {
        int middle = (position + end) >>> 1;
        if (codes.get(order == null ? middle : order[middle]) < firstCode) {
          position = middle + 1;
        } else {
          end = middle;
        }
      }
      for (; position < rowCount; position++) {
        int row = order == null ? position : order[position];
        if (codes.get(row) >= endCode) {
          break;
        }
        rows.add(row);
      }
    }
    return rows;
  }

  /** Scans the blocks whose bounds permit a match. At least one code must match. */
  IntArrayList scanRows(int rowCount) {
    PackedLongs codes = column.getCodes();
    IntArrayList rows = new IntArrayList();
    CodeFilter filter = new CodeFilter(this, rowCount);
    long[] blockCodes = new long[PackedLongs.BLOCK_SIZE];
    int[] blockRows = new int[PackedLongs.BLOCK_SIZE];
    for (int start = 0; start < rowCount; start += PackedLongs.BLOCK_SIZE) {
      if (codes.getBlockCount() == 1 || mayMatchBlock(start / PackedLongs.BLOCK_SIZE)) {
        int count = Math.min(PackedLongs.BLOCK_SIZE, rowCount - start);
        codes.copyValues(start, count, blockCodes);
        int matchCount = filter.findMatches(blockCodes, count, blockRows);
        for (int index = 0; index < matchCount; index++) {
          blockRows[index] += start;
        }
        rows.addElements(rows.size(), blockRows, 0, matchCount);
      }
    }
    return rows;
  }

  /** Removes the entries of {@code rows} that do not match. At least one code must match. */
  void retainRows(IntArrayList rows) {
    int[] elements = rows.elements();
    CodeFilter filter = new CodeFilter(this, rows.size());
    long[] groupCodes = new long[Math.min(rows.size(), PackedLongs.BLOCK_SIZE)];
    int[] positions = new int[groupCodes.length];
    int retainedCount = 0;
    for (int start = 0; start < rows.size(); start += groupCodes.length) {
      int count = Math.min(groupCodes.length, rows.size() - start);
      column.getCodes().gatherValues(elements, start, count, groupCodes);
      int matchCount = filter.findMatches(groupCodes, count, positions);
      for (int index = 0; index < matchCount; index++) {
        elements[retainedCount++] = elements[start + positions[index]];
      }
    }
    rows.size(retainedCount);
  }

  /** Returns the rows in the order of their codes, by a radix sort. */
  char[] sortRows(int rowCount) {
    PackedLongs codes = column.getCodes();
    int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(column.getNullCode());
    char[] order = new char[rowCount];
    for (int row = 0; row < rowCount; row++) {
      order[row] = (char) row;
    }
    int digitMask = (1 << RADIX_BIT_COUNT) - 1;
    for (int shift = 0; shift < bitWidth; shift += RADIX_BIT_COUNT) {
      int[] starts = new int[digitMask + 2];
      for (int row = 0; row < rowCount; row++) {
        starts[1 + ((int) (codes.get(row) >>> shift) & digitMask)]++;
      }
      for (int digit = 0; digit <= digitMask; digit++) {
        starts[digit + 1] += starts[digit];
      }
      char[] sorted = new char[rowCount];
      for (char row : order) {
        sorted[starts[(int) (codes.get(row) >>> shift) & digitMask]++] = row;
      }
      order = sorted;
    }
    return order;
  }

  private boolean mayMatchBlock(int block) {
    PackedLongs codes = column.getCodes();
    long lastCode = Math.min(column.getNullCode() - 1, codes.getUpperBound(block));
    return codes.getMinimum(block) <= lastCode
        && ranges.overlapsRange(column.getKey(codes.getMinimum(block)), column.getKey(lastCode));
  }

  private boolean isRelevant(int rangeIndex) {
    return rangeIndex < ranges.getRangeCount() && ranges.getLow(rangeIndex) <= column.getMaximum();
  }
}
