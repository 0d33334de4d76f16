package dev.shunter.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.model.RowSample.Term;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import dev.shunter.model.codec.ModelCodec;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ModelTest {
  private final ModelFixture fixture = new ModelFixture();

  private static RowSample createSample(long rowCount, Term... terms) {
    return new RowSample((float) Math.log(10), List.of(terms), rowCount, false);
  }

  @Test
  void millionDistinctKeysStayWithinCapacityAndKeepTheNewest() {
    for (long round = 0; round < 20; round++) {
      fixture.trainRows(
          LongStream.range(round * 50_000, (round + 1) * 50_000)
              .mapToObj(key -> createSample(1000, new Term(Hashes.combine(key, 0), 1, 2, false)))
              .toList());
    }
    assertThat(fixture.getModel().factors().toMap().size()).isLessThanOrEqualTo(1 << 17);
    assertThat(fixture.getModel().factors().find(Hashes.combine(999_999, 0))).isNotNull();
    assertThat(fixture.getModel().factors().find(Hashes.combine(0, 0))).isNull();
  }

  @Test
  void checkpointRestoresAnEqualModel() {
    fixture.trainRows(List.of(createSample(1000, new Term(1, 1, 2, false))));
    fixture.trainRowCount("sales.orders", 1000);
    fixture.trainWork(
        List.of(
            new WorkSample(
                "sales", 1, 2, SiteCosts.createPrior("sales").unitNanos(), 9000, false)));
    fixture.trainPlans(new PlanSample(1, 2, 3, new byte[] {4}, 5000, 6000, 0, false, 0, 0, 0));
    byte[] checkpoint = ModelCodec.encodeDelta(fixture.getModel().toDelta());
    Model restored = Model.EMPTY.applyDelta(ModelCodec.decodeDelta(checkpoint));
    assertThat(restored.toDelta())
        .usingRecursiveComparison()
        .isEqualTo(fixture.getModel().toDelta());
    assertThat(ModelCodec.encodeDelta(restored.toDelta())).isEqualTo(checkpoint);
  }

  @Test
  void columnStatisticsSurviveTheStoredFormats() {
    ColumnStatistics column =
        new ColumnStatistics(
            1, 2, 0.5f, 3, 4, new long[] {5}, new float[] {0.25f}, true, new float[] {0, 0.75f, 1});
    TableStatistics probe =
        new TableStatistics("sales.orders", 9, 0, 0, 9, 1, 1, List.of(column), 1, 1);
    fixture.train(new Observation(1, false, List.of(), List.of(), List.of(), List.of(probe)));
    assertThat(fixture.getModel().tables().find(Hashes.hashText("sales.orders")).findColumn(1))
        .usingRecursiveComparison()
        .isEqualTo(column);
  }

  @Test
  void unknownFormatVersionIsRefused() {
    assertThatThrownBy(() -> ModelCodec.decodeDelta(new byte[] {99}))
        .hasMessageContaining("format version 99");
  }

  @Test
  void diagnosticRunTrainsNothing() {
    RowSample sample = createSample(1000, new Term(1, 1, 2, false));
    fixture.train(new Observation(1, true, List.of(), List.of(sample), List.of(), List.of()));
    assertThat(fixture.getModel().factors().toMap()).isEmpty();
  }

  @Test
  void onlyHotValueGetsItsOwnFactor() {
    Term shared = new Term(1, 1, 0.25f, false);
    for (long value = 100; value < 200; value++) {
      fixture.trainRows(List.of(createSample(8 + value % 5, shared, new Term(value, 1, 2, true))));
    }
    fixture.trainRows(List.of(createSample(50_000, shared, new Term(7, 1, 2, true))));
    assertThat(fixture.getModel().factors().toMap()).containsOnlyKeys(1L, 7L);
    assertThat(10 * Math.exp(fixture.getModel().factors().find(7).mean()))
        .isBetween(10_000.0, 50_000.0);
    assertThat(Math.exp(fixture.getModel().factors().find(1).mean())).isBetween(0.8, 1.5);
  }

  @Test
  void epochChangesOnlyWhenTheRowCountDrifts() {
    long key = Hashes.hashText("sales.orders");
    fixture.trainRowCount("sales.orders", 1000);
    fixture.trainRowCount("sales.orders", 1300);
    assertThat(fixture.getModel().tables().find(key).epoch()).isEqualTo(1);
    fixture.trainRowCount("sales.orders", 1600);
    assertThat(fixture.getModel().tables().find(key).epoch()).isEqualTo(2);
  }
}
