package dev.shunter.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.model.WorkSample.Session;
import dev.shunter.model.codec.ModelCodec;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.model.training.Trainer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficLearningTest {
  private static final long ROUND_MILLIS = 500;

  private Model model = Model.EMPTY;

  @Test
  void priceFollowsTheShortStatementsThatRunAtOnce() {
    trainRounds(200, List.of(createSample(1, 500)));
    assertThat(getSite().traffic().getPrice()).isBetween(0.25, 0.3);

    trainRounds(200, Collections.nCopies(200, createSample(2, 5)));
    assertThat(getSite().traffic().concurrency()).isBetween(1.9f, 2.1f);
    assertThat(getSite().traffic().getPrice()).isBetween(1.2, 1.3);

    trainRounds(200, List.of(createSample(2, 5)));
    assertThat(getSite().traffic().getPrice()).isBetween(0.25, 0.3);
  }

  @Test
  void compilationIsLearnedAndRaisesNoUnitCost() {
    for (int shape = 0; shape < 30; shape++) {
      trainRounds(1, List.of(createSample(shape, 43)));
      trainRounds(1, List.of(createSample(shape, 3)));
    }
    for (int shape = 30; shape < 50; shape++) {
      trainRounds(1, List.of(createSample(shape, 43)));
    }
    assertThat(getSite().traffic().compileNanos()).isBetween(35e6f, 45e6f);
    assertThat(getSite().unitNanos()[WorkFeature.STATEMENT.ordinal()]).isBetween(2e6f, 4e6f);
  }

  @Test
  void lostSnapshotsAndSharedStatementsAreLearned() {
    WorkSample kept = createSample(1, 5).withSession(new Session(0.25f, 10_000_000, false));
    WorkSample lost = createSample(1, 5).withSession(new Session(0.25f, 10_000_000, true));
    trainRounds(200, List.of(kept, kept, kept, kept, kept, kept, kept, kept, kept, lost));

    assertThat(getSite().traffic().getSnapshotSurvival(10e6)).isBetween(0.89, 0.93);
    assertThat(getSite().traffic().getSnapshotSurvival(300e6)).isLessThan(0.1);
    assertThat(model.summaries().find(1).workShare()).isBetween(0.24f, 0.26f);
  }

  private SiteCosts getSite() {
    return model.sites().find(Hashes.hashText("graph"));
  }

  private static WorkSample createSample(long shape, long millis) {
    float[] features = new float[WorkFeature.COUNT];
    features[WorkFeature.STATEMENT.ordinal()] = 1;
    return new WorkSample("graph", shape, -1, features, millis * 1_000_000, false);
  }

  /** Passes each observation and delta through its stored format. */
  private void trainRounds(int roundCount, List<WorkSample> samples) {
    Observation observation =
        ObservationCodec.decodeObservation(
            ObservationCodec.encodeObservation(
                new Observation(0, false, List.of(), List.of(), samples, List.of()),
                Formats.NEWEST));
    for (int round = 0; round < roundCount; round++) {
      ModelDelta delta =
          Trainer.trainModel(
              model, List.of(observation), model.time() + ROUND_MILLIS, Formats.NEWEST);
      model = model.applyDelta(ModelCodec.decodeDelta(ModelCodec.encodeDelta(delta)));
    }
  }
}
