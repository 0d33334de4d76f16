package dev.shunter.systemtest.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** Compares created tables with those of a real PostgreSQL, which is also the backend "store". */
@Timeout(300)
class CreatedTableTest {
  private static final Pattern LINE_CONTEXT = Pattern.compile("^COPY \\w+, line \\d+");

  private static Sandbox sandbox;
  private static PostgresServer postgres;

  @BeforeAll
  static void startSandbox() throws SQLException {
    sandbox =
        Sandbox.up(
            SharedFixtures.createEmptySandboxOptions(
                    "tables", Map.of("store", BackendKind.ROW_STORE))
                .build());
    postgres =
        Iterables.getOnlyElement(Iterables.filter(sandbox.getServers(), PostgresServer.class));
    try (Connection backend = postgres.openConnection()) {
      Sql.executeStatement(
          backend,
          """
          CREATE TABLE store.items (id int PRIMARY KEY, label text);
          INSERT INTO store.items SELECT g, 'item ' || g FROM generate_series(1, 200000) g;
          CREATE TYPE store.status AS ENUM ('paid', 'open');
          CREATE TABLE store.bills (id int, status store.status);
          INSERT INTO store.bills VALUES (1, 'open'), (2, 'paid')""");
    }
  }

  @AfterAll
  static void stopSandbox() {
    sandbox.close();
  }

  @ParameterizedTest
  @CsvSource({"TEMP, extended", "TEMP, simple", "'', extended"})
  void matchesPostgres(String persistence, String queryMode) throws Exception {
    String script =
        Files.readString(
            LocalFiles.getHomeDirectory()
                .resolve("system-tests/src/test/resources/tables/statements.txt"));
    SoftAssertions assertions = new SoftAssertions();
    for (String section : Iterables.skip(Splitter.on("\n\n").split(script.strip()), 1)) {
      try (Connection expected = postgres.openConnection();
          Connection actual = openConnection("&preferQueryMode=" + queryMode)) {
        for (String line : section.replace("{TEMP}", persistence).lines().toList()) {
          assertions.assertThat(runLine(actual, line)).as(line).isEqualTo(runLine(expected, line));
        }
      }
    }
    assertions.assertAll();
  }

  @Test
  void sendsTheKeysOfATemporaryTableToTheBackend() throws SQLException {
    try (Connection connection = openConnection("")) {
      Sql.executeStatement(
          connection,
          "CREATE TEMP TABLE ids AS SELECT g * 1000 AS id FROM generate_series(1, 50) g");
      String query = "SELECT max(label) FROM ids JOIN store.items USING (id)";
      assertThat(Queries.readValue(connection, query)).isEqualTo("item 9000");
      assertThat(Queries.readValue(connection, "EXPLAIN (FORMAT JSON) " + query))
          .containsAnyOf("= ANY", "unnest($1)");
    }
  }

  @Test
  void writesBatchesOfBoundParameters() throws SQLException {
    try (Connection connection = openConnection("")) {
      Sql.executeStatement(connection, "CREATE TEMP TABLE t (id serial, n int UNIQUE, v text)");
      try (java.sql.PreparedStatement insert =
          connection.prepareStatement("INSERT INTO t (n, v) VALUES (?, ?)", new String[] {"id"})) {
        for (int number = 1; number <= 10_000; number++) {
          insert.setInt(1, number);
          insert.setString(2, number % 2 == 0 ? null : "'; DROP TABLE t; --");
          insert.addBatch();
        }
        assertThat(insert.executeBatch()).hasSize(10_000).containsOnly(1);
        assertThat(insert.getGeneratedKeys().next()).isTrue();
      }
      assertThat(Queries.readRows(connection, "SELECT sum(id), count(v) FROM t WHERE id = n"))
          .containsExactly(List.of("50005000", "5000"));
    }
  }

  private static Connection openConnection(String properties) throws SQLException {
    return DriverManager.getConnection(
        sandbox.getCluster().planners().getFirst().jdbcUrl() + properties);
  }

  /** Returns the labelled rows, the row count, or the SQLSTATE and the line of COPY. */
  private static String runLine(Connection connection, String line) throws Exception {
    try (Statement statement = connection.createStatement()) {
      if (line.contains(" <<")) {
        String[] parts = line.split(" << ?", 2);
        byte[] data = parts[1].translateEscapes().getBytes(ISO_8859_1);
        // Messages of three bytes split every construct of the formats.
        return "COPY "
            + connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(parts[0], new ByteArrayInputStream(data), 3);
      }
      return statement.execute(line)
          ? formatRows(statement.getResultSet())
          : "count " + statement.getUpdateCount();
    } catch (PSQLException error) {
      String context = Objects.requireNonNull(error.getServerErrorMessage()).getWhere();
      Matcher matcher = LINE_CONTEXT.matcher(Objects.toString(context, ""));
      return error.getSQLState() + (matcher.find() ? " " + matcher.group() : "");
    }
  }

  private static String formatRows(ResultSet result) throws SQLException {
    StringBuilder text = new StringBuilder();
    while (result.next()) {
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        text.append(
            "%s=%s|"
                .formatted(result.getMetaData().getColumnLabel(column), result.getString(column)));
      }
      text.append('\n');
    }
    return text.toString();
  }
}
