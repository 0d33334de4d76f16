package dev.shunter.connector.lake.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.text.Texts;
import java.util.ArrayList;
import java.util.List;

/**
 * Truncates the names of a table and its columns to the 63 bytes that SQL keeps of an identifier.
 */
public final class SqlNames {
  /** The handle of a table that clients see under other names. */
  private record RenamedHandle(Table storedTable) implements Table.Stored {
    private TableHandle getHandle() {
      return (TableHandle) requireNonNull(storedTable.handle());
    }

    @Override
    public boolean isStored() {
      return getHandle().isStored();
    }
  }

  private SqlNames() {}

  /** Returns {@code table} with the column names of its files. */
  public static Table getStoredTable(Table table) {
    return table.handle() instanceof RenamedHandle(Table storedTable) ? storedTable : table;
  }

  /**
   * Returns {@code table} with the names that clients see. Column names that would be equal end in
   * a hash of the whole name, so that none passes to another column when one is added or dropped.
   */
  static Table truncateNames(Table table) {
    Multiset<String> usedNames = HashMultiset.create();
    table.columns().forEach(column -> usedNames.add(Texts.truncateName(column.name())));
    List<TableColumn> columns = new ArrayList<>();
    for (TableColumn column : table.columns()) {
      String name = Texts.truncateName(column.name());
      if (!name.equals(column.name()) && usedNames.count(name) > 1) {
        for (int seed = 0; usedNames.contains(name); seed++) {
          name = appendHash(column.name(), seed);
        }
        usedNames.add(name);
      }
      columns.add(
          name.equals(column.name())
              ? column
              : new TableColumn(name, column.type(), column.isNullable()));
    }
    String tableName = Texts.truncateName(table.name());
    return columns.equals(table.columns()) && tableName.equals(table.name())
        ? table
        : new Table(
            table.backend(),
            table.schema(),
            tableName,
            List.copyOf(columns),
            table.primaryKey(),
            table.accessPaths(),
            new RenamedHandle(table));
  }

  private static String appendHash(String name, int seed) {
    String suffix =
        "_" + Hashing.murmur3_32_fixed(seed).hashString(name, UTF_8).toString().substring(0, 4);
    return Texts.truncateName(suffix + name).substring(suffix.length()) + suffix;
  }
}
