package dev.shunter.connector.lake;

import dev.shunter.connector.lake.parquet.ColumnReader;
import dev.shunter.connector.lake.parquet.FieldSchema;
import dev.shunter.connector.lake.parquet.FileColumn;
import dev.shunter.connector.lake.parquet.MemoryCharge;
import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.connector.lake.store.RangeBuffers;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Where one file's values of a table column come from. */
sealed interface ColumnSource {
  ValueRange getFileRange();

  ValueRange getRowGroupRange(int rowGroupIndex);

  /** Returns a reader of the selected rows of a row group, whose bytes are in {@code buffers}. */
  ColumnReader openReader(
      int rowGroupIndex, BitSet rows, RangeBuffers buffers, MemoryCharge memory);

  /** A partition value, or the NULL of a column that the file lacks. */
  record Constant(Type type, @Nullable Object value) implements ColumnSource {
    @Override
    public ValueRange getFileRange() {
      return ValueRange.createConstant(value);
    }

    @Override
    public ValueRange getRowGroupRange(int rowGroupIndex) {
      return getFileRange();
    }

    @Override
    public ColumnReader openReader(
        int rowGroupIndex, BitSet rows, RangeBuffers buffers, MemoryCharge memory) {
      return (_, rowCount) -> createConstantVector(type, value, rowCount);
    }
  }

  /**
   * A column of the file.
   *
   * @param schema null for a plain Parquet table
   * @param conversion turns a batch of the file's type into the table's; null if they are the same
   */
  record Stored(FileColumn column, @Nullable FieldSchema schema, @Nullable ExactCast conversion)
      implements ColumnSource {
    @Override
    public ValueRange getFileRange() {
      return convertRange(column.getFileRange());
    }

    @Override
    public ValueRange getRowGroupRange(int rowGroupIndex) {
      return convertRange(column.getRowGroupRange(rowGroupIndex));
    }

    @Override
    public ColumnReader openReader(
        int rowGroupIndex, BitSet rows, RangeBuffers buffers, MemoryCharge memory) {
      ColumnReader reader = column.openReader(rowGroupIndex, rows, schema, buffers, memory);
      ExactCast cast = conversion;
      return cast == null
          ? reader
          : (rowIndexes, rowCount) -> cast.convertValues(reader.readRows(rowIndexes, rowCount));
    }

    /** Converts bounds like values, which is valid because widening preserves order. */
    ValueRange convertRange(ValueRange range) {
      if (conversion == null) {
        return range;
      }
      VectorBuilder bounds = new VectorBuilder(column.getType(), 2);
      bounds.appendValue(range.minimum());
      bounds.appendValue(range.maximum());
      Vector converted = conversion.convertBounds(bounds.build());
      return new ValueRange(
          converted.getValue(0), converted.getValue(1), range.canHaveNull(), range.canHaveValue());
    }
  }

  static Vector createConstantVector(Type type, @Nullable Object value, int rowCount) {
    VectorBuilder builder = new VectorBuilder(type, 1);
    builder.appendValue(value);
    return builder.build().gather(new int[rowCount], rowCount);
  }
}
