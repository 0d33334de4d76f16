package dev.shunter.connector.sql;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.ReadGuarantees.FailingRows;
import dev.shunter.core.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The handle of a table in a SQL engine.
 *
 * @param sqlName the quoted, qualified name
 * @param storageTypes the dialect's description of how each column is stored
 * @param kind the engine's name for the kind of table, such as a table engine
 */
public record SqlTable(String sqlName, List<String> storageTypes, String kind)
    implements Table.Stored, ReadGuarantees, ReadGuarantees.Handle {
  @Override
  public boolean isStored() {
    return kind.equals("table");
  }

  @Override
  public @Nullable ReadGuarantees findReadGuarantees() {
    return isStored() ? this : null;
  }

  /** Only a stand-in has this record as its handle, and it holds values of Shunter's types. */
  @Override
  public FailingRows getFailingRows(TableColumn column) {
    return FailingRows.NONE;
  }

  @Override
  public boolean isAlwaysPushed(Expression node) {
    return false;
  }
}
