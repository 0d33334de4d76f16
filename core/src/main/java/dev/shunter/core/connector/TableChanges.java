package dev.shunter.core.connector;

import java.util.List;

/** The result of {@link CopySource#readChanges}. */
public sealed interface TableChanges {
  TableChanges NONE = new Rows(List.of());

  /**
   * The changes of exactly the transactions that the later position sees and the earlier does not.
   * Those of one key are in the order in which they happened.
   */
  record Rows(List<RowChange> changes) implements TableChanges {}

  enum Gap implements TableChanges {
    /** The feed has not reached the later position. The store keeps its copies and asks again. */
    LATE,
    /**
     * The changes will never be known: after TRUNCATE, DDL, a failover, a lost feed, or a
     * transaction or an interval that the log does not hold. The store drops the table's copies.
     */
    RESET
  }
}
