package dev.shunter.segments.chunk;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Finds the rows of a chunk whose keys in one column lie in {@code ranges}. */
record ColumnSearch(CodedKeys column, KeyRanges ranges) {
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

  /** Returns the matching rows. At least one code must match. */
  IntArrayList findRows(int rowCount) {
    return column.isSorted() ? bisectRows(rowCount) : scanRows(rowCount);
  }

  private IntArrayList bisectRows(int rowCount) {
    IntArrayList rows = new IntArrayList();
    PackedLongs codes = column.getCodes();
    int end = 0;
    for (int index = ranges.findFirstRange(column.getMinimum()); isRelevant(index); index++) {
      int start =
          codes.findFirstAtLeast(column.countCodesBelow(ranges.getLow(index)), end, rowCount);
      end = codes.findFirstAtLeast(column.countCodesUpTo(ranges.getHigh(index)), start, rowCount);
      rows.ensureCapacity(rows.isEmpty() ? end - start : 0);
      for (int row = start; row < end; row++) {
        rows.add(row);
      }
    }
    return rows;
  }

  private IntArrayList scanRows(int rowCount) {
    CodeFilter filter = new CodeFilter(this, 0);
    long[] matches = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    int matchCount = 0;
    for (int word = 0; word < matches.length; word++) {
      int start = word * Long.SIZE;
      matches[word] =
          column
              .getCodes()
              .matchValues(
                  start,
                  Math.min(Long.SIZE, rowCount - start),
                  filter.getFirstCode(),
                  filter.getLastCode());
      matchCount += Long.bitCount(matches[word]);
    }
    int[] elements = new int[matchCount];
    int count = 0;
    for (int word = 0; word < matches.length; word++) {
      for (long bits = matches[word]; bits != 0; bits &= bits - 1) {
        elements[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    IntArrayList rows = IntArrayList.wrap(elements);
    if (!filter.isSingleRange()) {
      retainRows(rows);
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

  private boolean isRelevant(int rangeIndex) {
    return rangeIndex < ranges.getRangeCount() && ranges.getLow(rangeIndex) <= column.getMaximum();
  }
}
