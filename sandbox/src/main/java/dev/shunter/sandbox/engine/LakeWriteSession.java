package dev.shunter.sandbox.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.support.Http;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Stores each insert, whose rows must lie in one partition, as one Parquet object. An update or
 * deletion overwrites the objects that hold its rows, which must lie in at most two partitions.
 */
record LakeWriteSession(Bucket bucket) implements WriteSession {
  /** The objects of a running lake. */
  interface Bucket extends LakeLayout.ObjectStore {
    /** Returns the keys directly in {@code directory}, which ends with a slash. */
    List<String> listKeys(String directory) throws Exception;

    String formatObjectUrl(String key);

    void deleteObject(String key) throws Exception;
  }

  @Override
  public void commitChanges(List<Change> changes, Acknowledgement acknowledgement)
      throws Exception {
    for (Change change : changes) {
      TableDefinition table = change.getTable();
      Path file = Files.createTempFile("shunter-write-", ".parquet");
      try (Connection connection = DuckDb.openInMemory()) {
        Sql.executeStatement(
            connection,
            "SET enable_external_file_cache = false; CREATE SCHEMA %s; %s"
                .formatted(Sql.quoteIdentifier(table.backend()), table.formatCreateStatement()));
        switch (change) {
          case Change.Insert insert -> addObject(connection, insert.rows(), file);
          case Change.Update update -> rewriteObjects(connection, update.filter(), change, file);
          case Change.Delete delete -> rewriteObjects(connection, delete.filter(), change, file);
        }
      } finally {
        Files.deleteIfExists(file);
      }
    }
  }

  private void addObject(Connection connection, TableRows rows, Path file) throws Exception {
    TableDefinition table = rows.table();
    String column = table.partitionColumn();
    Sql.executeStatement(connection, rows.formatInsert());
    LakeLayout.writeSortedFile(connection, table, "FROM " + table.getQuotedName(), file);
    String key = rows.getFirstValue(table.columns().getFirst().name()).toString();
    bucket.putObject(
        "%spart-%s.parquet"
            .formatted(
                formatDirectory(table, column == null ? "" : rows.getFirstValue(column)),
                UUID.nameUUIDFromBytes(key.getBytes(UTF_8))),
        file);
  }

  private void rewriteObjects(Connection connection, RowFilter filter, Change change, Path file)
      throws Exception {
    String name = filter.table().getQuotedName();
    String countQuery = "SELECT count(*) FROM " + name;
    for (String directory : listDirectories(filter)) {
      for (String key : bucket.listKeys(directory)) {
        Http.downloadFile(bucket.formatObjectUrl(key), file);
        Sql.executeStatement(
            connection,
            "DELETE FROM %1$s; INSERT INTO %1$s FROM read_parquet(%2$s)"
                .formatted(name, Sql.quoteLiteral(file)));
        if (Sql.queryLong(connection, countQuery + " WHERE " + filter.formatCondition()) == 0) {
          continue;
        }
        Sql.executeStatement(connection, change.formatSql());
        if (Sql.queryLong(connection, countQuery) == 0) {
          bucket.deleteObject(key);
        } else {
          LakeLayout.writeSortedFile(connection, filter.table(), "FROM " + name, file);
          bucket.putObject(key, file);
        }
      }
    }
  }

  private static List<String> listDirectories(RowFilter filter) {
    TableDefinition table = filter.table();
    return table.partitionColumn() == null
        ? List.of(formatDirectory(table, ""))
        : filter.ranges().stream()
            .filter(range -> range.columnName().equals(table.partitionColumn()))
            .flatMap(range -> Stream.of(range.low(), range.high()))
            .distinct()
            .map(value -> formatDirectory(table, value))
            .toList();
  }

  private static String formatDirectory(TableDefinition table, Object partitionValue) {
    String column = table.partitionColumn();
    return table.name() + "/" + (column == null ? "" : column + "=" + partitionValue + "/");
  }
}
