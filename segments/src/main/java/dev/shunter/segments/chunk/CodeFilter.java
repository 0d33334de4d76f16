package dev.shunter.segments.chunk;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tests the codes of a column against the ranges of a search, of which one must match a code. */
final class CodeFilter {
  /** Clearing this many bits of a bitmap takes less time than one search among the ranges. */
  private static final int BITS_PER_SEARCH = 256;

  private final ColumnSearch search;
  private final long firstCode;
  private final long lastCode;
  private final boolean isSingleRange;

  /** The matching codes from {@link #firstCode}, unless the rows are too few to repay it. */
  private final long @Nullable [] bitmap;

  /** Prepares the test of about {@code rowCount} codes. */
  CodeFilter(ColumnSearch search, int rowCount) {
    this.search = search;
    CodedKeys column = search.column();
    KeyRanges ranges = search.ranges();
    int firstRange = ranges.findFirstRange(column.getMinimum());
    int lastRange =
        Math.min(ranges.findFirstRange(column.getMaximum()), ranges.getRangeCount() - 1);
    if (ranges.getLow(lastRange) > column.getMaximum()) {
      lastRange--;
    }
    firstCode = column.countCodesBelow(ranges.getLow(firstRange));
    lastCode = column.countCodesUpTo(ranges.getHigh(lastRange)) - 1;
    isSingleRange = firstRange == lastRange;
    bitmap =
        isSingleRange
                || lastRange - firstRange > rowCount
                || lastCode - firstCode > (long) BITS_PER_SEARCH * rowCount
            ? null
            : createBitmap(firstRange, lastRange);
  }

  long getFirstCode() {
    return firstCode;
  }

  long getLastCode() {
    return lastCode;
  }

  /** Tests whether all codes from the first to the last match. */
  boolean isSingleRange() {
    return isSingleRange;
  }

  /** Stores the positions of the matches among {@code count} codes, and returns their number. */
  int findMatches(long[] codes, int count, int[] positions) {
    int matchCount = 0;
    // Matches are unpredictable, so these loops have no branches.
    for (int position = 0; position < count; position++) {
      positions[matchCount] = position;
      matchCount += (int) (~((codes[position] - firstCode) | (lastCode - codes[position])) >>> 63);
    }
    if (isSingleRange) {
      return matchCount;
    }
    int candidateCount = matchCount;
    matchCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int position = positions[index];
      positions[matchCount] = position;
      matchCount += countMatch(codes[position]);
    }
    return matchCount;
  }

  private int countMatch(long code) {
    if (bitmap == null) {
      return search.ranges().containsKey(search.column().getKey(code)) ? 1 : 0;
    }
    int bit = (int) (code - firstCode);
    return (int) (bitmap[bit >>> 6] >>> bit) & 1;
  }

  private long[] createBitmap(int firstRange, int lastRange) {
    BitSet bits = new BitSet((int) (lastCode - firstCode) + 2);
    for (int index = firstRange; index <= lastRange; index++) {
      bits.set(
          (int) (search.column().countCodesBelow(search.ranges().getLow(index)) - firstCode),
          (int) (search.column().countCodesUpTo(search.ranges().getHigh(index)) - firstCode));
    }
    // The array ends with the highest set bit.
    bits.set((int) (lastCode - firstCode) + 1);
    return bits.toLongArray();
  }
}
