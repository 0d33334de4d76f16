package dev.shunter.planner.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Named.named;

import dev.shunter.testing.KnownBug;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyDistributionTest {
  private static final int ROW_COUNT = 300_000;

  private int readCount;

  static Stream<Named<LongStream>> createKeys() {
    SplittableRandom random = new SplittableRandom(1);
    return Stream.of(
        named("dense", LongStream.range(0, ROW_COUNT)),
        named("hashed", random.longs(ROW_COUNT)),
        named("repeated", LongStream.range(0, ROW_COUNT).map(row -> row / 7)),
        named(
            "with outliers",
            LongStream.concat(
                LongStream.range(0, ROW_COUNT), LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE))),
        named(
            "in three clusters",
            LongStream.range(0, ROW_COUNT).map(row -> ((row % 3) << 40) + row / 3)),
        named("ever sparser", LongStream.range(0, ROW_COUNT).map(row -> row + row * row / 10_000)));
  }

  @ParameterizedTest
  @MethodSource("createKeys")
  void estimatesTheRowCountAndTheMedian(LongStream stream) {
    long[] keys = stream.sorted().toArray();
    KeyDistribution distribution = measureKeys(keys);
    long median = distribution.findQuantile(0.5);

    assertThat(distribution.estimateSize().rowCount()).isCloseTo(ROW_COUNT, withinPercentage(20));
    assertThat(Arrays.stream(keys).filter(key -> key < median).count())
        .isCloseTo(ROW_COUNT / 2, withinPercentage(20));
    assertThat(readCount).isLessThan(55);
  }

  @Test
  void estimatesATableThatTripledTwiceInDistantKeyRanges() {
    TableSize size = estimateClusters(9, ROW_COUNT);

    assertThat(size.rowCount()).isCloseTo(ROW_COUNT, withinPercentage(20));
    assertThat(size.logDeviation()).isLessThan(0.2f);
  }

  /** Only a growth of 1.5 times beyond the estimate's deviation replans a table's queries. */
  @Test
  @KnownBug(id = "WEB20", symptom = "the growth beyond the deviation")
  void detectsAThirdTriplingInDistantKeyRanges() {
    TableSize earlier = estimateClusters(9, ROW_COUNT);

    TableSize size = estimateClusters(27, 3 * ROW_COUNT);

    assertThat(size.rowCount() / Math.exp(size.logDeviation()) / earlier.rowCount())
        .as("the growth beyond the deviation")
        .isGreaterThanOrEqualTo(1.5);
  }

  @Test
  void countsASmallTableExactly() {
    assertThat(measureKeys(new long[] {-5, 3, 3, 1L << 50}).estimateSize())
        .isEqualTo(new TableSize(4, 0));
  }

  @Test
  void reportsTheUncertaintyOfManyClusters() {
    long[] keys = LongStream.range(0, ROW_COUNT).map(row -> ((row / 1000) << 20) + row).toArray();
    TableSize size = measureKeys(keys).estimateSize();
    assertThat(Math.abs(Math.log((double) size.rowCount() / ROW_COUNT)))
        .isLessThan(2 * size.logDeviation());
  }

  @Test
  void reportsALowerBoundIfOneKeyFillsARun() {
    TableSize size =
        measureKeys(LongStream.range(0, ROW_COUNT).map(row -> row / 1000).toArray()).estimateSize();
    assertThat(size.isLowerBound()).isTrue();
    assertThat(size.rowCount()).isLessThan(ROW_COUNT);
  }

  private TableSize estimateClusters(int clusterCount, int rowCount) {
    LongStream keys =
        LongStream.range(0, rowCount).map(row -> ((row % clusterCount) << 32) + row / clusterCount);
    return measureKeys(keys.sorted().toArray()).estimateSize();
  }

  private KeyDistribution measureKeys(long[] keys) {
    return new KeyDistribution(
        (low, high, isDescending) -> {
          readCount++;
          return IntStream.range(0, keys.length)
              .mapToLong(index -> keys[isDescending ? keys.length - 1 - index : index])
              .filter(key -> low <= key && key <= high)
              .limit(KeyDistribution.RUN_LENGTH)
              .toArray();
        },
        keys[0],
        keys[keys.length - 1]);
  }
}
