package dev.shunter.model.codec;

import dev.shunter.model.Observation;
import dev.shunter.model.RowSample;
import dev.shunter.model.RowSample.Term;
import dev.shunter.model.WorkSample;

/** The stored format of an observation. */
public final class ObservationCodec {
  private ObservationCodec() {}

  /** Omits what {@code formatVersion} cannot hold. */
  public static byte[] encodeObservation(Observation observation, int formatVersion) {
    BinaryWriter output = new BinaryWriter(formatVersion);
    output.writeCount(observation.time());
    output.writeBoolean(observation.isDiagnostic());
    output.writeList(observation.plans(), sample -> PlanCodec.writePlanSample(output, sample));
    output.writeList(observation.rowSamples(), sample -> writeRowSample(output, sample));
    output.writeList(observation.workSamples(), sample -> writeWorkSample(output, sample));
    output.writeList(observation.tables(), table -> TableStatisticsCodec.writeTable(output, table));
    SchemaFactsCodec.writeFacts(output, observation.schemaFacts());
    return output.toByteArray();
  }

  public static Observation decodeObservation(byte[] bytes) {
    BinaryReader input = new BinaryReader(bytes, "observation");
    return new Observation(
        input.readCount(),
        input.readBoolean(),
        input.readList(() -> PlanCodec.readPlanSample(input)),
        input.readList(() -> readRowSample(input)),
        input.readList(() -> readWorkSample(input)),
        input.readList(() -> TableStatisticsCodec.readTable(input)),
        SchemaFactsCodec.readFacts(input));
  }

  /** Half precision suffices for estimates, and keeps range widths from revealing literals. */
  private static void writeRowSample(BinaryWriter output, RowSample sample) {
    output.writeHalfFloat(sample.logPrior());
    output.writeList(
        sample.terms(),
        term -> {
          output.writeLong(term.key());
          output.writeHalfFloat(term.coefficient());
          output.writeHalfFloat(term.priorVariance());
          output.writeBoolean(term.isValueSpecific());
        });
    output.writeCount(sample.rowCount());
    output.writeBoolean(sample.isLowerBound());
  }

  private static RowSample readRowSample(BinaryReader input) {
    return new RowSample(
        input.readHalfFloat(),
        input.readList(
            () ->
                new Term(
                    input.readLong(),
                    input.readHalfFloat(),
                    input.readHalfFloat(),
                    input.readBoolean())),
        input.readCount(),
        input.readBoolean());
  }

  private static void writeWorkSample(BinaryWriter output, WorkSample sample) {
    output.writeText(sample.site());
    output.writeLong(sample.shapeKey());
    output.writeLong(sample.accessKey());
    output.writeCount(sample.features().length);
    for (float feature : sample.features()) {
      output.writeHalfFloat((float) Math.log1p(feature));
    }
    output.writeCount(sample.nanos());
    output.writeBoolean(sample.isLowerBound());
    if (output.getFormatVersion() >= 3) {
      output.writeHalfFloat(sample.session().workShare());
      output.writeCount(sample.session().snapshotNanos());
      output.writeBoolean(sample.session().isSnapshotLost());
    }
  }

  private static WorkSample readWorkSample(BinaryReader input) {
    String site = input.readText();
    long shapeKey = input.readLong();
    long accessKey = input.readLong();
    float[] features = new float[input.readSmallCount()];
    for (int index = 0; index < features.length; index++) {
      features[index] = (float) Math.expm1(input.readHalfFloat());
    }
    return new WorkSample(
        site,
        shapeKey,
        accessKey,
        features,
        input.readCount(),
        input.readBoolean(),
        input.getFormatVersion() >= 3
            ? new WorkSample.Session(input.readHalfFloat(), input.readCount(), input.readBoolean())
            : WorkSample.Session.SINGLE);
  }
}
