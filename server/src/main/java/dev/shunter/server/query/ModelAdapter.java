package dev.shunter.server.query;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.model.Model;
import dev.shunter.model.codec.ModelCodec;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.model.training.Trainer;
import java.util.List;

/** Lets the cluster, which knows only bytes, train and replicate the model. */
public final class ModelAdapter implements ModelMachine<Model> {
  @Override
  public int getNewestFormat() {
    return 2;
  }

  @Override
  public Model createInitialModel() {
    return Model.EMPTY;
  }

  @Override
  public Model applyDelta(Model model, long version, byte[] delta) {
    return model.applyDelta(ModelCodec.decodeDelta(delta));
  }

  @Override
  public byte[] encodeModel(Model model, int writeFormat) {
    return ModelCodec.encodeDelta(model.toDelta());
  }

  @Override
  public Model decodeModel(byte[] encoded) {
    return Model.EMPTY.applyDelta(ModelCodec.decodeDelta(encoded));
  }

  @Override
  public byte[] train(Model current, List<byte[]> records, int writeFormat) {
    return ModelCodec.encodeDelta(
        Trainer.trainModel(
            current, records.stream().map(ObservationCodec::decodeObservation).toList()));
  }
}
