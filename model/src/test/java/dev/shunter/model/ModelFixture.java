package dev.shunter.model;

import dev.shunter.model.codec.ModelCodec;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.model.training.Trainer;
import java.util.List;

/** Trains a model through the stored formats, one round per call, half a second apart. */
final class ModelFixture {
  private Model model = Model.EMPTY;
  private long time = 1_000_000;

  Model getModel() {
    return model;
  }

  void trainPlans(PlanSample... samples) {
    train(new Observation(time, false, List.of(samples), List.of(), List.of(), List.of()));
  }

  void trainRows(List<RowSample> samples) {
    train(new Observation(time, false, List.of(), samples, List.of(), List.of()));
  }

  void trainWork(List<WorkSample> samples) {
    train(new Observation(time, false, List.of(), List.of(), samples, List.of()));
  }

  void trainRowCount(String table, long rowCount) {
    TableStatistics probe =
        new TableStatistics(table, rowCount, 0, 0, rowCount, time, 5, List.of(), time, time);
    train(new Observation(time, false, List.of(), List.of(), List.of(), List.of(probe)));
  }

  void train(Observation observation) {
    Observation stored =
        ObservationCodec.decodeObservation(
            ObservationCodec.encodeObservation(observation, Formats.NEWEST));
    ModelDelta delta = Trainer.trainModel(model, List.of(stored), stored.time(), Formats.NEWEST);
    model = model.applyDelta(ModelCodec.decodeDelta(ModelCodec.encodeDelta(delta)));
    time += 500;
  }
}
