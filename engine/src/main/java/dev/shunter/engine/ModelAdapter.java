package dev.shunter.engine;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.UnreadableDataException;
import dev.shunter.model.Formats;
import dev.shunter.model.Model;
import dev.shunter.model.ModelClock;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.Observation;
import dev.shunter.model.codec.ModelCodec;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.model.codec.UnknownFormatException;
import dev.shunter.model.training.Trainer;
import java.util.List;
import java.util.function.Function;

/** Lets the cluster, which knows only bytes, train and replicate the model. */
public final class ModelAdapter implements ModelMachine<Model> {
  private final ModelClock clock = new ModelClock();

  @Override
  public int getNewestFormat() {
    return Formats.NEWEST;
  }

  @Override
  public Model createInitialModel() {
    return Model.EMPTY;
  }

  @Override
  public Model applyDelta(Model model, long version, byte[] delta) {
    Model updated = model.applyDelta(decodeBytes(delta, ModelCodec::decodeDelta));
    clock.observeModel(updated);
    return updated;
  }

  @Override
  public byte[] encodeModel(Model model, int writeFormat) {
    return ModelCodec.encodeDelta(model.toDelta());
  }

  @Override
  public Model decodeModel(byte[] encoded) {
    return Model.EMPTY.applyDelta(decodeBytes(encoded, ModelCodec::decodeDelta));
  }

  /** Answers depend on the facts of inferred schemas, so those are never dropped. */
  @Override
  public Model prepareRepublication(Model saved, Model current) {
    return saved.applyDelta(ModelDelta.create(current.schemaFacts(), current.formatVersion()));
  }

  @Override
  public byte[] train(Model current, List<byte[]> records, int writeFormat) {
    List<Observation> observations =
        records.stream()
            .map(record -> decodeBytes(record, ObservationCodec::decodeObservation))
            .toList();
    return ModelCodec.encodeDelta(
        Trainer.trainModel(current, observations, clock.getTime(current), writeFormat));
  }

  private static <T> T decodeBytes(byte[] bytes, Function<byte[], T> decoder) {
    try {
      return decoder.apply(bytes);
    } catch (UnknownFormatException exception) {
      throw new UnreadableDataException(String.valueOf(exception.getMessage()));
    }
  }
}
