package dev.shunter.connector.sql;

import dev.shunter.core.catalog.Table;
import java.util.List;

/**
 * The handle of a table in a SQL engine.
 *
 * @param sqlName the quoted, qualified name
 * @param storageTypes the dialect's description of how each column is stored
 * @param kind the engine's name for the kind of table, such as a table engine
 */
public record SqlTable(String sqlName, List<String> storageTypes, String kind)
    implements Table.Stored {
  @Override
  public boolean isStored() {
    return kind.equals("table");
  }
}
