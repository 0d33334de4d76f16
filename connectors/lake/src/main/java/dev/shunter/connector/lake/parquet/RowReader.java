package dev.shunter.connector.lake.parquet;

import dev.shunter.connector.lake.store.RangeBuffers;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.vector.Batch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads whole files or chunks value by value, for metadata, deletes and indexes. */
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

  /** Returns the boxed values of a whole chunk, decoding one batch at a time. */
  static Stream<@Nullable Object> streamValues(
      FileColumn field, int rowGroupIndex, RangeBuffers buffers, MemoryCharge memory) {
    BitSet rows = selectAllRows(field.getFile().getRowCount(rowGroupIndex));
    ColumnReader reader = field.openReader(rowGroupIndex, rows, null, buffers, memory);
    return IntStream.iterate(
            0, start -> start < rows.length(), start -> start + Batch.TARGET_ROW_COUNT)
        .mapToObj(
            start ->
                IntStream.range(start, Math.min(rows.length(), start + Batch.TARGET_ROW_COUNT))
                    .toArray())
        .map(indexes -> reader.readRows(indexes, indexes.length))
        .flatMap(
            vector ->
                IntStream.range(0, vector.size()).<@Nullable Object>mapToObj(vector::getValue));
  }

  private static Stream<List<@Nullable Object>> streamRowGroup(
      ParquetFile file, int rowGroupIndex, List<@Nullable FileColumn> fields, ReadScope scope) {
    BitSet rows = selectAllRows(file.getRowCount(rowGroupIndex));
    MemoryCharge memory = new MemoryCharge();
    List<@Nullable Iterator<@Nullable Object>> columns = new ArrayList<>();
    for (FileColumn field : fields) {
      if (field == null) {
        columns.add(null);
      } else {
        field.requireSupported();
        RangeBuffers buffers = file.fetchRanges(field.getByteRanges(rowGroupIndex, rows), scope);
        columns.add(streamValues(field, rowGroupIndex, buffers, memory).iterator());
      }
    }
    return rows.stream()
        .mapToObj(
            _ -> {
              List<@Nullable Object> values = new ArrayList<>();
              columns.forEach(column -> values.add(column == null ? null : column.next()));
              return values;
            })
        .onClose(memory::close);
  }

  public static BitSet selectAllRows(int rowCount) {
    BitSet rows = new BitSet(rowCount);
    rows.set(0, rowCount);
    return rows;
  }
}
