package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The PostgreSQL connector under unusual locales, encodings and grants. */
final class PostgresSetupTest {
  private static PostgresFixture server;

  @BeforeAll
  static void startServer() {
    server = new PostgresFixture();
  }

  @AfterAll
  static void stopServer() throws SQLException {
    server.close();
  }

  /** REL11. */
  @Test
  void detectsARestoreWithAnotherCollation() throws SQLException {
    String table = "CREATE TABLE names AS SELECT unnest(ARRAY['adam', 'Zoe']) AS name";
    String query = "SELECT name FROM names ORDER BY name LIMIT 1";
    server.executeStatement("CREATE DATABASE restored");
    server.executeIn("restored", table);
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "restored")).discoverTables()) {
      assertThat(harness.readRows(query)).containsExactly("Zoe");
      server.executeStatement("DROP DATABASE restored (FORCE)");
      server.executeStatement(
          "CREATE DATABASE restored TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
      server.executeIn("restored", table);
      assertThatThrownBy(() -> harness.readRows(query))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(harness.discoverTables().readRows(query)).containsExactly("Zoe");
    }
  }

  /** KA36, defined: text is ordered as in the reference, whose locale is C.UTF-8. */
  @Test
  void ordersTextByCodePointAndWarnsOfAnotherDefaultCollation() throws SQLException {
    server.executeStatement(
        "CREATE DATABASE english TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
    server.executeIn(
        "english", "CREATE TABLE names AS SELECT unnest(ARRAY['adam', 'Zoe']) AS name");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "english")).discoverTables()) {
      assertThat(harness.readRows("SELECT min(name) FROM names")).containsExactly("Zoe");
      assertThat(harness.readRows("SELECT name FROM names WHERE name < 'a'"))
          .containsExactly("Zoe");
      assertThat(harness.getConnector().discoverRelations(RelationFilter.ALL).warnings())
          .singleElement()
          .asString()
          .contains("min, max and ORDER BY");
    }
    try (ConnectorHarness harness = server.createHarness(Map.of())) {
      assertThat(harness.getConnector().discoverRelations(RelationFilter.ALL).warnings()).isEmpty();
    }
  }

  /** REL12. */
  @Test
  void countsCharactersInCastsWithoutAnEncoding() throws SQLException {
    server.executeStatement(
        "CREATE DATABASE legacy TEMPLATE template0 ENCODING 'SQL_ASCII' LOCALE_PROVIDER libc LOCALE 'C'");
    server.executeIn("legacy", "CREATE TABLE names AS SELECT '日本語です' AS name");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "legacy")).discoverTables()) {
      assertThat(harness.readRows("SELECT name::varchar(3) FROM names")).containsExactly("日本語");
      assertThat(harness.readRows("SELECT name::char(6) FROM names")).containsExactly("日本語です ");
      assertThat(harness.readRows("SELECT ARRAY[name]::varchar(3)[] FROM names"))
          .containsExactly("{日本語}");
    }
  }

  /** REL15. */
  @Test
  void readsNoSystemColumnWithAGrantOnSomeColumns() throws SQLException {
    server.executeStatement(
        """
        CREATE TABLE orders AS SELECT id, 'secret' AS note FROM generate_series(1, 100000) id;
        CREATE ROLE reader LOGIN;
        GRANT SELECT (id) ON orders TO reader
        """);
    try (ConnectorHarness harness =
            server.createHarness(Map.of("user", "reader")).discoverTables();
        BackendSession session = harness.openSession(false, 4)) {
      BoundFragment scan = harness.prepareQuery("SELECT id FROM orders");
      LongAdder rowCount = new LongAdder();
      scan.executeIn(session, 4, batch -> rowCount.add(batch.rowCount()));
      assertThat(rowCount.sum()).isEqualTo(100_000);
      assertThat(harness.getConnector().findCopySource().findTracking(harness.getTable("orders")))
          .isNull();
      assertThat(harness.getConnector().prepareRowEstimate(harness.getTable("orders"))).isNull();
    }
  }

  /** USER13. */
  @Test
  void findsTheTablesWhoseDefinitionHasChanged() throws SQLException {
    server.executeStatement(
        """
        CREATE TYPE mood AS ENUM ('a'); CREATE TYPE pair AS (a int);
        CREATE TABLE "Mood's" (m mood[], p pair, n int); CREATE TABLE unchanged (id int)""");
    try (ConnectorHarness harness = server.createHarness(Map.of())) {
      for (String change :
          List.of(
              "ALTER TABLE %s ADD added int",
              "ALTER TABLE %s ALTER n TYPE bigint",
              "ALTER TYPE mood ADD VALUE 'b'",
              "ALTER TYPE pair ADD ATTRIBUTE b int",
              "DROP TABLE %s")) {
        Table changed = harness.discoverTables().getTable("Mood's");
        Set<Table> tables = Set.of(changed, harness.getTable("unchanged"));
        assertThat(harness.getConnector().findChangedTables(tables)).isEmpty();
        server.executeStatement(change.formatted("\"Mood's\""));
        assertThat(harness.getConnector().findChangedTables(tables))
            .as(change)
            .containsExactly(changed);
      }
    }
  }

  /** USER20. */
  @Test
  void findsARelationByItsExposedName() throws SQLException {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      server.executeStatement("CREATE SCHEMA \"Late\"; CREATE TABLE \"Late\".\"A'b\" (id int)");
      Connector connector = harness.getConnector();
      assertThat(connector.mayHaveRelation("shop_Late", "A'b")).isTrue();
      assertThat(connector.mayHaveRelation("shop", "A'b")).isFalse();
      assertThat(connector.mayHaveRelation("shop_Late", "a'b")).isFalse();
      ExposedName existing = new ExposedName("shop_Late", "A'b");
      assertThat(
              connector.searchRelations(
                  Set.of(
                      existing, new ExposedName("shop", "A'b"), new ExposedName("shop", "{a,\"}"))))
          .containsExactly(existing);
    }
  }
}
