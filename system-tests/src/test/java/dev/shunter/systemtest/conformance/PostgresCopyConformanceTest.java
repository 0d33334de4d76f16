package dev.shunter.systemtest.conformance;

import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ReplicatedPostgres;
import dev.shunter.systemtest.support.Conditions;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PostgresCopyConformanceTest extends CopyConformance {
  private static ReplicatedPostgres servers;

  @BeforeAll
  static void startServers() throws SQLException {
    servers = new ReplicatedPostgres(SharedFixtures.createDirectory("copies"));
    servers.primary.executeStatement(
        "CREATE ROLE reader LOGIN REPLICATION; CREATE PUBLICATION shunter FOR ALL TABLES");
  }

  @AfterAll
  static void stopServers() {
    servers.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "owner"})
  void loadsTheTableAsRanges(String columnName) throws Exception {
    checkLoadByRanges(columnName);
  }

  @Override
  ConnectorHarness createTable(List<Item> items) throws Exception {
    servers.primary.executeStatement(
        """
        DROP TABLE IF EXISTS item; CREATE TABLE item (id bigint PRIMARY KEY, owner bigint, amount bigint, note text);
        CREATE INDEX ON item (owner); GRANT SELECT ON item TO reader; INSERT INTO item VALUES %s; ANALYZE item
        """
            .formatted(
                items.stream()
                    .map(PostgresCopyConformanceTest::formatRow)
                    .collect(Collectors.joining(","))));
    ConnectorHarness created =
        new ConnectorHarness(
                "shop",
                Map.of(
                    "type",
                    "postgresql",
                    "host",
                    "127.0.0.1",
                    "port",
                    servers.primary.getPort(),
                    "database",
                    "postgres",
                    "user",
                    "reader"))
            .discoverTables();
    Conditions.waitUntil(
        "the feed tracks the table",
        FeedReplica.TIMEOUT,
        () ->
            created.getConnector().findCopySource().findTracking(created.getTable("item"))
                instanceof ChangeTracking.Rows);
    return created;
  }

  @Override
  void commitWrites(List<Write> writes) throws SQLException {
    servers.primary.executeStatement(
        writes.stream()
            .map(PostgresCopyConformanceTest::formatWrite)
            .collect(
                Collectors.joining("; ", "SET synchronous_commit = off; BEGIN; ", "; COMMIT")));
  }

  @Override
  boolean hasTransactions() {
    return true;
  }

  @Override
  void truncateTable() throws SQLException {
    servers.primary.executeStatement("TRUNCATE item");
  }

  @Override
  void revokeAccess() throws SQLException {
    servers.primary.executeStatement("REVOKE SELECT ON item FROM reader");
  }

  @Override
  void changeDefinition() throws SQLException {
    servers.primary.executeStatement("ALTER TABLE item ALTER note TYPE text USING 'hidden'");
  }

  @Override
  void interruptFeed() throws SQLException {
    servers.primary.executeStatement(
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
  }

  private static String formatWrite(Write write) {
    if (write.before() == null) {
      return "INSERT INTO item VALUES " + formatRow(write.after());
    }
    String action =
        write.after() == null
            ? "DELETE FROM item"
            : "UPDATE item SET (id, owner, amount, note) = " + formatRow(write.after());
    return action + " WHERE id = " + write.before().id();
  }

  private static String formatRow(Item item) {
    return "(%d, %d, %d, %s)"
        .formatted(
            item.id(),
            item.owner(),
            item.amount(),
            item.note() == null ? null : Sql.quoteLiteral(item.note()));
  }
}
