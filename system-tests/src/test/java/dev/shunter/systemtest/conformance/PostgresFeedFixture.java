package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.CopySource;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ReplicatedPostgres;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * A primary with a standby, whose published table {@code app.item} the role {@code reader} copies.
 */
abstract class PostgresFeedFixture {
  static final String UPDATE = "UPDATE item SET n = n + 1 WHERE id = 1";

  ReplicatedPostgres servers;
  ConnectorHarness harness;
  CopySource source;
  FeedReplica replica;
  private Connection connection;

  @BeforeEach
  final void startServers() throws Exception {
    servers = new ReplicatedPostgres(SharedFixtures.createDirectory("feed"));
    connection = openConnection();
    executeStatement(
        """
        CREATE ROLE readers; CREATE ROLE reader LOGIN REPLICATION IN ROLE readers;
        CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO reader;
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO readers;
        CREATE TABLE item (id int PRIMARY KEY, n bigint, note text);
        INSERT INTO item SELECT id, 0 FROM generate_series(1, 10) id;
        CREATE PUBLICATION shunter FOR TABLE item
        """);
    replaceHarness(Map.of());
    replica = new FeedReplica(harness, "item");
  }

  @AfterEach
  final void stopServers() throws SQLException {
    harness.close();
    connection.close();
    servers.close();
  }

  final void replaceHarness(Map<String, Object> overrides) {
    if (harness != null) {
      harness.close();
    }
    Map<String, Object> keys =
        new HashMap<>(Map.of("type", "postgresql", "host", "127.0.0.1", "database", "postgres"));
    keys.putAll(Map.of("port", servers.primary.getPort(), "user", "reader", "schema", "app"));
    keys.putAll(overrides);
    harness = new ConnectorHarness("shop", keys).discoverTables();
    source = harness.getConnector().findCopySource();
  }

  final Connection openConnection() throws SQLException {
    Connection opened = servers.primary.openConnection();
    Sql.executeStatement(opened, "SET search_path = app, public");
    return opened;
  }

  final void executeStatement(String text) throws SQLException {
    Sql.executeStatement(connection, text);
  }

  final long queryLong(String query) {
    return Long.parseLong(
        Outcome.queryReference(connection, "SET jit = off", query).rows().getFirst());
  }

  final long countSlots() {
    return queryLong("SELECT count(*) FROM pg_replication_slots");
  }

  final void assertThatFeedResumes() throws Exception {
    replica = new FeedReplica(harness.discoverTables(), "item");
    executeStatement("INSERT INTO item (id) VALUES (-1); " + UPDATE);
    assertThat(replica.compareWithLoad()).isZero();
  }
}
