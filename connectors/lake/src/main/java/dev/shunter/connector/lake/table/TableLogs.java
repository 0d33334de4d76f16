package dev.shunter.connector.lake.table;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the logs of the table formats that are supported. */
public interface TableLogs {
  /**
   * Returns null if only the catalog may serve the table, or throws {@link UnservedTableException}.
   *
   * @param hasIcebergMetadata whether the directory has it, possibly beside the log of another
   *     format
   */
  @Nullable TableLog openLog(TableFormat.Root root, boolean hasIcebergMetadata);

  /** Returns the tables of the configured catalog, by their qualified names with slashes. */
  Map<String, TableLog> listCatalogTables();
}
