package dev.shunter.connector.sql.jdbc;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.sql.SqlTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.expression.Expression;
import org.jspecify.annotations.Nullable;

/** The handle of a table that a {@link JdbcConnector} reads. */
public record JdbcTable(SqlTable sqlTable)
    implements Table.Stored, ReadGuarantees, ReadGuarantees.Handle {
  public static SqlTable getSqlTable(Table table) {
    return ((JdbcTable) requireNonNull(table.handle())).sqlTable;
  }

  @Override
  public boolean isStored() {
    return sqlTable.isStored();
  }

  @Override
  public @Nullable ReadGuarantees findReadGuarantees() {
    return isStored() ? this : null;
  }

  /** The server's conversion of text to UTF-8 can fail, and so can {@link ResultDecoder}. */
  @Override
  public FailingRows getFailingRows(TableColumn column) {
    return switch (column.type().kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> FailingRows.NONE;
      case DATE, TIMESTAMP, TIMESTAMPTZ, BYTEA -> FailingRows.NONE;
      default -> FailingRows.ANY;
    };
  }

  @Override
  public boolean isAlwaysPushed(Expression node) {
    return false;
  }
}
