package dev.shunter.tables.workspace;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.io.FastByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.io.api.PrimitiveConverter;

/** Decodes a file of {@link ParquetEncoder}. */
final class ParquetDecoder implements InputFile {
  private final byte[] content;

  private ParquetDecoder(byte[] content) {
    this.content = content;
  }

  /**
   * Returns the values of each column that {@code types} has an index for. All columns of a file
   * are divided into vectors at the same rows.
   */
  static Map<Integer, List<Vector>> decodeColumns(byte[] content, Map<Integer, Type> types)
      throws IOException {
    Map<Integer, List<Vector>> columns = new HashMap<>();
    try (ParquetFileReader reader = ParquetFileReader.open(new ParquetDecoder(content))) {
      List<ColumnDescriptor> descriptors = reader.getFileMetaData().getSchema().getColumns();
      while (reader.readNextRowGroup() instanceof PageReadStore pages) {
        types.forEach(
            (index, type) ->
                decodeColumn(
                    pages,
                    descriptors.get(index),
                    type,
                    columns.computeIfAbsent(index, _ -> new ArrayList<>())));
      }
    }
    return columns;
  }

  private static void decodeColumn(
      PageReadStore pages, ColumnDescriptor descriptor, Type type, List<Vector> vectors) {
    ParquetColumn column = new ParquetColumn(type, descriptor.getPrimitiveType());
    ColumnReader input =
        new ColumnReaderImpl(
            descriptor, pages.getPageReader(descriptor), new PrimitiveConverter() {}, null);
    for (long start = 0; start < pages.getRowCount(); start += Batch.TARGET_ROW_COUNT) {
      int rowCount = (int) Math.min(Batch.TARGET_ROW_COUNT, pages.getRowCount() - start);
      WorkMeter.chargeLoop(4L * rowCount);
      VectorBuilder values = new VectorBuilder(type, rowCount);
      for (int row = 0; row < rowCount; row++) {
        if (input.getCurrentDefinitionLevel() == 0) {
          values.appendNull();
        } else {
          column.readValue(input, values);
        }
        input.consume();
      }
      vectors.add(values.build());
    }
  }

  @Override
  public long getLength() {
    return content.length;
  }

  @Override
  public SeekableInputStream newStream() {
    FastByteArrayInputStream input = new FastByteArrayInputStream(content);
    return new DelegatingSeekableInputStream(input) {
      @Override
      public long getPos() {
        return input.position();
      }

      @Override
      public void seek(long position) {
        input.position(position);
      }
    };
  }
}
