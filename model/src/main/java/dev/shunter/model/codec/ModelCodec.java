package dev.shunter.model.codec;

import dev.shunter.model.Factor;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.SiteTraffic;
import dev.shunter.model.WorkSummary;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The stored format of a model delta. A checkpoint is the delta from the empty model. */
public final class ModelCodec {
  private ModelCodec() {}

  public static byte[] encodeDelta(ModelDelta delta) {
    BinaryWriter output = new BinaryWriter(delta.formatVersion());
    writeEntries(output, delta.factors(), ModelCodec::writeFactor);
    writeEntries(output, delta.tables(), TableStatisticsCodec::writeTable);
    writeEntries(output, delta.sites(), ModelCodec::writeSite);
    writeEntries(output, delta.summaries(), ModelCodec::writeSummary);
    writeEntries(output, delta.histories(), PlanCodec::writeHistory);
    SchemaFactsCodec.writeFacts(output, delta.schemaFacts());
    return output.toByteArray();
  }

  public static ModelDelta decodeDelta(byte[] bytes) {
    BinaryReader input = new BinaryReader(bytes, "model");
    return new ModelDelta(
        readEntries(input, ModelCodec::readFactor),
        readEntries(input, TableStatisticsCodec::readTable),
        readEntries(input, ModelCodec::readSite),
        readEntries(input, ModelCodec::readSummary),
        readEntries(input, PlanCodec::readHistory),
        SchemaFactsCodec.readFacts(input),
        input.getFormatVersion());
  }

  private static <V> void writeEntries(
      BinaryWriter output, SortedMap<Long, V> entries, BiConsumer<BinaryWriter, V> valueWriter) {
    output.writeList(
        entries.entrySet(),
        entry -> {
          output.writeLong(entry.getKey());
          valueWriter.accept(output, entry.getValue());
        });
  }

  private static <V> SortedMap<Long, V> readEntries(
      BinaryReader input, Function<BinaryReader, V> valueReader) {
    SortedMap<Long, V> entries = new TreeMap<>();
    for (long remaining = input.readCount(); remaining > 0; remaining--) {
      entries.put(input.readLong(), valueReader.apply(input));
    }
    return entries;
  }

  private static void writeFactor(BinaryWriter output, Factor factor) {
    output.writeFloat(factor.mean());
    output.writeFloat(factor.variance());
    if (output.getFormatVersion() >= 3) {
      output.writeCount(factor.costMillis());
    }
    output.writeCount(factor.updateTime());
  }

  private static Factor readFactor(BinaryReader input) {
    return new Factor(
        input.readFloat(),
        input.readFloat(),
        input.getFormatVersion() >= 3 ? input.readCount() : 0,
        input.readCount());
  }

  private static void writeSite(BinaryWriter output, SiteCosts site) {
    output.writeText(site.name());
    output.writeFloats(site.unitNanos());
    output.writeFloats(site.logDeviations());
    output.writeFloat(site.logLoad());
    if (output.getFormatVersion() >= 3) {
      output.writeFloat(site.traffic().concurrency());
      output.writeFloat(site.traffic().compileNanos());
      output.writeFloat(site.traffic().snapshotLossCount());
      output.writeFloat(site.traffic().snapshotNanos());
    }
    output.writeCount(site.driftTime());
    output.writeCount(site.updateTime());
  }

  private static SiteCosts readSite(BinaryReader input) {
    return new SiteCosts(
        input.readText(),
        input.readFloats(),
        input.readFloats(),
        input.readFloat(),
        input.getFormatVersion() >= 3
            ? new SiteTraffic(
                input.readFloat(), input.readFloat(), input.readFloat(), input.readFloat())
            : SiteTraffic.NONE,
        input.readCount(),
        input.readCount());
  }

  private static void writeSummary(BinaryWriter output, WorkSummary summary) {
    output.writeLong(summary.siteKey());
    output.writeFloats(summary.features());
    output.writeFloat(summary.logNanos());
    if (output.getFormatVersion() >= 3) {
      output.writeFloat(summary.workShare());
    }
    output.writeCount(summary.roundCount());
    output.writeHalfFloat(summary.shift());
    output.writeBoolean(summary.isAlias());
    output.writeCount(summary.updateTime());
  }

  private static WorkSummary readSummary(BinaryReader input) {
    return new WorkSummary(
        input.readLong(),
        input.readFloats(),
        input.readFloat(),
        input.getFormatVersion() >= 3 ? input.readFloat() : 1,
        input.readSmallCount(),
        (int) input.readHalfFloat(),
        input.readBoolean(),
        input.readCount());
  }
}
