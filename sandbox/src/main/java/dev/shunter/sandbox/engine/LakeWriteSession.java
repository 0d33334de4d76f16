package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.duckdb.DuckDBConnection;

/** Stores each batch, which must be sorted and lie in one partition, as one Parquet object. */
record LakeWriteSession(LakeLayout.ObjectStore store) implements WriteSession {
  @Override
  public void insertRows(List<TableRows> batches) throws Exception {
    for (TableRows batch : batches) {
      putObject(batch);
    }
  }

  /** Overwrites the row's object, whose name derives from the first column. */
  @Override
  public void updateRow(TableRows row, String columnName) throws Exception {
    putObject(row);
  }

  private void putObject(TableRows batch) throws Exception {
    TableDefinition table = batch.table();
    String column = table.partitionColumn();
    String partition = column == null ? "" : column + "=" + batch.getFirstValue(column) + "/";
    Path file = Files.createTempFile("shunter-write-", ".parquet");
    try (DuckDBConnection connection = DuckDb.openInMemory()) {
      Sql.executeStatement(
          connection,
          "CREATE SCHEMA %s; %s; %s"
              .formatted(
                  Sql.quoteIdentifier(table.backend()),
                  table.formatCreateStatement(),
                  batch.formatInsert()));
      DuckDb.writeParquet(connection, "FROM " + table.getQuotedName(), file);
      store.putObject(
          "%s/%swritten-%s.parquet"
              .formatted(
                  table.name(), partition, batch.getFirstValue(table.columns().getFirst().name())),
          file);
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
