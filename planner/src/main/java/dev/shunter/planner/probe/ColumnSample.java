package dev.shunter.planner.probe;

import dev.shunter.core.connector.Connector;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Vector;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import dev.shunter.planner.estimation.ColumnOrigin;
import dev.shunter.planner.estimation.ValueHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a column's statistics from runs of consecutive rows. Those are a fair sample only of a
 * column that is independent of the storage order, so the other kind is detected and extrapolated.
 */
public final class ColumnSample {
  private static final int MAXIMUM_FREQUENT_COUNT = 64;
  private static final int MINIMUM_FREQUENT_OCCURRENCES = 8;

  private static final double GRADUAL_DISTANCE_RATIO = 0.2;
  private static final int MINIMUM_SPAN_COUNT = 100;
  private static final int HISTOGRAM_INTERVAL_COUNT = 64;

  /** The range of some values without the outer 2% at each end. */
  private record Span(double low, double high) {
    static Span measureSpan(double[] values) {
      double[] sorted = Arrays.stream(values).sorted().toArray();
      int trimmedCount = sorted.length / 50;
      return new Span(sorted[trimmedCount], sorted[sorted.length - 1 - trimmedCount]);
    }
  }

  private final ColumnOrigin origin;
  private final ValueHasher hasher;
  private final List<Long> hashes = new ArrayList<>();
  private final Map<Long, Long> occurrences = new HashMap<>();
  private final DoubleSummaryStatistics range = new DoubleSummaryStatistics();
  private final List<Double> numbers = new ArrayList<>();
  private final boolean isSpread;
  private int nullCount;

  /** {@code isSpread} means that the runs reach from the table's first rows to its last. */
  public ColumnSample(ColumnOrigin origin, ValueHasher hasher, boolean isSpread) {
    this.isSpread = isSpread;
    this.origin = origin;
    this.hasher = hasher;
  }

  public int getColumnIndex() {
    return origin.columnIndex();
  }

