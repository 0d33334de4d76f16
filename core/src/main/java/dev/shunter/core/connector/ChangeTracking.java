package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import java.util.List;

/** How a {@link CopySource} detects the changes of a table. Has value equality. */
public sealed interface ChangeTracking {
  /**
   * A feed reports each changed row. States are {@link TableState.Position}s.
   *
   * @param keyedTable the table that loads scan and whose columns a {@link RowChange} has: the
   *     discovered table, or one with further columns at the end, such as a hidden row id
   * @param keyColumnIndexes the columns of {@code keyedTable} that identify a row. They are never
   *     NULL, are unique after every single change, and are equal exactly if their boxed values are
   *     {@link java.util.Objects#deepEquals}. The first should be selective, and is smallest as an
   *     integer
   */
  record Rows(Table keyedTable, List<Integer> keyColumnIndexes) implements ChangeTracking {}

  enum Coarse implements ChangeTracking {
    /** The table is a set of immutable parts or files. States are {@link TableState.Parts}. */
    PARTS,
    /** Any change drops all copies of the table. States are {@link TableState.Version}s. */
    VERSION
  }
}
