package dev.shunter.sandbox.data;

import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.duckdb.DuckDBConnection;

/**
 * Derives new rows from one backend's existing rows, so that it works on any data.
 *
 * <p>Each copy shifts the integer primary keys of the growing tables, and the columns of the same
 * name that refer to them. Keys of other backends stay, so each of those gains matching rows.
 */
public final class DatasetGrower {
  private static final double MAXIMUM_FACTOR = 100;

  private final Dataset original;
  private final Dataset added;
  private final long keyGap;
  private final List<TableDefinition> tables;

  /**
   * @param original one backend's initial rows
   * @param addedDirectory holds all rows added so far, with no file for a table that has none
   * @param keyGap how many bigint keys stay unused below each copy
   */
  public DatasetGrower(Dataset original, Path addedDirectory, long keyGap) {
    this.keyGap = keyGap;
    this.original = original;
    added = new Dataset(original.schema(), addedDirectory);
    tables = original.getTables().stream().filter(table -> !table.isFixed()).toList();
  }

  public static void checkFactor(double factor) {
    if (!(factor >= 1 && factor <= MAXIMUM_FACTOR)) {
      throw new SandboxException("factor must be between 1 and 100, but is " + factor);
    }
  }

  /** Returns the growing tables, as files in {@code directory}. */
  public Dataset createOutput(Path directory) {
    return new Dataset(new DatasetSchema(original.schema().backends(), tables), directory);
  }

  /** Returns the tables that have grown, with all their added rows. */
  public Dataset getAddedRows() {
    List<TableDefinition> grownTables =
        tables.stream().filter(table -> Files.exists(added.getFile(table))).toList();
    return new Dataset(
        new DatasetSchema(original.schema().backends(), grownTables), added.directory());
  }

  /** Writes to {@code output} the rows that multiply the current row counts by {@code factor}. */
  public void deriveRows(double factor, Dataset output) throws SQLException {
    try (DuckDBConnection connection = DuckDb.openInMemory()) {
      Map<String, Long> sharedStrides = new HashMap<>();
      for (TableDefinition table : tables) {
        List<String> key = table.primaryKey();
        if (key.size() == 1 && table.getColumn(key.getFirst()).type().isInteger()) {
          sharedStrides.merge(
              key.getFirst(), measureStride(connection, table, key.getFirst()), Math::max);
        }
      }
      for (TableDefinition table : tables) {
        String query =
            formatCopyQuery(table, chooseStrides(connection, table, sharedStrides), factor);
        DuckDb.writeParquet(
            connection, Dataset.formatTypedQuery(table, query), output.getFile(table));
      }
    }
  }

  /** Appends rows that a backend has loaded to the files of added rows. */
  public void recordRows(Dataset rows) throws SQLException, IOException {
    LocalFiles.createDirectories(added.directory());
    try (DuckDBConnection connection = DuckDb.openInMemory()) {
      for (TableDefinition table : tables) {
        Path mergedFile = rows.directory().resolve("merged.parquet");
        DuckDb.writeParquet(connection, formatUnionWithAdded(rows, table), mergedFile);
        Files.move(mergedFile, added.getFile(table), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  private Map<String, Long> chooseStrides(
      DuckDBConnection connection, TableDefinition table, Map<String, Long> sharedStrides)
      throws SQLException {
    Map<String, Long> strides = new HashMap<>(sharedStrides);
    strides.keySet().retainAll(table.columns().stream().map(ColumnDefinition::name).toList());
    if (table.primaryKey().isEmpty()) {
      return strides;
    }
    for (String column : table.primaryKey()) {
      // An orphan key beyond the referenced table's range could collide with a shifted key.
      Long stride = strides.get(column);
      if (stride != null && measureStride(connection, table, column) <= stride) {
        return strides;
      }
    }
    String column =
        table.primaryKey().reversed().stream()
            .filter(name -> table.getColumn(name).type().isInteger())
            .findFirst()
            .orElseThrow(
                () ->
                    new SandboxException(
                        "cannot grow "
                            + table.getQualifiedName()
                            + ": its primary key has no integer column"));
    strides.put(column, measureStride(connection, table, column));
    return strides;
  }

  private long measureStride(DuckDBConnection connection, TableDefinition table, String column)
      throws SQLException {
    return (table.getColumn(column).type() == ColumnType.BIGINT ? keyGap : 0)
        + Sql.queryLong(
            connection,
            "SELECT max(%1$s) - least(min(%1$s), 1) + 1 FROM (%2$s)"
                .formatted(Sql.quoteIdentifier(column), formatUnionWithAdded(original, table)));
  }

  private String formatCopyQuery(TableDefinition table, Map<String, Long> strides, double factor) {
    String samplingColumn =
        table.primaryKey().isEmpty()
            ? table.columns().getFirst().name()
            : table.primaryKey().getFirst();
    List<String> copies = new ArrayList<>();
    for (int copyNumber = 1; copyNumber == 1 || copyNumber < factor; copyNumber++) {
      List<String> values = new ArrayList<>();
      for (ColumnDefinition column : table.columns()) {
        String name = Sql.quoteIdentifier(column.name());
        Long stride = strides.get(column.name());
        values.add(stride == null ? name : name + " + " + stride * copyNumber + " AS " + name);
      }
      copies.add(
          "SELECT %s FROM (%s) source WHERE hash(source.%s) %% 1000000 < %s"
              .formatted(
                  String.join(", ", values),
                  formatUnionWithAdded(original, table),
                  Sql.quoteIdentifier(samplingColumn),
                  Math.round((factor - copyNumber) * 1_000_000)));
    }
    return "(" + String.join(" UNION ALL ", copies) + ")";
  }

  private String formatUnionWithAdded(Dataset dataset, TableDefinition table) {
    return dataset.formatQuery(table)
        + (Files.exists(added.getFile(table)) ? " UNION ALL " + added.formatQuery(table) : "");
  }
}
