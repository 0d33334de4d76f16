package dev.shunter.segments.chunk;

import java.util.Arrays;

/** An immutable set of {@link SearchKeys search keys}: ascending, disjoint, closed ranges. */
public final class KeyRanges {
  public static final KeyRanges NONE = new KeyRanges(new long[0], new long[0], 0);

  private final long[] lows;
  private final long[] highs;
  private final int rangeCount;

  private KeyRanges(long[] lows, long[] highs, int rangeCount) {
    this.lows = lows;
    this.highs = highs;
    this.rangeCount = rangeCount;
  }

  public static KeyRanges createRange(long low, long high) {
    return low > high ? NONE : new KeyRanges(new long[] {low}, new long[] {high}, 1);
  }

  /** Creates a set of ascending, disjoint ranges, and takes over both arrays. */
  public static KeyRanges createFromRanges(long[] lows, long[] highs) {
    return new KeyRanges(lows, highs, lows.length);
  }

  /** Creates the set of the first {@code count} of {@code keys}, and takes over that array. */
  public static KeyRanges createFromKeys(long[] keys, int count) {
    Arrays.sort(keys, 0, count);
    long[] highs = new long[count];
    int rangeCount = 0;
    for (int index = 0; index < count; index++) {
      long key = keys[index];
      if (rangeCount == 0 || (key != highs[rangeCount - 1] && key - 1 != highs[rangeCount - 1])) {
        keys[rangeCount++] = key;
      }
      highs[rangeCount - 1] = key;
    }
    return new KeyRanges(keys, highs, rangeCount);
  }

  public int getRangeCount() {
    return rangeCount;
  }

  public long getLow(int index) {
    return lows[index];
  }

  public long getHigh(int index) {
    return highs[index];
  }

  /** Returns the index of the first range that ends at or after {@code key}, or the range count. */
  public int findFirstRange(long key) {
    int index = Arrays.binarySearch(highs, 0, rangeCount, key);
    return index < 0 ? -index - 1 : index;
  }

  /**
   * Returns the number of ranges that overlap the closed range from {@code low} to {@code high}.
   */
  int countRanges(long low, long high) {
    int last = findFirstRange(high);
    return last - findFirstRange(low) + (last < rangeCount && lows[last] <= high ? 1 : 0);
  }

  public boolean containsKey(long key) {
    return overlapsRange(key, key);
  }

  public boolean overlapsRange(long low, long high) {
    int index = findFirstRange(low);
    return index < rangeCount && lows[index] <= high;
  }

  /** Takes time in proportion to this set and to the part of {@code other} within its bounds. */
  public KeyRanges intersectWith(KeyRanges other) {
    if (rangeCount == 0) {
      return this;
    }
    int otherIndex = other.findFirstRange(lows[0]);
    long[] newLows =
        new long[rangeCount + other.findFirstRange(highs[rangeCount - 1]) - otherIndex + 1];
    long[] newHighs = new long[newLows.length];
    int count = 0;
    int index = 0;
    while (index < rangeCount && otherIndex < other.rangeCount) {
      newLows[count] = Math.max(lows[index], other.lows[otherIndex]);
      newHighs[count] = Math.min(highs[index], other.highs[otherIndex]);
      count += newLows[count] <= newHighs[count] ? 1 : 0;
      if (highs[index] < other.highs[otherIndex]) {
        index++;
      } else {
        otherIndex++;
      }
    }
    return new KeyRanges(newLows, newHighs, count);
  }
}
