package dev.shunter.systemtest.clients;

import static dev.shunter.systemtest.clients.ClientPrograms.getScript;
import static dev.shunter.systemtest.clients.ClientPrograms.runNodeScript;
import static dev.shunter.systemtest.clients.ClientPrograms.runProgram;
import static dev.shunter.systemtest.clients.ClientPrograms.runPsql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unmodified clients against a running cluster. */
class ClientTest {
  private final PlannerDescription planner =
      SharedFixtures.getStandinSandbox().getCluster().planners().getFirst();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          \\dn                   ; warehouse
          \\l+                   ; shunter
          \\du                   ; Superuser
          \\dt+ routes.*         ; shipment_stops
          \\di sales.*           ; orders_pkey
          \\d sales.order_lines  ; PRIMARY KEY, btree (order_id, line_number)
          \\d+ lake.invoices     ; numeric(12,2)
          \\dv                   ; Did not find any
          \\df                   ; (0 rows)
          \\dx                   ; (0 rows)
          """)
  void answersPsqlCommands(String command, String expectedText) {
    assertThat(runPsql(planner.psqlUrl(), command)).contains(expectedText);
  }

  @Test
  void copiesTheSameFileAsPostgres(@TempDir Path directory) {
    String command = "\\copy (SELECT * FROM sales.orders ORDER BY order_id) TO '%s' %s";
    String referenceUrl = SharedFixtures.getReference().getJdbcUrl().replace("jdbc:", "");
    for (String options :
        new String[] {"", "CSV HEADER", "BINARY", "CSV FORCE QUOTE * NULL 'none'"}) {
      runPsql(planner.psqlUrl(), command.formatted(directory.resolve("actual"), options));
      runPsql(referenceUrl, command.formatted(directory.resolve("expected"), options));
      assertThat(directory.resolve("actual")).hasSameBinaryContentAs(directory.resolve("expected"));
    }
  }

  @Test
  void servesPsycopgSqlAlchemyPandasAndOdbc() {
    Path prefix = ClientPrograms.installPythonClients();
    String output =
        runProgram(
            prefix.resolve("bin/python"),
            getScript("python_clients.py"),
            planner.psqlUrl(),
            prefix.resolve("lib/psqlodbcw.so"));
    assertThat(output).contains("Ran 13 tests", "OK");
  }

  @Test
  void dumpsTheSchema() {
    runPsql(planner.psqlUrl(), "CREATE VIEW dumped.v AS SELECT name FROM sales.carriers LIMIT 13");
    runPsql(planner.psqlUrl(), "CREATE ROLE dumpers; GRANT SELECT ON dumped.v TO dumpers");
    try {
      assertThat(runPsql(planner.psqlUrl(), "\\dp dumped.v")).contains("dumpers=r/");
      assertThat(ClientPrograms.dumpSchema(planner.psqlUrl()))
          .containsIgnoringWhitespaces(
              "CREATE TABLE sales.orders (order_id bigint NOT NULL,",
              "ADD CONSTRAINT orders_pkey PRIMARY KEY (order_id);",
              "CREATE VIEW dumped.v AS SELECT name FROM sales.carriers LIMIT 13;",
              "GRANT SELECT ON TABLE dumped.v TO dumpers;");
    } finally {
      runPsql(planner.psqlUrl(), "DROP VIEW dumped.v; DROP ROLE dumpers");
    }
  }

  @Test
  void servesNodePostgres() {
    assertThat(runNodeScript("node-client.cjs", planner.psqlUrl())).contains("# pass 3");
  }

  /** Covers WEB6. */
  @Test
  void showsTheConsoleInABrowser() throws Exception {
    Path chromium = ClientPrograms.installChromium();
    String markup = "<img src=x onerror=alert(1)>";
    try (Connection connection =
        DriverManager.getConnection(
            SharedFixtures.getStandinSandbox().getCluster().planners().getLast().jdbcUrl())) {
      for (int run = 0; run < 20; run++) {
        // The sleep ranks the template among the most expensive, which the console lists.
        Queries.readRows(
            connection,
            """
            SELECT '%s', pg_sleep(0.05), count(*)
            FROM sales.customers JOIN warehouse.shipments USING (customer_id)"""
                .formatted(markup));
      }
      // The console lists every failed query.
      assertThatThrownBy(
              () ->
                  Queries.readRows(
                      connection,
                      "SELECT 1 / 0, 'long_text_marker %s'".formatted("x ".repeat(1500))))
          .hasMessageContaining("division by zero");
      FutureTask<?> sleep =
          new FutureTask<>(() -> Queries.readRows(connection, "SELECT pg_sleep(300) AS to_cancel"));
      Thread.startVirtualThread(sleep);
      Path screenshotDirectory = SharedFixtures.createDirectory("screenshots");
      assertThat(
              runNodeScript(
                  "console-browser.cjs",
                  planner.consoleUrl(),
                  chromium,
                  screenshotDirectory,
                  markup))
          .contains("# pass 1");
      assertThatThrownBy(sleep::get).hasMessageContaining("administrator request");
    }
  }
}
