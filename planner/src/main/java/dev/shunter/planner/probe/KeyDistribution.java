package dev.shunter.planner.probe;

import com.google.common.math.LongMath;
import com.google.common.primitives.UnsignedLong;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/**
 * The rows along an indexed integer or time, interpolated between a bounded number of short runs of
 * keys. Each run splits the interval whose row count is the least certain.
 */
public final class KeyDistribution {
  public static final int RUN_LENGTH = 128;

  /** Each cluster of keys takes about six splits. Evenly spread keys take two or three in all. */
  private static final int MAXIMUM_SPLIT_COUNT = 64;

  /** The exact middle would hit evenly spaced clusters of keys, and miss the gaps between them. */
  private static final double SPLIT_POSITION = 0.46;

  /** An interval may be empty although both its neighbors are dense, so none may dominate. */
  private static final double MAXIMUM_UNREAD_SHARE = 0.5;

  /**
   * No interval is split once the highest possible row count is within this ratio of the lowest.
   */
  private static final double SUFFICIENT_RATIO = 1.3;

  /** Reads an index. */
  @FunctionalInterface
  public interface KeyReader {
    /** Returns the first {@link #RUN_LENGTH} keys from {@code low} to {@code high}, inclusive. */
    long[] readKeys(long low, long high, boolean isDescending);
  }

  /**
   * The keys from {@code low} to {@code high}, all of which were read.
   *
   * @param peakDensity the rows per key without the empty intervals at the run's ends
   */
  private record Run(long low, long high, int rowCount, double peakDensity) {
    double getMeanDensity() {
      return rowCount / getWidth(low, high);
    }
  }

  /** The keys from {@code low} to {@code high}, with bounds on their rows. */
  private record Interval(long low, long high, double minimumCount, double maximumCount) {
    double getUncertainty() {
      return SUFFICIENT_RATIO * maximumCount - minimumCount;
    }
  }

  private final KeyReader reader;
  private final SortedSet<Run> runs = new TreeSet<>(Comparator.comparingLong(Run::low));

  /** Whether one key has more rows than a run. */
  private boolean isSaturated;

  private double latestDensity = 1;

  /** Measures the keys from {@code minimum} to {@code maximum}, which are the ends of the index. */
  public KeyDistribution(KeyReader reader, long minimum, long maximum) {
    this.reader = reader;
    Run first = readRun(minimum, maximum, false);
    if (first.high < maximum) {
      readRun(first.high + 1, maximum, true);
    }
    for (int splitCount = 0; splitCount < MAXIMUM_SPLIT_COUNT && !isSaturated; splitCount++) {
      Interval next =
          listUnreadIntervals().stream()
              .max(Comparator.comparingDouble(Interval::getUncertainty))
              .orElse(null);
      double maximumCount = sumRows(Interval::maximumCount);
      if (next == null
          || (next.maximumCount < MAXIMUM_UNREAD_SHARE * maximumCount
              && maximumCount < SUFFICIENT_RATIO * sumRows(Interval::minimumCount))) {
        return;
      }
      splitInterval(next);
    }
  }

  public TableSize estimateSize() {
    double minimumCount = sumRows(Interval::minimumCount);
    double logRatio = Math.log1p(sumRows(Interval::maximumCount)) - Math.log1p(minimumCount);
    return isSaturated
        ? TableSize.createLowerBound(runs.stream().mapToLong(Run::rowCount).sum())
        : new TableSize(Math.round(minimumCount * Math.exp(logRatio / 2)), (float) (logRatio / 2));
  }

  /** Returns the key below which {@code share} of the rows are expected. */
  public long findQuantile(double share) {
    double remainingCount = share * sumRows(Interval::maximumCount);
    for (Interval interval : listIntervals()) {
      if (remainingCount < interval.maximumCount) {
        return interpolateKey(interval, remainingCount / interval.maximumCount);
      }
      remainingCount -= interval.maximumCount;
    }
    return runs.getLast().high;
  }

  private void splitInterval(Interval interval) {
    long middle = interpolateKey(interval, SPLIT_POSITION);
    Run run = readRun(middle, interval.high, false);
    // The middle lies in a gap, whose start a bisection would take many steps to find.
    if (2 * run.getMeanDensity() <= run.peakDensity && middle > interval.low) {
      readRun(interval.low, middle - 1, true);
    }
  }

  private Run readRun(long low, long high, boolean isDescending) {
    // An engine without an ordered index sorts the whole range, so a narrow one is tried first.
    long width = (long) (2 * RUN_LENGTH / latestDensity);
    long farEnd = isDescending ? low : high;
    long end =
        Math.clamp(
            isDescending
                ? LongMath.saturatedSubtract(high, width)
                : LongMath.saturatedAdd(low, width),
            low,
            high);
    long[] keys =
        reader.readKeys(isDescending ? end : low, isDescending ? high : end, isDescending);
    if (keys.length < RUN_LENGTH / 2 && end != farEnd) {
      end = farEnd;
      keys = reader.readKeys(low, high, isDescending);
    }
    if (keys.length == RUN_LENGTH) {
      // The last key may have further rows, so the run ends before it if it can.
      long last = keys[RUN_LENGTH - 1];
      isSaturated |= keys[0] == last;
      keys = keys[0] == last ? keys : Arrays.stream(keys).filter(key -> key != last).toArray();
      end = keys[0] == last ? last : last + (isDescending ? 1 : -1);
    }
    // The first keys may be outliers, which would hide the density at the unread side.
    double peakDensity =
        keys.length == 0
            ? 0
            : Math.max(getDensity(keys, 0, end), getDensity(keys, keys.length / 2, end) / 2);
    Run run =
        new Run(isDescending ? end : low, isDescending ? high : end, keys.length, peakDensity);
    runs.add(run);
    latestDensity = keys.length == 0 ? latestDensity : peakDensity;
    return run;
  }

  private List<Interval> listUnreadIntervals() {
    List<Interval> intervals = new ArrayList<>();
    Run left = runs.getFirst();
    for (Run right : runs) {
      if (left.high < right.low && left.high + 1 < right.low) {
        double width = getWidth(left.high + 1, right.low - 1);
        intervals.add(
            new Interval(
                left.high + 1,
                right.low - 1,
                width * Math.min(left.getMeanDensity(), right.getMeanDensity()),
                width * Math.max(left.peakDensity, right.peakDensity)));
      }
      left = right;
    }
    return intervals;
  }

  private List<Interval> listIntervals() {
    List<Interval> intervals = listUnreadIntervals();
    runs.forEach(run -> intervals.add(new Interval(run.low, run.high, run.rowCount, run.rowCount)));
    intervals.sort(Comparator.comparingLong(Interval::low));
    return intervals;
  }

  private double sumRows(ToDoubleFunction<Interval> rowCount) {
    return listIntervals().stream().mapToDouble(rowCount).sum();
  }

  private static double getDensity(long[] keys, int startIndex, long end) {
    long start = keys[startIndex];
    return (keys.length - startIndex) / getWidth(Math.min(start, end), Math.max(start, end));
  }

  /** The offset is added in halves, since it can exceed the range of a long. */
  private static long interpolateKey(Interval interval, double share) {
    long halfOffset = (long) (share * (getWidth(interval.low, interval.high) - 1) / 2);
    return Math.min(interval.high, LongMath.saturatedAdd(interval.low + halfOffset, halfOffset));
  }

  private static double getWidth(long low, long high) {
    return 1 + UnsignedLong.fromLongBits(high - low).doubleValue();
  }
}
