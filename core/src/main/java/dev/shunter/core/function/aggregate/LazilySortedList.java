package dev.shunter.core.function.aggregate;

import dev.shunter.core.concurrent.WorkMeter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;

/** A sorted view of codes, which it reorders by quickselect only as far as each read needs. */
final class LazilySortedList extends AbstractList<Object> {
  private final long[] codes;
  private final int size;
  private final LongFunction<Object> decoder;

  /** The indexes whose code is in its final position. */
  private final BitSet finalIndexes = new BitSet();

  LazilySortedList(LongArrayList codes, LongFunction<Object> decoder) {
    this.codes = codes.elements();
    this.decoder = decoder;
    size = codes.size();
    finalIndexes.set(size);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Object get(int index) {
    int low = finalIndexes.previousSetBit(index) + 1;
    int high = finalIndexes.nextSetBit(index) - 1;
    while (low < high) {
      WorkMeter.chargeLoop(high - low);
      long pivot = codes[ThreadLocalRandom.current().nextInt(low, high + 1)];
      int left = low;
      int right = high;
      while (left <= right) {
        while (codes[left] < pivot) {
          left++;
        }
        while (codes[right] > pivot) {
          right--;
        }
        if (left <= right) {
          LongArrays.swap(codes, left++, right--);
        }
      }
      low = index > right ? left : low;
      high = index < left ? right : high;
    }
    finalIndexes.set(index);
    return decoder.apply(codes[index]);
  }
}
