package dev.shunter.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.model.RowSample.Term;
import dev.shunter.model.codec.ModelCodec;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.model.training.Trainer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No observation makes the trainer fail, or emit an invalid entry. */
class ExtremeValueTest {
  private static final float[] FLOATS = {
    0,
    -1,
    1e-30f,
    1e18f,
    6e4f,
    -6e4f,
    Float.MIN_VALUE,
    Float.MAX_VALUE,
    Float.NaN,
    Float.POSITIVE_INFINITY,
    Float.NEGATIVE_INFINITY
  };
  private static final long[] LONGS = {0, 1, -1, Long.MAX_VALUE, Long.MIN_VALUE};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void everyLearnedValueStaysFinite() {
    for (int history = 0; history < 100; history++) {
      Model model = Model.EMPTY;
      for (int round = 1; round <= 100; round++) {
        Observation observation =
            new Observation(
                500L * round,
                false,
                List.of(),
                Stream.generate(this::drawRowSample).limit(8).toList(),
                Stream.generate(this::drawWorkSample).limit(8).toList(),
                List.of());
        ModelDelta delta =
            Trainer.trainModel(
                model,
                List.of(
                    ObservationCodec.decodeObservation(
                        ObservationCodec.encodeObservation(observation, Formats.NEWEST))),
                observation.time(),
                Formats.NEWEST);
        assertThat(delta.factors().values()).allMatch(ModelEntry::isValid);
        assertThat(delta.sites().values()).allMatch(ModelEntry::isValid);
        model = model.applyDelta(delta);
      }
      assertThat(model.summaries().toMap().values()).isNotEmpty().allMatch(ModelEntry::isValid);
    }
  }

  /** KC23: the steps of the cluster's leader, with every kind of sample, in every format. */
  @Test
  void trainsEveryObservation() {
    for (int history = 0; history < 300; history++) {
      int format = random.nextInt(Formats.OLDEST, Formats.NEWEST + 1);
      Model model = Model.EMPTY;
      for (int round = 1; round <= 100; round++) {
        List<Observation> observations =
            Stream.generate(this::drawObservation)
                .limit(random.nextInt(1, 4))
                .map(observation -> ObservationCodec.encodeObservation(observation, format))
                .map(ObservationCodec::decodeObservation)
                .toList();
        ModelDelta delta = Trainer.trainModel(model, observations, 60_000L * round, format);
        model = model.applyDelta(ModelCodec.decodeDelta(ModelCodec.encodeDelta(delta)));
      }
      Model restored =
          Model.EMPTY.applyDelta(ModelCodec.decodeDelta(ModelCodec.encodeDelta(model.toDelta())));
      assertThat(restored.histories().toMap()).isNotEmpty();
    }
  }

  private Observation drawObservation() {
    return new Observation(
        drawLong(),
        false,
        Stream.generate(this::drawPlanSample).limit(random.nextInt(8)).toList(),
        Stream.generate(this::drawRowSample).limit(random.nextInt(3)).toList(),
        Stream.generate(this::drawWorkSample)
            .limit(random.nextInt(3))
            .map(
                sample ->
                    sample.withSession(
                        new WorkSample.Session(drawFloat() / 10, drawLong(), random.nextBoolean())))
            .toList(),
        Stream.generate(this::drawTable).limit(random.nextInt(2)).toList(),
        SchemaFacts.create(
            "sales", List.of(SchemaFacts.formatRemoval("a"), "a" + random.nextInt(5), "")));
  }

  private PlanSample drawPlanSample() {
    int classKey = random.nextInt(10);
    return new PlanSample(
        classKey,
        classKey,
        random.nextInt(12),
        new byte[random.nextInt(3)],
        drawLong(),
        drawLong(),
        drawFloat(),
        random.nextInt(3) == 0,
        random.nextBoolean() ? 0 : random.nextInt(12),
        drawLong(),
        drawLong());
  }

  private TableStatistics drawTable() {
    var column =
        new TableStatistics.ColumnStatistics(
            drawLong(),
            drawFloat(),
            drawFloat(),
            drawFloat(),
            drawFloat(),
            new long[] {drawLong()},
            new float[] {drawFloat()},
            false,
            new float[random.nextInt(3)]);
    return new TableStatistics(
        "sales.t" + random.nextInt(3),
        drawLong(),
        drawFloat(),
        0,
        drawLong(),
        drawLong(),
        drawLong(),
        random.nextBoolean() ? List.of() : List.of(column),
        drawLong(),
        drawLong());
  }

  private RowSample drawRowSample() {
    List<Term> terms =
        Stream.generate(() -> new Term(random.nextInt(10), drawFloat(), drawFloat(), false))
            .limit(2)
            .toList();
    return new RowSample(drawFloat(), terms, drawLong(), random.nextBoolean());
  }

  private WorkSample drawWorkSample() {
    float[] features = new float[WorkFeature.COUNT];
    for (int count = random.nextInt(4); count > 0; count--) {
      features[random.nextInt(features.length)] = drawFloat();
    }
    return new WorkSample(
        "sales", random.nextInt(12), -1, features, drawLong(), random.nextInt(5) == 0);
  }

  private float drawFloat() {
    return random.nextBoolean() ? FLOATS[random.nextInt(FLOATS.length)] : random.nextFloat(10);
  }

  private long drawLong() {
    return random.nextBoolean() ? LONGS[random.nextInt(LONGS.length)] : 1L << random.nextInt(63);
  }
}
