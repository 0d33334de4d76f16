package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.parquet.FieldSchema;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.catalog.TableColumn;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** What a {@link TableLog} says about a data file. Columns are those of the table. Thread-safe. */
public interface LogEntry {
  /** Returns the column's statistics, without I/O. */
  ValueRange getRange(TableColumn column);

  /**
   * Returns the column's definition, or null if the log gives its value as {@link #getConstant}.
   */
  @Nullable FieldSchema findStoredField(TableColumn column);

  /** Returns the partition value or the default of a column that is not read from the file. */
  @Nullable Object getConstant(TableColumn column);

  /**
   * Returns a list that is equal, also by its {@code ValueDigest}, only for two entries which give
   * one file the same rows.
   */
  Object identifyRows();

  /** Returns the positions in the file of its deleted rows. */
  RoaringBitmap readDeletedRows(ParquetFile file, ReadScope scope);
}
