package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;

/** A directory of Parquet files. A commit replaces the one file that holds the written rows. */
final class LakeCopyConformanceTest extends CopyConformance {
  private static final long FILE_ROW_COUNT = 2000;

  @TempDir Path directory;
  private final SortedMap<Long, Item> itemsById = new TreeMap<>();

  @Override
  ConnectorHarness createTable(List<Item> items) throws Exception {
    items.forEach(item -> itemsById.put(item.id(), item));
    Files.createDirectory(directory.resolve("item"));
    writeAllFiles();
    return new ConnectorHarness(
            "store",
            Map.of(
                "type",
                "lake",
                "location",
                directory.toString(),
                "tables",
                Map.of(
                    "item", Map.of("primary_key", List.of("id"), "sorted_by", List.of("owner")))))
        .discoverTables();
  }

  @Override
  void commitWrites(List<Write> writes) throws Exception {
    for (Write write : writes) {
      if (write.before() != null) {
        itemsById.remove(write.before().id());
      }
      if (write.after() != null) {
        itemsById.put(write.after().id(), write.after());
      }
    }
    writeFile(0, "*");
  }

  @Override
  boolean hasTransactions() {
    return true;
  }

  @Override
  void truncateTable() throws Exception {
    long lastId = itemsById.lastKey();
    itemsById.clear();
    writeFiles(lastId, "*");
  }

  /** The tests may run as a user whom file permissions do not restrict. */
  @Override
  void revokeAccess() throws Exception {
    Files.move(directory.resolve("item"), directory.resolve("_hidden"));
  }

  @Override
  void changeDefinition() throws Exception {
    writeFiles(itemsById.lastKey(), "* REPLACE (length(note) AS note)");
  }

  @Override
  void interruptFeed() throws Exception {
    writeAllFiles();
  }

  private void writeAllFiles() throws Exception {
    writeFiles(itemsById.lastKey(), "*");
  }

  private void writeFiles(long lastId, String selectList) throws Exception {
    for (long firstId = 0; firstId <= lastId; firstId += FILE_ROW_COUNT) {
      writeFile(firstId, selectList);
    }
  }

  private void writeFile(long firstId, String selectList) throws Exception {
    Path rows =
        Files.write(
            directory.resolve("_rows.csv"),
            itemsById.subMap(firstId, firstId + FILE_ROW_COUNT).values().stream()
                .map(
                    item ->
                        "%d,%s,%d,%s"
                            .formatted(item.id(), item.owner(), item.amount(), item.note()))
                .toList());
    Path file = directory.resolve("_rows.parquet");
    try (Connection connection = DuckDb.openInMemory()) {
      Sql.executeStatement(
          connection,
          """
          COPY (SELECT %s FROM read_csv(%s, auto_detect = false, header = false, nullstr = 'null',
            columns = {id: 'BIGINT', owner: 'BIGINT', amount: 'BIGINT', note: 'TEXT'})) TO %s
          """
              .formatted(selectList, Sql.quoteLiteral(rows), Sql.quoteLiteral(file)));
    }
    Files.move(
        file,
        directory.resolve("item/part-" + firstId + ".parquet"),
        StandardCopyOption.ATOMIC_MOVE);
  }
}
