package dev.shunter.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.model.RowSample.Term;
import dev.shunter.model.codec.ModelCodec;
import dev.shunter.model.training.Trainer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** What format 3 adds to format 2, and the migration between them. */
class FormatTest {
  private static Model restoreCheckpoint(Model model) {
    return Model.EMPTY.applyDelta(ModelCodec.decodeDelta(ModelCodec.encodeDelta(model.toDelta())));
  }

  @Test
  void storedNanIsKeptInFormatTwoAndRemovedByTheMigration() {
    SiteCosts poisoned = SiteCosts.createPrior("sales");
    Arrays.fill(poisoned.unitNanos(), Float.NaN);
    ModelDelta stored = ModelDelta.create(SchemaFacts.NONE, 2);
    stored.sites().put(Hashes.hashText("sales"), poisoned);
    stored.factors().put(1L, new Factor(Float.NaN, 1, 0, 5));
    stored.factors().put(2L, new Factor(1, 1, 0, 5));
    Model model = restoreCheckpoint(Model.EMPTY.applyDelta(stored));
    assertThat(ModelCodec.encodeDelta(model.toDelta())).isEqualTo(ModelCodec.encodeDelta(stored));

    Model migrated = model.applyDelta(Trainer.trainModel(model, List.of(), 6, 3));
    assertThat(migrated.sites().toMap()).isEmpty();
    assertThat(migrated.factors().toMap()).containsOnlyKeys(2L);
    assertThat(restoreCheckpoint(migrated).formatVersion()).isEqualTo(3);
  }

  @Test
  void schemaFactsAccumulateAndSurviveACheckpoint() {
    ModelFixture fixture = new ModelFixture();
    fixture.train(Observation.create(1, SchemaFacts.create("events", List.of("b", "a"))));
    fixture.train(Observation.create(2, SchemaFacts.create("events", List.of("c", "a"))));
    assertThat(restoreCheckpoint(fixture.getModel()).schemaFacts().getFacts("events"))
        .containsExactly("a", "b", "c");
  }

  @Test
  void modelTimeIgnoresTheWallClocksOfObservations() {
    AtomicLong nanos = new AtomicLong(-5);
    ModelClock clock = new ModelClock(nanos::get);
    Model model = Model.EMPTY;
    assertThat(clock.getTime(model)).isEqualTo(1);
    RowSample sample = new RowSample(1, List.of(new Term(1, 1, 2, false)), 100, false);
    for (long wallTime : new long[] {Long.MAX_VALUE, 0, 86_400_000}) {
      nanos.addAndGet(1_000_000_000);
      Observation observation =
          new Observation(wallTime, false, List.of(), List.of(sample), List.of(), List.of());
      model =
          model.applyDelta(
              Trainer.trainModel(model, List.of(observation), clock.getTime(model), 3));
      assertThat(clock.getTime(model)).isEqualTo(model.time() + 1);
    }
    assertThat(model.factors().find(1).updateTime()).isEqualTo(3003);
  }
}
