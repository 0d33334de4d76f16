package dev.shunter.systemtest.sql;

import static dev.shunter.systemtest.sql.ViewReader.readOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ClickHouseServer;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.sandbox.engine.SeaweedFsServer;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * USER22 in the engines other than PostgreSQL. Each has a table {@code staff} whose hidden row 9,
 * with the salary 90, has a {@code label} that cannot be decoded.
 */
class HiddenEngineValuesTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM reports.probed WHERE id = 9 AND salary > %d",
          "SELECT count(label) FROM reports.probed WHERE salary > %d",
          "SELECT id FROM reports.probed WHERE salary > %d AND label <> 'x' LIMIT 1",
          "SELECT label FROM (VALUES (%d + 1)) v(salary) JOIN reports.probed USING (salary)");

  private static final String BONUS_CONDITION =
      "bonus < current_setting('app.maximum', true)::numeric";

  private static Sandbox sandbox;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    Map<String, BackendKind> backends =
        Map.of(
            "warehouse",
            BackendKind.WAREHOUSE,
            "events",
            BackendKind.DOCUMENT_STORE,
            "routes",
            BackendKind.GRAPH_STORE,
            "lake",
            BackendKind.LAKE);
    sandbox =
        Sandbox.up(
            SharedFixtures.createEmptySandboxOptions("hidden-engine-values", backends).build());
    for (ManagedServer server : sandbox.getServers()) {
      addRows(server, directory.resolve("staff.parquet"));
    }
    ViewReader.addAccount(sandbox);
  }

  private static void addRows(ManagedServer server, Path file) throws Exception {
    String rows = "(1, 1, 10, 'a'), (2, 1, 20, 'b'), (9, 3, 90, %s)";
    String maps =
        "[{id: 1, team: 1, salary: 10, label: 'a'}, {id: 2, team: 1, salary: 20, label: 'b'},"
            + " {id: 9, team: 3, salary: 90, label: %s}]";
    switch (server) {
      case ClickHouseServer warehouse -> {
        warehouse.executeStatement(
            "CREATE TABLE warehouse.totals (id Int32, team Int32, amount Decimal(4, 2))"
                + " ENGINE = SummingMergeTree(amount) ORDER BY (id, team)");
        warehouse.executeStatement(
            "INSERT INTO warehouse.totals SELECT if(number = 0, 1, 9), if(number = 0, 1, 3), 75"
                + " FROM numbers(201)");
        warehouse.executeStatement(
            "CREATE TABLE warehouse.staff ENGINE = MergeTree ORDER BY id AS"
                + " SELECT *, toDecimal64(salary, 2) AS bonus, toDate(id) AS hired_on FROM"
                + " values('id Int32, team Int32, salary Int32, label String', "
                + rows.formatted("'\\xff'")
                + ")");
      }
      case MongoDbServer events -> {
        try (var client = events.openClient()) {
          Document parsed = Document.parse("{rows: " + maps.formatted("'\\u0000'") + "}");
          client
              .getDatabase("events")
              .getCollection("staff")
              .insertMany(parsed.getList("rows", Document.class));
        }
        addFee(events, 1, 7);
      }
      case Neo4jServer routes -> {
        try (var driver = routes.openDriver()) {
          driver
              .executableQuery(
                  "UNWIND " + maps.formatted(7) + " AS row CREATE (n:staff) SET n = row")
              .execute();
        }
      }
      case SeaweedFsServer lake -> {
        TwoBackendFixture.runScript(
            DuckDb.openInMemory(),
            "COPY (FROM (VALUES %s) t(id, team, salary, label)) TO %s"
                .formatted(rows.formatted("chr(0)"), Sql.quoteLiteral(file)));
        lake.putObject("staff.parquet", file);
      }
      default -> {}
    }
  }

  @AfterAll
  static void stopServers() {
    sandbox.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"warehouse", "events", "routes", "lake"})
  void revealsNoHiddenRow(String backend) throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      assertThat(readOutcome(administrator, "SELECT label FROM " + backend + ".staff"))
          .isEqualTo("HV004");
      for (String condition :
          List.of(
              "WHERE team = 1",
              "WHERE label IN ('a', 'b')",
              "WHERE cbrt(team::float8) = 1",
              "JOIN (VALUES (1), (2)) t(team) USING (team) WHERE label <> 'x'",
              "WHERE md5(label) <> '' AND cbrt(team::float8) = 1")) {
        replaceView(administrator, backend + ".staff " + condition);
        for (String query : QUERIES) {
          assertThat(readOutcome(viewer, query.formatted(89)))
              .as("%s in %s", condition, query)
              .isIn("[]", "[[0]]", "HV004")
              .isEqualTo(readOutcome(viewer, query.formatted(90)));
        }
      }
    }
  }

  /** ClickHouse compares the bytes of a String, so only a returned value can fail. */
  @ParameterizedTest
  @ValueSource(strings = {"WHERE label < 'c'", "JOIN (VALUES (1), (2)) t(team) USING (team)"})
  void keepsAViewOfClickHouseOpen(String condition) throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      replaceView(administrator, "warehouse.staff " + condition);
      assertThat(readOutcome(administrator, "SELECT barrier FROM shunter.views"))
          .isEqualTo("[[open]]");
      assertThat(readOutcome(viewer, "SELECT label FROM reports.probed WHERE salary > 10"))
          .isEqualTo("[[b]]");
    }
  }

  /** LIM12. The policy reads all rows before the join. */
  @ParameterizedTest
  @ValueSource(strings = {"events", "routes"})
  void ignoresAMistypedOutputOfARowThatAJoinExcludes(String backend) throws SQLException {
    try (Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(administrator, "SET shunter.policy = pull");
      String query =
          "SELECT label FROM %s.staff JOIN generate_series(1, %d) team USING (team) ORDER BY id";
      assertThat(readOutcome(administrator, query.formatted(backend, 2))).isEqualTo("[[a], [b]]");
      assertThat(readOutcome(administrator, query.formatted(backend, 3))).isEqualTo("HV004");
    }
  }

  /** USER1080. The hidden row 9 has the sum 15000 in a {@code Decimal(4, 2)}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          amount::numeric(6, 2) | closed
          (amount * 2)::numeric(6, 2) | closed
          coalesce(amount, amount)::numeric(6, 2) | closed
          amount::numeric(12, 2) | open
          amount * 2 | open
          """)
  void revealsNoHiddenDecimalBeyondItsPrecision(String operand, String expectedBarrier)
      throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      replaceView(administrator, "id", "warehouse.totals WHERE " + operand + " < 200");
      String query = "SELECT id FROM reports.probed WHERE id = ";
      assertThat(readOutcome(viewer, query + 9)).isEqualTo(readOutcome(viewer, query + 8));
      assertThat(readOutcome(administrator, "SELECT barrier FROM shunter.views"))
          .isEqualTo("[[" + expectedBarrier + "]]");
    }
  }

  /** QRY1173. */
  @Test
  void defersTheOverflowOfAHiddenDecimalInAnAggregate() throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      replaceView(
          administrator,
          "id, total",
          "(SELECT id, sum(amount::numeric(6, 2)) AS total FROM warehouse.totals GROUP BY id HAVING max(team) = 1) sums");
      String query = "SELECT total FROM reports.probed WHERE id = ";
      assertThat(readOutcome(viewer, query + 1)).isEqualTo("[[75.00]]");
      assertThat(readOutcome(viewer, query + 9)).isEqualTo(readOutcome(viewer, query + 8));
      assertThat(readOutcome(administrator, "SELECT barrier FROM shunter.views"))
          .isEqualTo("[[open]]");
    }
  }

  /** USER130. The parameter 1e90 fits no decimal type of ClickHouse. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE team = 1",
        "WHERE label < 'c'",
        "WHERE cbrt(team::float8) = 1",
        "JOIN (VALUES (1), (2)) t(team) USING (team)"
      })
  void keepsTheViewsFiltersAfterARejectedParameter(String condition) throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      replaceView(administrator, "id, bonus, label", "warehouse.staff " + condition);
      String query = "SELECT label FROM reports.probed WHERE id > 1 AND bonus < ";
      assertThat(readOutcome(viewer, query + "1e90")).isEqualTo("[[b]]");
      Sql.executeStatement(viewer, "SET app.maximum = '1e90'");
      Sql.executeStatement(
          viewer, "CREATE TEMP VIEW own AS " + query + "current_setting('app.maximum')::numeric");
      assertThat(readOutcome(viewer, "TABLE own")).isEqualTo("[[b]]");
    }
  }

  /** USER133. */
  @ParameterizedTest
  @MethodSource("listRejectedConditions")
  void decodesNoHiddenValueAfterTheViewsOwnFilterIsRejected(String condition) throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      replaceView(administrator, "warehouse.staff WHERE team = 1 AND " + condition);
      Sql.executeStatement(viewer, "SET app.maximum = '1e90'");
      assertThat(readOutcome(viewer, "SELECT label FROM reports.probed WHERE id > 1"))
          .isEqualTo("[[b]]");
      assertOutcomes(viewer, "[]", "[[0]]");
    }
  }

  static List<String> listRejectedConditions() {
    return List.of(
        BONUS_CONDITION,
        "bonus < 1e90",
        "bonus <> 'NaN'",
        "(id > 0 AND (salary < 0 OR ".repeat(15) + "id < 99" + "))".repeat(15),
        "hired_on > '0100-01-01 BC'",
        "(id > 0 AND (salary < 0 OR ".repeat(40) + "id < 99" + "))".repeat(40));
  }

  /**
   * USER133 and LIM25. Shunter may have to decode each {@code label} to compare it, so the view is
   * closed.
   */
  @Test
  void closesAViewWhoseRejectedFilterReadsAnUndecodableValue() throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      replaceView(administrator, "warehouse.staff WHERE label < 'c' AND bonus < 1e90");
      assertOutcomes(viewer, "[]", "[[0]]");
      replaceView(
          administrator,
          "warehouse.staff WHERE label < 'c' AND bonus < 1e90 + length(current_user)");
      assertOutcomes(viewer, "HV004");

      replaceView(administrator, "warehouse.staff WHERE label < 'c' AND " + BONUS_CONDITION);
      Sql.executeStatement(viewer, "SET app.maximum = '1e90'");
      assertOutcomes(viewer, "42501");
      Sql.executeStatement(viewer, "SET app.maximum = '100'");
      assertOutcomes(viewer, "[]", "[[0]]");

      replaceView(
          administrator,
          "warehouse.staff WHERE label = repeat('a', current_setting('app.length')::integer)");
      Sql.executeStatement(viewer, "SET app.length = 300000");
      assertOutcomes(viewer, "42501");
      Sql.executeStatement(viewer, "SET app.length = 1");
      assertOutcomes(viewer, "[]", "[[0]]");
    }
  }

  /** LIM25. The reader's setting makes the connector reject the filter of the second view. */
  @Test
  void decodesNoHiddenValueBesideTheRejectedFilterOfAnotherView() throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      replaceView(
          administrator,
          "warehouse.staff WHERE label < 'c' AND bonus < 100 + length(current_user)");
      Sql.executeStatement(
          administrator,
          "CREATE VIEW reports.capped AS SELECT id FROM warehouse.staff WHERE " + BONUS_CONDITION);
      String query = "SELECT label FROM reports.probed JOIN reports.capped USING (id) WHERE id > 1";
      Sql.executeStatement(viewer, "SET app.maximum = '100'");
      assertThat(readOutcome(viewer, query)).isEqualTo("[[b]]");

      Sql.executeStatement(viewer, "SET app.maximum = '1e90'");

      assertThat(readOutcome(viewer, query)).isEqualTo("[[b]]");
    } finally {
      try (Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
        Sql.executeStatement(administrator, "DROP VIEW IF EXISTS reports.capped");
      }
    }
  }

  @Test
  void keepsAViewsTypeIfAHiddenRowHasAFraction() throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      replaceView(administrator, "amount", "events.fees WHERE team = 1");
      String query = "SELECT amount / 2 FROM reports.probed";
      assertThat(readOutcome(viewer, query)).isEqualTo("[[3]]");

      for (ManagedServer server : sandbox.getServers()) {
        if (server instanceof MongoDbServer events) {
          addFee(events, 3, 9.5);
        }
      }

      assertThat(readOutcome(viewer, query))
          .as("quotient after a hidden fraction")
          .isEqualTo("[[3]]");
    }
  }

  private static void addFee(MongoDbServer events, int team, Number amount) {
    try (var client = events.openClient()) {
      client
          .getDatabase("events")
          .getCollection("fees")
          .insertOne(new Document("team", team).append("amount", amount));
    }
  }

  private static void assertOutcomes(Connection viewer, String... expectedOutcomes) {
    for (String query : QUERIES) {
      for (int bound : List.of(89, 90)) {
        assertThat(readOutcome(viewer, query.formatted(bound)))
            .as(query, bound)
            .isIn(List.of(expectedOutcomes));
      }
    }
  }

  private static void replaceView(Connection administrator, String source) throws SQLException {
    replaceView(administrator, "id, salary, label", source);
  }

  private static void replaceView(Connection administrator, String columns, String source)
      throws SQLException {
    Sql.executeStatement(administrator, "DROP VIEW IF EXISTS reports.probed");
    Sql.executeStatement(
        administrator, "CREATE VIEW reports.probed AS SELECT " + columns + " FROM " + source);
  }
}
