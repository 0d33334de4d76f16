package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Engines;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MySqlMariaDbDatabaseTest extends MySqlDatabaseSuite {
  MySqlMariaDbDatabaseTest() {
    super(Engines.MARIADB);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          uuid  | concat('00000000-0000-4000-8000-', lpad(n, 12, 'a')) | '00000000-0000-4000-8000-aaaaaaaaaaa7'
          inet4 | concat('10.0.', n DIV 256, '.', n % 256)             | '10.0.0.7'
          inet6 | concat('2001:db8::', n)                              | '2001:db8::7'
          """)
  void searchesAnIndexOfItsOwnTypes(String type, String value, String constant)
      throws SQLException {
    searchesAnIndex(type, value, constant);
    assertFewRowsRead(
        "SELECT id FROM indexed WHERE v IN (%s, 'x', '', '7', '10.0.0.256', '2001:DB8::8', '2001:db8:0::9', '1::2::3', '00000000-0000-4000-8000-AAAAAAAAAAA8')"
            .formatted(constant));
  }

  /** A cast of a value over {@code max_allowed_packet} returns NULL with a warning. */
  @Test
  void receivesWarningsWhateverTheGlobalErrorCount() throws SQLException {
    executeScript(
        """
        CREATE TABLE reports (body longtext); INSERT INTO reports VALUES (repeat('x', 2000000));
        SET GLOBAL max_error_count = 0, GLOBAL max_allowed_packet = 1048576\
        """);
    try (ConnectorHarness reader = createHarness(Map.of())) {
      String query = "SELECT count(*) FROM reports WHERE body > 'a'";
      assertThat(reader.discoverTables().runPushed(query, UTC).outcome().rows())
          .containsExactly("1");
    } finally {
      executeScript("SET GLOBAL max_error_count = DEFAULT, GLOBAL max_allowed_packet = DEFAULT");
    }
  }

  /** MY5: {@code SET ROLE NONE} must keep the privileges of PUBLIC, and reload them. */
  @ParameterizedTest
  @ValueSource(strings = {"*.*", "store.*"})
  void obeysThePrivilegesOfPublic(String scope) throws SQLException {
    executeScript(
        """
        CREATE OR REPLACE TABLE notices (id int); INSERT INTO notices VALUES (1);
        CREATE OR REPLACE USER guest@localhost IDENTIFIED BY 'x'; GRANT INSERT ON store.* TO guest@localhost;
        GRANT SELECT ON %s TO PUBLIC\
        """
            .formatted(scope));
    try (ConnectorHarness guest = createHarness(Map.of("user", "guest", "password", "x"))) {
      try {
        assertThat(guest.discoverTables().readRows("SELECT id FROM notices")).containsExactly("1");
      } finally {
        executeScript("REVOKE SELECT ON %s FROM PUBLIC".formatted(scope));
      }
      assertThat(guest.runUnpushed("SELECT id FROM notices", UTC).errorCode()).startsWith("40001");
    }
  }

  @Test
  void readsTheCurrentRowsOfAVersionedTable() throws SQLException {
    executeScript(
        """
        CREATE TABLE prices (amount int) WITH SYSTEM VERSIONING; INSERT INTO prices VALUES (1);
        SET GLOBAL system_versioning_asof = '2000-01-01 00:00:00'\
        """);
    try (ConnectorHarness reader = createHarness(Map.of())) {
      assertThat(reader.discoverTables().readRows("SELECT amount FROM prices"))
          .containsExactly("1");
    } finally {
      executeScript("SET GLOBAL system_versioning_asof = DEFAULT");
    }
  }
}
