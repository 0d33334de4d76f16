package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.engine.ClickHouseServer;
import dev.shunter.sandbox.engine.ServerAddress;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.support.SharedFixtures;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

final class ClickHouseCopyConformanceTest extends CopyConformance {
  private static ClickHouseServer server;

  @BeforeAll
  static void startServer() throws Exception {
    server =
        new ClickHouseServer(
            new ServerAddress(
                "store",
                SharedFixtures.createDirectory("clickhouse"),
                "127.0.0.1",
                PortAllocator.allocateRange(1)),
            DatasetSchema.loadFreight());
    server.start();
    server.executeStatement("CREATE DATABASE store ENGINE = Atomic");
  }

  @AfterAll
  static void stopServer() {
    server.getProcess().kill();
  }

  @Override
  ConnectorHarness createTable(List<Item> items) throws Exception {
    server.executeStatement(
        "CREATE OR REPLACE TABLE store.item (id Int64, owner Nullable(Int64), amount Int64, note Nullable(String))"
            + " PARTITION BY id % 2 ORDER BY id SETTINGS min_bytes_for_wide_part = 10000");
    insertItems(items);
    return new ConnectorHarness(
            "store",
            Map.of(
                "type",
                "clickhouse",
                "host",
                "127.0.0.1",
                "port",
                server.getAddress().port(),
                "database",
                "store",
                "primary_keys",
                Map.of("item", List.of("id"))))
        .discoverTables();
  }

  @Override
  void commitWrites(List<Write> writes) throws Exception {
    Write write = writes.getFirst();
    Item item = write.after();
    if (write.before() == null) {
      insertItems(List.of(item));
    } else if (item == null) {
      server.executeStatement("DELETE FROM store.item WHERE id = " + write.before().id());
    } else {
      server.executeStatement(
          "ALTER TABLE store.item UPDATE owner = %s, amount = %d, note = %s WHERE id = %d SETTINGS mutations_sync = 1"
              .formatted(item.owner(), item.amount(), formatNote(item), item.id()));
    }
  }

  @Override
  boolean hasTransactions() {
    return false;
  }

  @Override
  void truncateTable() throws Exception {
    server.executeStatement("TRUNCATE TABLE store.item");
  }

  /** This server reads grants only at its start, so {@link ClickHouseCopyTest} restarts it. */
  @Override
  void revokeAccess() throws Exception {
    server.executeStatement("RENAME TABLE store.item TO store.hidden");
  }

  @Override
  void changeDefinition() throws Exception {
    server.executeStatement("ALTER TABLE store.item DROP COLUMN note");
    server.executeStatement("ALTER TABLE store.item ADD COLUMN note Nullable(String)");
  }

  @Override
  void interruptFeed() throws Exception {
    server.executeStatement("OPTIMIZE TABLE store.item FINAL");
  }

  private static void insertItems(List<Item> items) throws Exception {
    server.executeStatement(
        items.stream()
            .map(
                item ->
                    "(%d, %s, %d, %s)"
                        .formatted(item.id(), item.owner(), item.amount(), formatNote(item)))
            .collect(
                Collectors.joining(
                    ", ", "INSERT INTO store.item SETTINGS async_insert = 0 VALUES ", "")));
  }

  private static String formatNote(Item item) {
    return item.note() == null ? "NULL" : "'" + item.note() + "'";
  }
}
