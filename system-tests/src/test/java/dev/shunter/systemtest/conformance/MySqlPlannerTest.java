package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.MySqlServer;
import dev.shunter.systemtest.support.EmptyBackend;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A client's queries of MariaDB through a planner. */
final class MySqlPlannerTest {
  private static Sandbox sandbox;
  private static Connection writer;
  private static Connection client;

  @BeforeAll
  static void startSandbox() throws SQLException {
    sandbox =
        Sandbox.up(
            EmptyBackend.createOptions(BackendKind.ROW_STORE)
                .engines(Engines.MARIADB)
                .plannerCount(1)
                .build());
    writer = ((MySqlServer) sandbox.getBackendServer(EmptyBackend.NAME)).openConnection();
    client = DriverManager.getConnection(sandbox.getCluster().planners().getFirst().jdbcUrl());
  }

  @AfterAll
  static void stopSandbox() throws SQLException {
    try (Sandbox _ = sandbox;
        Connection _ = writer;
        Connection _ = client) {
      // All are closed, even if one of them was never created.
    }
  }

  @Test
  void followsTheChangesOfAnEnum() throws SQLException {
    Sql.executeStatement(
        writer,
        "CREATE TABLE store.jobs (id int, state enum('done', 'failed'), KEY (state)); INSERT INTO store.jobs VALUES (1, 'done'), (2, 'failed')");
    String query = "SELECT id FROM store.jobs WHERE state = 'failed'";
    assertThat(Sql.queryLong(client, query)).isEqualTo(2);
    Sql.executeStatement(writer, "ALTER TABLE store.jobs MODIFY state enum('failed', 'done')");
    assertThat(Sql.queryLong(client, query)).isEqualTo(2);
  }

  @Test
  void returnsTheCurrentColumnsWithALimitOfZero() throws SQLException {
    Sql.executeStatement(writer, "CREATE TABLE store.notes (id int)");
    assertThat(countColumns()).isEqualTo(1);
    Sql.executeStatement(writer, "ALTER TABLE store.notes ADD body text");
    assertThat(countColumns()).isEqualTo(2);
    Sql.executeStatement(writer, "DROP TABLE store.notes");
    assertThatThrownBy(MySqlPlannerTest::countColumns)
        .hasFieldOrPropertyWithValue("SQLState", "42P01");
  }

  @Test
  void refusesANativeQueryAsUnsupported() {
    assertThatThrownBy(
            () ->
                Sql.queryLong(
                    client, "SELECT n FROM store.native_query('SELECT 1 AS n') AS t(n int)"))
        .hasFieldOrPropertyWithValue("SQLState", "0A000")
        .hasMessageNotContaining("native_queries");
  }

  private static int countColumns() throws SQLException {
    try (Statement statement = client.createStatement();
        ResultSet result = statement.executeQuery("SELECT * FROM store.notes LIMIT 0")) {
      return result.getMetaData().getColumnCount();
    }
  }
}
