package dev.shunter.connector.lake.parquet;

import dev.shunter.connector.lake.store.RangeBuffers;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads whole files row by row, for the metadata and the deletes of table formats. */
public final class RowReader {
  private RowReader() {}

  /** Returns the boxed values of each row, lazily by row group. A null field reads as NULL. */
  public static Stream<List<@Nullable Object>> streamRows(
      ParquetFile file, List<@Nullable FileColumn> fields, ReadScope scope) {
    return IntStream.range(0, file.getRowGroupCount())
        .filter(index -> file.getRowCount(index) > 0)
        .boxed()
        .flatMap(index -> streamRowGroup(file, index, fields, scope));
  }

  private static Stream<List<@Nullable Object>> streamRowGroup(
      ParquetFile file, int rowGroupIndex, List<@Nullable FileColumn> fields, ReadScope scope) {
    int rowCount = file.getRowCount(rowGroupIndex);
    BitSet rows = new BitSet();
    rows.set(0, rowCount);
    List<@Nullable Vector> vectors = new ArrayList<>();
    for (FileColumn field : fields) {
      if (field == null) {
        vectors.add(null);
      } else {
        field.requireSupported();
        RangeBuffers buffers = file.fetchRanges(field.getByteRanges(rowGroupIndex, rows), scope);
        vectors.add(
            field
                .openReader(rowGroupIndex, rows, buffers)
                .readRows(rows.stream().toArray(), rowCount));
      }
    }
    return IntStream.range(0, rowCount)
        .mapToObj(
            row -> {
              List<@Nullable Object> values = new ArrayList<>();
              vectors.forEach(vector -> values.add(vector == null ? null : vector.getValue(row)));
              return values;
            });
  }
}
