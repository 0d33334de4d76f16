package dev.shunter.systemtest.sql;

import static dev.shunter.systemtest.sql.ViewReader.readOutcome;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** LIM14: a hidden row widens an inferred column. The rows of team 1 are visible. */
class FixedViewTypesTest {
  private static final String VIEW_QUERY = "TABLE reports.probed";

  private static Sandbox sandbox;
  private static Connection administrator;
  private static Connection viewer;
  private static int tableCount;

  @BeforeAll
  static void startServers() throws Exception {
    Map<String, BackendKind> backends =
        Map.of("events", BackendKind.DOCUMENT_STORE, "routes", BackendKind.GRAPH_STORE);
    sandbox =
        Sandbox.up(SharedFixtures.createEmptySandboxOptions("fixed-view-types", backends).build());
    ViewReader.addAccount(sandbox);
    administrator = SharedFixtures.openConnection(sandbox, 0);
    viewer = ViewReader.openConnection(sandbox);
  }

  @AfterAll
  static void stopServers() throws SQLException {
    viewer.close();
    administrator.close();
    sandbox.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT amount / 2 AS v FROM %s WHERE team = 1 | [[3]]
          SELECT amount %% 4 AS v FROM %s WHERE team = 1 | [[3]]
          SELECT amount AS v FROM %s WHERE team = 1 AND amount / 2 = 3 | [[7]]
          SELECT amount AS v FROM %s WHERE amount < 8 | [[7]]
          SELECT amount AS v FROM %s WHERE amount < 7.5 AND amount IS NOT NULL | [[7]]
          SELECT amount AS v FROM (SELECT * FROM %s) t WHERE amount IN (6, 7) | [[7]]
          SELECT amount AS v FROM %s JOIN (VALUES (1)) t(team) USING (team) | [[7]]
          SELECT amount AS v FROM %s JOIN (VALUES (7)) t(amount) USING (amount) | [[7]]
          SELECT sum(amount)::bigint AS v FROM %s WHERE team = 1 | [[7]]
          SELECT (to_jsonb(t) -> 'amount')::bigint AS v FROM %s t WHERE team = 1 | [[7]]
          """)
  void keepsAReadersResultsAfterAHiddenFraction(String definition, String expectedRows)
      throws SQLException {
    for (String backend : List.of("events", "routes")) {
      String table = createTable(backend, "7");
      replaceView(definition.formatted(table));
      assertThat(readOutcome(viewer, VIEW_QUERY)).isEqualTo(expectedRows);
      List<String> expectedOutcomes = readOutcomes();

      addRow(table, 3, "9.5");

      assertThat(readOutcome(administrator, "SELECT amount / 2 FROM " + table + " WHERE team = 1"))
          .startsWith("[[3.5");
      assertThat(readOutcomes()).as(backend).isEqualTo(expectedOutcomes);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          events | 7 | NumberDecimal('9.5')
          events | [7, 8] | [9.5]
          events | UUID('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11') | BinData(0, 'AA==')
          events | null | 'text'
          events | [] | [9]
          routes | [] | [9]
          """)
  void keepsEachTypeThatCanWiden(String backend, String visibleValue, String hiddenValue)
      throws SQLException {
    String table = createTable(backend, visibleValue);
    replaceView("SELECT amount AS v FROM " + table + " WHERE team = 1");
    String typeQuery = "SELECT pg_typeof(v) FROM reports.probed";
    String formerType = readOutcome(administrator, typeQuery);
    List<String> expectedOutcomes = readOutcomes();

    addRow(table, 3, hiddenValue);
    Queries.readRows(administrator, "TABLE " + table);

    assertThat(readOutcome(administrator, typeQuery)).isNotEqualTo(formerType);
    assertThat(readOutcomes()).isEqualTo(expectedOutcomes);
  }

  @Test
  void keepsTheTypesBelowAnInnerViewThatHidesNothing() throws SQLException {
    String table = createTable("events", "7");
    Sql.executeStatement(administrator, "CREATE VIEW reports.all_fees AS TABLE " + table);
    replaceView("SELECT amount AS v FROM reports.all_fees WHERE team = 1");
    List<String> expectedOutcomes = readOutcomes();

    addRow(table, 3, "9.5");

    assertThat(readOutcomes()).isEqualTo(expectedOutcomes);
  }

  @Test
  void namesTheRemedyForAVisibleFraction() throws SQLException {
    String table = createTable("events", "7");
    String definition = "SELECT amount AS v FROM " + table + " WHERE team = 1";
    replaceView(definition);

    addRow(table, 1, "9.5");

    String query = "SELECT v / 2 FROM reports.probed ORDER BY 1";
    assertThat(readOutcome(administrator, query)).isEqualTo("[[3.5], [4.75]]");
    assertThatThrownBy(() -> Queries.readRows(viewer, query))
        .hasMessageContainingAll("bigint", "\"reports.probed\"", "CREATE OR REPLACE VIEW")
        .hasMessageNotContaining("9.5");
    Sql.executeStatement(administrator, "CREATE OR REPLACE VIEW reports.probed AS " + definition);
    assertThat(readOutcome(viewer, query)).isEqualTo("[[3.5], [4.75]]");
  }

  @Test
  void widensAViewThatHidesNoRow() throws SQLException {
    String table = createTable("events", "7");
    replaceView("SELECT amount AS v FROM " + table);

    addRow(table, 3, "9.5");

    assertThat(readOutcome(viewer, "SELECT v / 2 FROM reports.probed ORDER BY 1"))
        .isEqualTo("[[3.5], [4.75]]");
  }

  private static List<String> readOutcomes() {
    return List.of(
            "SELECT v / 2 FROM reports.probed",
            "SELECT v & 3 FROM reports.probed",
            "SELECT v::text, pg_typeof(v) FROM reports.probed",
            "SELECT udt_name FROM information_schema.columns WHERE table_name = 'probed'")
        .stream()
        .map(query -> readOutcome(viewer, query))
        .toList();
  }

  private static String createTable(String backend, String amount) {
    String table = backend + ".fees_" + ++tableCount;
    addRow(table, 1, amount);
    return table;
  }

  private static void addRow(String table, int team, String amount) {
    String row = "{team: %d, amount: %s}".formatted(team, amount);
    String name = table.substring(table.indexOf('.') + 1);
    if (table.startsWith("events.")) {
      try (var client = ((MongoDbServer) sandbox.getBackendServer("events")).openClient()) {
        client
            .getDatabase("events")
            .getCollection(name, BsonDocument.class)
            .insertOne(BsonDocument.parse(row));
      }
    } else {
      try (var driver = ((Neo4jServer) sandbox.getBackendServer("routes")).openDriver()) {
        driver.executableQuery("CREATE (:%s %s)".formatted(name, row)).execute();
      }
    }
  }

  private static void replaceView(String definition) throws SQLException {
    Sql.executeStatement(
        administrator,
        "BEGIN; DROP VIEW IF EXISTS reports.probed; CREATE VIEW reports.probed AS %s; COMMIT"
            .formatted(definition));
  }
}
