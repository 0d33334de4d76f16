package dev.shunter.planner.probe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import dev.shunter.planner.estimation.ColumnOrigin;
import dev.shunter.planner.estimation.ValueHasher;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnSampleTest {
  private static final int SAMPLE_ROW_COUNT = 2000;
  private static final long TABLE_ROW_COUNT = 1_000_000;
  private static final ValueHasher HASHER = new ValueHasher(new byte[16]);

  private static ColumnSample createSample(
      Type type, boolean isSpread, IntFunction<Object> values) {
    Table table =
        new Table(
            "b",
            "b",
            "t",
            List.of(new TableColumn("c", type, false)),
            List.of(),
            List.of(List.of(0)),
            null);
    ColumnSample sample = new ColumnSample(ColumnOrigin.create(table, 0), HASHER, isSpread);
    Object[] rows = IntStream.range(0, SAMPLE_ROW_COUNT).mapToObj(values).toArray();
    sample.addValues(new ObjectVector(rows, rows.length), rows.length);
    return sample;
  }

  @Test
  void risingColumnIsClusteredDespiteStrayValues() {
    ColumnSample sample =
        createSample(Type.BIGINT, false, row -> row % 500 == 0 ? TABLE_ROW_COUNT : row);
    assertThat(sample.buildStatistics(TABLE_ROW_COUNT).isClustered()).isTrue();
  }

  @Test
  void rangeOfARisingColumnIsExtrapolatedUnlessItWasMeasured() {
    ColumnSample guessed = createSample(Type.BIGINT, false, row -> (long) row);
    assertThat(guessed.buildStatistics(TABLE_ROW_COUNT).maximum()).isBetween(0.9e6, 1.1e6);

    ColumnSample measured = createSample(Type.BIGINT, true, row -> 150L * (row + 1));
    assertThat(measured.buildStatistics(TABLE_ROW_COUNT).maximum()).isEqualTo(300_000);
  }

  @Test
  void runsFromSeveralPartsOfTheRangeAreClustered() {
    ColumnSample sample = createSample(Type.BIGINT, false, row -> row / 100 % 4 * 250_000L + row);
    assertThat(sample.buildStatistics(TABLE_ROW_COUNT).isClustered()).isTrue();
  }

  @Test
  void scatteredColumnGetsAHistogram() {
    ColumnSample sample =
        createSample(
            Type.BIGINT, false, row -> (long) Math.pow(new SplittableRandom(row).nextInt(1000), 2));
    ColumnStatistics statistics = sample.buildStatistics(TABLE_ROW_COUNT);
    assertThat(statistics.isClustered()).isFalse();
    assertThat(statistics.getShareBelow(0.25)).isBetween(0.46, 0.54);
    assertThat(statistics.getShareBelow(1)).isBetween(0.999, 1.001);
  }

  @Test
  void partitionKeyHasTheFrequenciesOfASpreadSample() {
    ColumnSample sample = createSample(Type.TEXT, true, row -> "month" + row / 200);
    ColumnStatistics statistics = sample.buildStatistics(TABLE_ROW_COUNT);
    assertThat(statistics.isClustered()).isTrue();
    assertThat(statistics.distinctCount()).isEqualTo(10);
    assertThat(statistics.findFraction(HASHER.hashValue("month7"))).isBetween(0.099, 0.101);
  }
}
