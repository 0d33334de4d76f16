package dev.shunter.model.codec;

import dev.shunter.model.TableStatistics;
import dev.shunter.model.TableStatistics.ColumnStatistics;

/** The encoding of table statistics, in both observations and models. */
final class TableStatisticsCodec {
  /** Format 2 marks with this duration a row count that was guessed after a timeout. */
  private static final long TIMED_OUT_COUNT_MILLIS = 600_000;

  private static final float TIMED_OUT_LOG_DEVIATION = 2;

  private TableStatisticsCodec() {}

  static void writeTable(BinaryWriter output, TableStatistics table) {
    output.writeText(table.name());
    output.writeCount(table.rowCount());
    output.writeCount(table.epoch());
    output.writeCount(table.epochRowCount());
    output.writeCount(table.epochTime());
    output.writeCount(table.countMillis());
    if (output.getFormatVersion() >= 3) {
      output.writeFloat(table.logDeviation());
    }
    output.writeList(
        table.columns(),
        column -> {
          output.writeLong(column.nameHash());
          output.writeDouble(column.distinctCount());
          output.writeFloat(column.nullFraction());
          output.writeDouble(column.minimum());
          output.writeDouble(column.maximum());
          output.writeLongs(column.frequentHashes());
          output.writeFloats(column.frequentFractions());
          output.writeBoolean(column.isClustered());
          output.writeFloats(column.histogram());
        });
    output.writeCount(table.columnTime());
    output.writeCount(table.updateTime());
  }

  static TableStatistics readTable(BinaryReader input) {
    String name = input.readText();
    long rowCount = input.readCount();
    int epoch = input.readSmallCount();
    long epochRowCount = input.readCount();
    long epochTime = input.readCount();
    long countMillis = input.readCount();
    float logDeviation =
        input.getFormatVersion() >= 3
            ? input.readFloat()
            : countMillis < TIMED_OUT_COUNT_MILLIS ? 0 : TIMED_OUT_LOG_DEVIATION;
    return new TableStatistics(
        name,
        rowCount,
        logDeviation,
        epoch,
        epochRowCount,
        epochTime,
        countMillis,
        input.readList(
            () ->
                new ColumnStatistics(
                    input.readLong(),
                    input.readDouble(),
                    input.readFloat(),
                    input.readDouble(),
                    input.readDouble(),
                    input.readLongs(),
                    input.readFloats(),
                    input.readBoolean(),
                    input.readFloats())),
        input.readCount(),
        input.readCount());
  }
}
