package dev.shunter.tables.workspace;

import com.google.common.collect.Lists;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Encodes batches as one Parquet file in memory. A record is a row index of the current batch. */
final class ParquetEncoder extends WriteSupport<Integer> {
  private static final class Builder extends ParquetWriter.Builder<Integer, Builder> {
    private final ParquetEncoder encoder;

    Builder(OutputFile file, ParquetEncoder encoder) {
      super(file);
      this.encoder = encoder;
    }

    @Override
    protected Builder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // The method is abstract.
    protected WriteSupport<Integer> getWriteSupport(Configuration configuration) {
      return encoder;
    }
  }

  private static final class MemoryFile extends PositionOutputStream implements OutputFile {
    private final FastByteArrayOutputStream content = new FastByteArrayOutputStream();

    @Override
    public long getPos() {
      return content.length;
    }

    @Override
    public void write(int value) {
      content.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      content.write(bytes, offset, length);
    }

    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }

  private final List<ParquetColumn> columns = new ArrayList<>();
  private Batch batch = new Batch(List.of(), 0);
  private @Nullable RecordConsumer output;

  private ParquetEncoder() {}

  static byte[] encodeFile(List<TableColumn> tableColumns, List<Batch> batches) throws IOException {
    ParquetEncoder encoder = new ParquetEncoder();
    for (TableColumn column : tableColumns) {
      int index = encoder.columns.size();
      encoder.columns.add(
          ParquetColumn.create(column, Lists.transform(batches, each -> each.getColumn(index))));
    }
    MemoryFile file = new MemoryFile();
    try (ParquetWriter<Integer> writer =
        new Builder(file, encoder).withCompressionCodec(CompressionCodecName.ZSTD).build()) {
      for (Batch batch : batches) {
        WorkMeter.chargeLoop(8L * batch.rowCount() * tableColumns.size());
        encoder.batch = batch;
        for (int row = 0; row < batch.rowCount(); row++) {
          writer.write(row);
        }
      }
    }
    return Arrays.copyOf(file.content.array, file.content.length);
  }

  @Override
  @SuppressWarnings("deprecation") // The method is abstract.
  public WriteContext init(Configuration configuration) {
    return new WriteContext(
        new MessageType("table", List.copyOf(Lists.transform(columns, ParquetColumn::field))),
        Map.of());
  }

  @Override
  public void prepareForWrite(RecordConsumer consumer) {
    output = consumer;
  }

  @Override
  public void write(Integer row) {
    RecordConsumer consumer = Objects.requireNonNull(output);
    consumer.startMessage();
    for (int index = 0; index < columns.size(); index++) {
      Vector vector = batch.getColumn(index);
      if (!vector.isNull(row)) {
        ParquetColumn column = columns.get(index);
        consumer.startField(column.field().getName(), index);
        column.writeValue(vector, row, consumer);
        consumer.endField(column.field().getName(), index);
      }
    }
    consumer.endMessage();
  }
}
