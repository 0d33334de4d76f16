package dev.shunter.segments.chunk;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.segments.chunk.ColumnEncoder.EncodedColumn;
import dev.shunter.segments.file.FileStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects rows and packs them into chunks, each in its own file on the heap. Not thread-safe. */
public final class ChunkBuilder {
  private static final int INITIAL_CAPACITY = 16;

  private final Table table;
  private final List<Integer> keyColumnIndexes;
  private final BitSet columns;
  private final int[] columnIndexes;
  private final Consumer<Chunk> sink;
  private VectorBuilder[] builders = {};
  private int rowCount;

  /** The chunks get {@code columns} of {@code table}, and can be searched by their row key. */
  public ChunkBuilder(
      Table table, List<Integer> keyColumnIndexes, BitSet columns, Consumer<Chunk> sink) {
    this.table = table;
    this.keyColumnIndexes = keyColumnIndexes;
    this.columns = columns;
    this.sink = sink;
    columnIndexes = columns.stream().toArray();
  }

  /** Appends the rows from {@code start} up to {@code end} of {@code vectors}, by table column. */
  public void appendRows(Vector[] vectors, int start, int end) {
    while (start < end) {
      int count = Math.min(end - start, Chunk.MAXIMUM_ROW_COUNT - rowCount);
      ensureBuilders(count);
      for (int index = 0; index < builders.length; index++) {
        builders[index].appendRange(vectors[columnIndexes[index]], start, count);
      }
      start += count;
      addRowCount(count);
    }
  }

  /** Appends the first {@code count} of {@code rows} of a chunk that has this builder's columns. */
  public void appendRows(Chunk chunk, int[] rows, int count) {
    Vector[] vectors = new Vector[table.columns().size()];
    for (int columnIndex : columnIndexes) {
      vectors[columnIndex] = chunk.gatherColumn(columnIndex, rows, count);
    }
    appendRows(vectors, 0, count);
  }

  /** Appends boxed {@code values}, by table column. */
  public void appendRow(@Nullable Object[] values) {
    ensureBuilders(1);
    for (int index = 0; index < builders.length; index++) {
      builders[index].appendValue(values[columnIndexes[index]]);
    }
    addRowCount(1);
  }

  /** Passes the rows so far to the sink. */
  public void flushRows() {
    if (rowCount > 0) {
      List<EncodedColumn> encodedColumns = new ArrayList<>(builders.length);
      for (int index = 0; index < builders.length; index++) {
        encodedColumns.add(
            ColumnEncoder.encodeVector(
                builders[index].build(), keyColumnIndexes.contains(columnIndexes[index])));
      }
      Chunk chunk =
          DataFileWriter.createFile(
                  FileStorage.IN_MEMORY,
                  table.toString(),
                  columns,
                  rowCount,
                  List.of(encodedColumns))
              .getChunk(0);
      builders = new VectorBuilder[0];
      rowCount = 0;
      sink.accept(chunk);
    }
  }

  private void ensureBuilders(int addedRowCount) {
    if (rowCount == 0) {
      builders = new VectorBuilder[columnIndexes.length];
      int capacity = Math.max(INITIAL_CAPACITY, addedRowCount);
      Arrays.setAll(
          builders,
          index -> new VectorBuilder(table.columns().get(columnIndexes[index]).type(), capacity));
    }
  }

  private void addRowCount(int addedRowCount) {
    rowCount += addedRowCount;
    if (rowCount == Chunk.MAXIMUM_ROW_COUNT) {
      flushRows();
    }
  }
}