  public void addValues(Vector vector, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      Object value = vector.getValue(row);
      if (value == null) {
        nullCount++;
      } else {
        long hash = hasher.hashValue(value);
        hashes.add(hash);
        occurrences.merge(hash, 1L, Long::sum);
        widenRange(value);
        if (value instanceof Number number && Double.isFinite(number.doubleValue())) {
          numbers.add(number.doubleValue());
        }
      }
    }
  }

  /** Ignores infinities and values that are not numbers. */
  private void widenRange(@Nullable Object value) {
    if (value instanceof Number number
        && Math.abs(number.doubleValue()) < (double) Long.MAX_VALUE) {
      range.accept(number.doubleValue());
    }
  }

  private boolean isOrdinal() {
    return ColumnOrigin.isOrdinal(origin.getColumn().type());
  }

  public ColumnStatistics buildStatistics(long tableRowCount) {
    double sampleRowCount = Math.max(1, hashes.size() + nullCount);
    double scale = Math.max(1, tableRowCount / sampleRowCount);
    boolean hasLocalValues = scale > 1 && repeatsOnlyNearby();
    // Values that each span several runs, such as partition keys, leave few others unseen.
    boolean isExtrapolated =
        hasLocalValues && !(isSpread && occurrences.size() < Connector.SAMPLE_RUN_COUNT);
    List<Map.Entry<Long, Long>> frequent =
        occurrences.entrySet().stream()
            .filter(
                entry ->
                    !isExtrapolated
                        && entry.getValue() * (scale > 1 ? 1 : 4) >= MINIMUM_FREQUENT_OCCURRENCES)
            .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
            .limit(MAXIMUM_FREQUENT_COUNT)
            .sorted(Map.Entry.comparingByKey())
            .toList();
    float[] fractions = new float[frequent.size()];
    for (int index = 0; index < fractions.length; index++) {
      fractions[index] = (float) (frequent.get(index).getValue() / sampleRowCount);
    }
    double distinctCount =
        isExtrapolated ? occurrences.size() * scale : estimateDistinctCount(scale);
    double[] values = numbers.stream().mapToDouble(Double::doubleValue).toArray();
    boolean isRangeGuessed = isOrdinal() && !isSpread && scale > 1 && isRising(values);
    double maximum = range.getMax();
    if (isRangeGuessed) {
      Span span = Span.measureSpan(values);
      maximum = Math.max(maximum, span.low() + (span.high() - span.low()) * scale);
    }
    // One value in the first rows says nothing about the others, least of all for a date.
    boolean hasRange = range.getCount() > 0 && (isSpread || scale == 1 || occurrences.size() > 1);
    if (hasRange && origin.getColumn().type().kind().getStorage() == TypeKind.Storage.LONG) {
      distinctCount = Math.min(distinctCount, maximum - range.getMin() + 1);
    }
    boolean isGradual = scale > 1 && changesGradually(values);
    boolean isClustered = isOrdinal() ? isGradual || isRangeGuessed : hasLocalValues;
    boolean hasHistogram =
        !isClustered
            && !isGradual
            && values.length >= MINIMUM_SPAN_COUNT
            && range.getMax() > range.getMin();
    return new ColumnStatistics(
        origin.nameHash(),
        distinctCount,
        (float) (nullCount / sampleRowCount),
        hasRange ? range.getMin() : Double.NaN,
        hasRange ? maximum : Double.NaN,
        frequent.stream().mapToLong(Map.Entry::getKey).toArray(),
        fractions,
        isClustered,
        hasHistogram ? computeHistogram(values) : new float[0]);
  }

  /** Counts equal intervals of the range, so that the model holds none of the values. */
  private float[] computeHistogram(double[] values) {
    float[] fractions = new float[HISTOGRAM_INTERVAL_COUNT + 1];
    for (double value : values) {
      double position = (value - range.getMin()) / (range.getMax() - range.getMin());
      fractions[
          1
              + Math.clamp(
                  (long) (position * HISTOGRAM_INTERVAL_COUNT), 0, HISTOGRAM_INTERVAL_COUNT - 1)]++;
    }
    for (int index = 1; index < fractions.length; index++) {
      fractions[index] = fractions[index - 1] + fractions[index] / values.length;
    }
    return fractions;
  }

  /** Tests whether adjacent values are far closer than arbitrary ones. */
  private static boolean changesGradually(double[] values) {
    if (values.length < MINIMUM_SPAN_COUNT) {
      return false;
    }
    SplittableRandom random = new SplittableRandom(0);
    return getMedianDistance(values, index -> index - 1)
        < GRADUAL_DISTANCE_RATIO * getMedianDistance(values, _ -> random.nextInt(values.length));
  }

  private static double getMedianDistance(double[] values, IntUnaryOperator partner) {
    return IntStream.range(1, values.length)
        .mapToDouble(index -> Math.abs(values[index] - values[partner.applyAsInt(index)]))
        .sorted()
        .toArray()[values.length / 2];
  }

  /** Tests whether the last quarter of the values lies above the first, apart from strays. */
  private static boolean isRising(double[] values) {
    int quarter = values.length / 4;
    return quarter >= MINIMUM_SPAN_COUNT
        && Span.measureSpan(Arrays.copyOf(values, quarter)).high()
            < Span.measureSpan(Arrays.copyOfRange(values, 3 * quarter, values.length)).low();
  }

  /** Takes the larger of two estimators that each err low: one on skew, one on unique values. */
  private double estimateDistinctCount(double scale) {
    double singletonCount = occurrences.values().stream().filter(count -> count == 1).count();
    double sampleCount = Math.max(1, hashes.size());
    double guaranteedError = occurrences.size() + (Math.sqrt(scale) - 1) * singletonCount;
    double jackknife =
        sampleCount * occurrences.size() / (sampleCount - singletonCount + singletonCount / scale);
    return Math.max(guaranteedError, jackknife);
  }

  /** Tests whether distant rows repeat values much less often than nearby rows do. */
  private boolean repeatsOnlyNearby() {
    if (occurrences.size() <= 2) {
      return origin.isIndexed();
    }
    int quarter = hashes.size() / 4;
    Set<Long> earlyValues = new HashSet<>();
    for (int index = 0; index < quarter; index += 2) {
      earlyValues.add(hashes.get(index));
    }
    int nearbyRepeatCount = 0;
    int distantRepeatCount = 0;
    for (int index = 1; index < quarter; index += 2) {
      nearbyRepeatCount += earlyValues.contains(hashes.get(index)) ? 1 : 0;
      distantRepeatCount += earlyValues.contains(hashes.get(hashes.size() - index)) ? 1 : 0;
    }
    return nearbyRepeatCount > 20 && 3 * distantRepeatCount < nearbyRepeatCount;
  }
}
