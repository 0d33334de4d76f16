package dev.shunter.sandbox.engine;

import java.sql.SQLException;
import java.util.List;

/**
 * A connection that commits small writes. A read that starts after a call returned must see its
 * write.
 */
public interface WriteSession extends AutoCloseable {
  /**
   * Inserts rows in one transaction; ClickHouse takes one table, and Neo4j and the lake commit each
   * table separately.
   */
  void insertRows(List<TableRows> batches) throws Exception;

  /** Sets {@code columnName} of a row that was inserted alone to its value in {@code row}. */
  void updateRow(TableRows row, String columnName) throws Exception;

  @Override
  default void close() throws SQLException {}
}
