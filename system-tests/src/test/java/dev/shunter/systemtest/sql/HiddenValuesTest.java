package dev.shunter.systemtest.sql;

import static dev.shunter.systemtest.sql.ViewReader.readOutcome;
import static dev.shunter.systemtest.support.PlannerMetrics.fetchRejectionCount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** USER22. The hidden row 9 has an array of two dimensions, which Shunter cannot decode. */
class HiddenValuesTest {
  private static final String TABLES =
      """
      CREATE SCHEMA IF NOT EXISTS sales;
      CREATE SCHEMA IF NOT EXISTS billing;
      CREATE TABLE sales.staff (id integer PRIMARY KEY, team integer, salary integer, grades integer[]);
      INSERT INTO sales.staff VALUES (1, 1, 10, '{1}'), (2, 1, 20, '{2}'), (3, 2, 30, NULL), (4, NULL, 40, '{4}'),
        (9, 3, 90, '{{1,2},{3,4}}');
      ALTER TABLE sales.staff ADD label text;
      UPDATE sales.staff SET label = CASE id WHEN 9 THEN 'merger' ELSE id::text END;
      CREATE TABLE sales.events AS SELECT n AS id, n::text AS name,
        (CASE n WHEN 99999 THEN '{{1},{2}}' ELSE '{1}' END)::integer[] AS grades FROM generate_series(1, 99999) n;
      CREATE TABLE sales.keyless AS TABLE sales.staff;
      CREATE VIEW sales.staff_view AS TABLE sales.staff;
      CREATE VIEW sales.ratios AS SELECT id, team, salary, 0 AS grades, 100 / (id - 9) AS ratio FROM sales.staff;
      CREATE TABLE billing.teams (team integer PRIMARY KEY, name text, is_open boolean);
      INSERT INTO billing.teams VALUES (1, 'a', true), (2, 'b', true), (3, 'c', false), (5, 'e', true);
      CREATE TABLE sales.deals AS SELECT CASE WHEN n > 100 THEN 'merger' ELSE (n % 5)::text END AS name, n <= 100 AS is_public
        FROM generate_series(1, 200) n;
      ALTER TABLE sales.deals ADD code varchar(9);
      UPDATE sales.deals SET code = name;
      CREATE TABLE sales.posts (id integer, region text, level integer, grades integer[]);
      INSERT INTO sales.posts VALUES (1, 'eu', 1, '{1}'), (1, 'eu', 1, '{1}'), (2, 'us', 2, '{2}'), (3, NULL, 1, '{3}'),
        (4, 'us', NULL, '{4}'), (7, NULL, 2, '{{1},{2}}'), (8, 'eu', NULL, '{{1},{2}}'), (9, 'eu', 2, '{{1},{2}}');
      CREATE TABLE billing.shown (region text, level integer);
      INSERT INTO billing.shown VALUES ('eu', 1), ('us', 2), (NULL, 1), ('us', NULL);
      CREATE TYPE sales.priority AS ENUM ('low', 'high');
      CREATE TABLE sales.tasks (priority sales.priority, validity daterange);
      CREATE TABLE sales.details (id integer PRIMARY KEY, team integer, salary integer, document jsonb, due timestamp,
        rate integer GENERATED ALWAYS AS (salary / (id - 9)) VIRTUAL);
      INSERT INTO sales.details VALUES (1, 1, 10, '[]', '2020-01-01'),
        (9, 3, 90, (repeat('[', 600) || repeat(']', 600))::jsonb, '294276-12-31 23:00');
      CREATE COLLATION sales.ignoring_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
      CREATE TABLE sales.people (id integer PRIMARY KEY, name text COLLATE sales.ignoring_case,
        nickname text COLLATE sales.ignoring_case);
      CREATE TABLE sales.codes AS SELECT 'Ann'::char(5) COLLATE sales.ignoring_case AS code,
        'Ann '::varchar COLLATE sales.ignoring_case AS label;
      INSERT INTO sales.people VALUES (1, 'Ann', 'bob'), (9, 'Eve', 'e');
      CREATE TABLE sales.local_times AS SELECT (row_number() OVER ())::integer AS id, day + n * interval '30 minutes' AS local_time
        FROM unnest('{2011-12-30,2024-03-31,2024-10-27}'::timestamp[]) day, generate_series(-80, 100) n UNION ALL SELECT 0, NULL;
      ANALYZE;
      """;

  /** Each view exists once for each of the two tables. */
  private static final Map<String, String> DEFINITIONS_BY_VIEW =
      Map.of(
          "joined",
              "SELECT s.*, name FROM sales.%s s JOIN billing.teams USING (team) WHERE is_open",
          "renamed",
              "SELECT id, salary + 0 AS pay, salary, s.grades FROM (SELECT id, team AS t, salary, grades FROM sales.%s) s WHERE t IN (SELECT team FROM billing.teams WHERE is_open)",
          "padded",
              "SELECT s.*, name FROM billing.teams t LEFT JOIN sales.%s s ON s.team = t.team WHERE is_open",
          "excluded",
              "SELECT * FROM sales.%s s WHERE NOT EXISTS (SELECT FROM billing.teams t WHERE t.team = s.team AND NOT is_open)",
          "sorted",
              "SELECT s.* FROM sales.%s s JOIN billing.teams USING (team) WHERE is_open ORDER BY id DESC");

  private static final String COLUMNS = "SELECT id, salary, grades FROM ";
  private static final String OPEN_TEAMS = " JOIN billing.teams USING (team) WHERE is_open";

  private static final Map<String, String> VIEWS = new TreeMap<>();

  private static Sandbox sandbox;

  @BeforeAll
  static void startServers() throws Exception {
    for (String table : List.of("staff", "keyless")) {
      DEFINITIONS_BY_VIEW.forEach(
          (name, definition) ->
              VIEWS.put("reports." + name + "_" + table, definition.formatted(table)));
    }
    sandbox = TwoBackendFixture.startSandbox("hidden-values", TABLES);
    try (Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      for (Map.Entry<String, String> view : VIEWS.entrySet()) {
        Sql.executeStatement(
            administrator, "CREATE VIEW " + view.getKey() + " AS " + view.getValue());
      }
      Sql.executeStatement(
          administrator, "CREATE VIEW reports.deals AS SELECT * FROM sales.deals WHERE is_public");
      Sql.executeStatement(
          administrator, "CREATE VIEW reports.events AS SELECT * FROM sales.events WHERE id > 10");
      Sql.executeStatement(
          administrator,
          "CREATE VIEW reports.whole AS SELECT * FROM sales.staff WHERE cbrt(salary::float8) < 4");
      ViewReader.addAccount(sandbox);
      Sql.executeStatement(administrator, "SELECT pg_reload_conf()");
    }
  }

  @AfterAll
  static void stopServers() {
    sandbox.close();
  }

  @Test
  void revealsNoHiddenRowThroughAValueThatCannotBeDecoded() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String view : VIEWS.keySet()) {
        for (int bound : List.of(89, 90)) {
          String text = "SELECT grades FROM %s WHERE id = 9 AND salary > %d".formatted(view, bound);
          assertThat(Queries.readRows(viewer, text)).as(text).isEmpty();
        }
      }
    }
  }

  @Test
  void returnsTheVisibleRows() throws SQLException {
    try (Connection viewer = connectViewer();
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      for (String view : VIEWS.keySet()) {
        for (String condition : List.of("true", "salary > 10", "id IS NULL")) {
          String text = "SELECT id, salary%s FROM " + view + " WHERE " + condition;
          List<List<String>> expected = Queries.readRows(administrator, text.formatted(""));
          List<List<String>> actual =
              Queries.readRows(viewer, text.formatted(", grades")).stream()
                  .map(row -> row.subList(0, 2))
                  .toList();
          assertThat(actual).as(text).containsExactlyInAnyOrderElementsOf(expected);
          if (view.contains("sorted")) {
            assertThat(actual).as(text).isEqualTo(expected);
          }
        }
        assertThat(
                Queries.readRows(
                    viewer, "SELECT grades FROM " + view + " WHERE salary IN (20, 90)"))
            .as(view)
            .containsExactly(List.of("{2}"));
      }
    }
  }

  /** USER50. The hidden row's label is "merger"; its grades cause a second run. */
  @Test
  void appliesNoPatternToAHiddenRow() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String table : List.of("staff", "keyless")) {
        for (String output : List.of("id, pg_sleep(0)", "grades")) {
          String text =
              "SELECT %s FROM reports.joined_%s WHERE label LIKE 'mer%%\\'"
                  .formatted(output, table);
          assertThat(Queries.readRows(viewer, text)).as(text).isEmpty();
        }
      }
    }
  }

  /** USER22. Such a query gets no second run, so its filters stay outside the view. */
  @Test
  void revealsNoHiddenRowToAQueryWithSideEffects() throws SQLException {
    try (Connection viewer = connectViewer()) {
      assertThat(
              Queries.readRows(
                  viewer, "SELECT id, pg_sleep(0) FROM reports.joined_staff WHERE id = 2"))
          .hasSize(1);
      String text = "SELECT grades, pg_sleep(0) FROM reports.whole WHERE id = 9 AND salary > ";
      assertThat(catchError(viewer, text + 89).getSQLState())
          .isEqualTo(catchError(viewer, text + 90).getSQLState());
    }
  }

  /** USER53. One scan of the table for each of its rows would exceed the timeout. */
  @Test
  void readsALargeTableWithoutAKeyInLinearTime() throws SQLException {
    try (Connection viewer = connectViewer()) {
      Sql.executeStatement(viewer, "SET statement_timeout = '60s'");
      assertThat(Queries.readValue(viewer, "SELECT max(name), pg_sleep(0) FROM reports.events"))
          .isEqualTo("99999");
      assertThat(catchError(viewer, "SELECT name, grades FROM reports.events").getSQLState())
          .isEqualTo("0A000");
    }
  }

  /** USER70. Each key of the hidden rows 7 to 9 also occurs in a visible row. */
  @Test
  void decodesNoHiddenCombinationOfVisibleKeys() throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE VIEW reports.posts AS SELECT id, grades FROM sales.posts p JOIN billing.shown s"
            + " ON p.region IS NOT DISTINCT FROM s.region AND p.level IS NOT DISTINCT FROM s.level");
    try (Connection viewer = connectViewer()) {
      for (int id : List.of(7, 8, 9)) {
        String text = "SELECT grades FROM reports.posts WHERE id = " + id;
        assertThat(Queries.readRows(viewer, text)).as(text).isEmpty();
      }
      assertThat(Queries.readRows(viewer, "SELECT id, grades FROM reports.posts ORDER BY id"))
          .map(List::getFirst)
          .containsExactly("1", "1", "2", "3", "4");
    }
  }

  /** USER81. The second run defers the merged constant, which is no side effect. */
  @Test
  void revealsNoHiddenRowToAComparisonWithAMergedConstant() throws SQLException {
    try (Connection viewer = connectViewer()) {
      String text =
          "SELECT grades FROM reports.joined_staff, (SELECT 89 AS bound) b WHERE salary > bound + 0";
      assertThat(Queries.readRows(viewer, text)).isEmpty();
    }
  }

  /** USER72. The padded row has a NULL key, as has the hidden row 7. */
  @Test
  void looksUpNoKeyOfAPaddedRow() throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE VIEW reports.padded_posts AS SELECT id, grades FROM billing.teams t"
            + " LEFT JOIN sales.posts p ON p.region = t.name");
    try (Connection viewer = connectViewer()) {
      assertThat(Queries.readRows(viewer, "SELECT grades FROM reports.padded_posts WHERE id = 7"))
          .isEmpty();
      assertThat(Queries.readRows(viewer, "TABLE reports.padded_posts")).hasSize(4);
    }
  }

  /** USER71. */
  @Test
  void namesTheCauseOfARefusedOperationOnAnOpaqueType() throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE VIEW reports.people AS SELECT * FROM sales.people WHERE id < 5");
    try (Connection viewer = connectViewer()) {
      SQLException error = catchError(viewer, "SELECT id FROM reports.people WHERE name = 'ann'");
      assertThat(error.getSQLState()).isEqualTo("0A000");
      assertThat(error.getMessage()).contains("a comparison outside the column's backend");
    }
  }

  /** USER71. */
  @Test
  void quotesTheReadersOwnConstantInAnError() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String value : List.of("'nope'::regclass", "current_setting('nope')")) {
        assertThat(catchError(viewer, "SELECT " + value + " FROM reports.deals").getMessage())
            .contains("nope");
      }
    }
  }

  /** QRY140. The hidden row 9 has the salary 90. */
  @Test
  void readsAnUndefinedSettingOnlyIfAVisibleRowNeedsIt() throws SQLException {
    String setting = " OR current_setting('undefined.name') = 'x'";
    try (Connection viewer = connectViewer()) {
      for (String view : List.of("reports.whole", "reports.joined_staff")) {
        String text = "SELECT count(*) > 0 FROM " + view + " WHERE ";
        for (String condition : List.of("id <> 9", "salary <> 90", "salary <> 89")) {
          assertThat(readOutcome(viewer, text + condition + setting))
              .as(text + condition)
              .isEqualTo("[[t]]");
        }
        assertThat(readOutcome(viewer, text + "id < 0" + setting)).isEqualTo("42704");
      }
      // In a view's own condition, only the hidden rows could tell whether the call is needed.
      for (int id : List.of(8, 9)) {
        replaceFailingView("id <> " + id + setting);
        assertThat(readOutcome(viewer, "TABLE reports.failing")).isEqualTo("42704");
        assertThat(readOutcome(viewer, "SELECT * FROM reports.failing WHERE id = 1"))
            .isEqualTo("42704");
      }
    }
  }

  /**
   * KA41. The reader's comparison runs in the backend, so the work of a query depends on the hidden
   * rows. Only its time shows that to the reader.
   */
  @Test
  void hidesTheRowsThatAMatchOfAHiddenRowTransfers() throws SQLException {
    String counters =
        "SELECT max(transferred_rows) > 0 FROM shunter.local_queries"
            + " WHERE user_name = 'viewer' AND text LIKE 'SELECT id AS matched %' HAVING count(*) > 0";
    try (Connection viewer = connectViewer();
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      assertThat(readOutcome(viewer, "SELECT id AS matched FROM reports.whole WHERE salary > 89"))
          .isEqualTo("[]");
      assertThat(readOutcome(administrator, counters)).isEqualTo("[[t]]");
      assertThat(readOutcome(viewer, counters)).isEqualTo("[[null]]");
    }
  }

  /** USER74. */
  @Test
  void listsTheLabelsOfAViewsEnum() throws SQLException {
    try (Connection viewer = connectViewer()) {
      String text = "SELECT enumlabel FROM pg_enum ORDER BY enumsortorder";
      assertThat(Queries.readRows(viewer, text)).isEmpty();
      TwoBackendFixture.runScript(
          SharedFixtures.openConnection(sandbox, 0),
          "CREATE VIEW reports.tasks AS SELECT priority FROM sales.tasks");
      assertThat(Queries.readRows(viewer, text)).containsExactly(List.of("low"), List.of("high"));
    }
  }

  /** USER75. SQLAlchemy expects the driver to decode the type that the catalogs name. */
  @Test
  void describesARangeAsTheCatalogsDo() throws SQLException {
    try (Connection administrator = SharedFixtures.openConnection(sandbox, 0);
        var statement = administrator.prepareStatement("SELECT validity FROM sales.tasks")) {
      assertThat(statement.getMetaData().getColumnTypeName(1))
          .as("the type in the result")
          .isEqualTo(
              Queries.readValue(
                  administrator,
                  "SELECT format_type(atttypid, NULL) FROM pg_attribute"
                      + " WHERE attrelid = 'sales.tasks'::regclass AND attname = 'validity'"));
    }
  }

  /** USER52. Each condition fails on the row 9 only. */
  @Test
  void failsOnAViewsConditionWhateverTheFilter() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String condition :
          List.of(
              "(salary * 500)::smallint > 0",
              "salary * 30000000 > 0",
              "(SELECT is_open FROM billing.teams t WHERE t.team = s.team OR s.id = 9)")) {
        replaceFailingView(condition);
        String text = "SELECT id FROM reports.failing WHERE id = 9 AND salary > ";
        SQLException unmatched =
            catchThrowableOfType(SQLException.class, () -> Queries.readRows(viewer, text + 90));
        assertThat((Throwable) unmatched)
            .as(condition)
            .hasMessage(catchError(viewer, text + 89).getMessage());
      }
    }
  }

  /** USER51. */
  @Test
  void quotesNoValueInAnError() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String value :
          List.of(
              "label::regclass",
              "label::regtype",
              "label::regnamespace",
              "current_setting(label)",
              "now() AT TIME ZONE (label || '5abc')")) {
        replaceFailingView("id = 9 AND (" + value + ")::text = 'x'");
        assertThat(catchError(viewer, "TABLE reports.failing").getMessage())
            .doesNotContain("merger");
      }
    }
  }

  private static void replaceFailingView(String condition) throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE OR REPLACE VIEW reports.failing AS SELECT id, salary FROM sales.staff s WHERE "
            + condition);
  }

  private static SQLException catchError(Connection connection, String text) {
    SQLException error =
        catchThrowableOfType(SQLException.class, () -> Queries.readRows(connection, text));
    assertThat((Throwable) error).as(text).isNotNull();
    return error;
  }

  @Test
  void reportsAVisibleValueThatCannotBeDecoded() throws SQLException {
    try (Connection viewer = connectViewer();
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(
          administrator, "CREATE VIEW reports.closed AS SELECT * FROM sales.staff WHERE team = 3");
      assertThatThrownBy(() -> Queries.readRows(viewer, "SELECT grades FROM reports.closed"))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("0A000"));
    }
  }

  /** USER82, USER83. */
  @Test
  void revealsNoHiddenRowThroughAnyOutputColumn() throws SQLException {
    assertNoLeaks(
        "output",
        "SELECT id, salary, document AS grades FROM sales.details" + OPEN_TEAMS,
        "SELECT id, salary, due AS grades FROM sales.details" + OPEN_TEAMS,
        "SELECT id, salary, grades, generate_series(id, 5) FROM sales.staff",
        "SELECT id, salary, grades, generate_series(id, 5) FROM sales.keyless");
    try (Connection viewer = connectViewer()) {
      for (String view : List.of("reports.output_2", "reports.output_3")) {
        assertThat(Queries.readRows(viewer, "TABLE " + view)).hasSize(5 + 4 + 3 + 2);
      }
    }
  }

  /** USER100. */
  @Test
  void revealsNoHiddenRowThroughACommonTableWithTwoReferences() throws SQLException {
    String branch = COLUMNS + "rates JOIN billing.teams USING (team) WHERE name = ";
    String definition =
        "WITH rates AS (SELECT id, team, salary, %s AS grades FROM sales.keyless %s) "
            + branch
            + "'a' UNION ALL "
            + branch
            + "'b'";
    assertNoLeaks(
        "common",
        definition.formatted("salary / (id - 9)", ""),
        definition.formatted("sum(salary * 40000000)", "GROUP BY 1, 2, 3"));
  }

  /** USER101. The errors are 0A000 and 54000, which a second run does not defer. */
  @Test
  void revealsNoHiddenRowThroughANaNOrALongText() throws SQLException {
    String definition =
        "SELECT id, salary, %s AS grades FROM sales.keyless GROUP BY 1, 2 HAVING min(team) < 3";
    assertNoLeaks(
        "argument",
        Stream.of(
                "sum((CASE id WHEN 9 THEN 'NaN' ELSE 1.5 END)::integer)",
                "max(repeat('**', CASE id WHEN 9 THEN 2000000000 END))",
                "sum(length(lpad('*', CASE id WHEN 9 THEN 2000000000 END)))")
            .map(definition::formatted)
            .toArray(String[]::new));
  }

  /** USER102. */
  @Test
  void revealsNoHiddenRowThroughAFailingOperator() throws SQLException {
    String joined =
        COLUMNS + "(SELECT id, team, salary, %s AS grades FROM sales.keyless %s) s" + OPEN_TEAMS;
    String grouping = "GROUP BY 1, 2, 3";
    String window = " OVER (PARTITION BY id, salary)";
    String document = "(CASE id WHEN 9 THEN jsonb 'null' ELSE '%s' END)";
    assertNoLeaks(
        "operator",
        joined.formatted("jsonb_array_elements_text" + document.formatted("[1]"), ""),
        joined.formatted("jsonb_object_keys" + document.formatted("{}"), ""),
        joined.formatted("n", ", jsonb_to_record" + document.formatted("{}") + " r(n integer)"),
        joined.formatted("generate_series(1, 2, CASE id WHEN 9 THEN 0 ELSE 1 END)", ""),
        joined.formatted("regexp_matches('a', CASE id WHEN 9 THEN '(' ELSE 'a' END)", ""),
        joined.formatted("jsonb_object_agg(nullif(id, 9), 1)", grouping),
        joined.formatted("json_object_agg(nullif(id, 9), 1)" + window, ""),
        joined.formatted(
            "percentile_disc(CASE id WHEN 9 THEN 2::float8 END) WITHIN GROUP (ORDER BY team)",
            grouping),
        joined.formatted("ntile(CASE id WHEN 9 THEN 0 ELSE 1 END)" + window, ""),
        joined.formatted("nth_value(id, CASE id WHEN 9 THEN 0 ELSE 1 END)" + window, ""),
        joined.formatted("max(repeat(CASE id WHEN 9 THEN '**' END, 2000000000))", grouping),
        joined.formatted(
            "n",
            ", LATERAL (SELECT team FROM billing.teams LIMIT CASE id WHEN 9 THEN -1 END) t(n)"),
        "SELECT id, salary, max(salary / (id - 9)) AS grades, generate_series(id, 5)"
            + " FROM sales.keyless GROUP BY 1, 2");
  }

  /** USER103, USER113. */
  @Test
  void evaluatesATableFunctionOnlyForTheRowsThatItsJoinsKeep() throws SQLException {
    String elements =
        "SELECT id, salary, e AS grades FROM sales.keyless s CROSS JOIN jsonb_array_elements_text("
            + "CASE id WHEN 9 THEN jsonb 'null' ELSE '[5, 6]' END) e";
    String[] definitions = {
      elements + OPEN_TEAMS,
      elements + OPEN_TEAMS + " AND e IS NOT NULL",
      elements + " CROSS JOIN generate_series(id, id) n" + OPEN_TEAMS,
      elements + " LEFT JOIN billing.teams USING (team) WHERE is_open IS NOT FALSE",
      elements.replace("FROM", "FROM billing.teams t,") + " WHERE t.team = s.team AND is_open",
      elements + " WHERE team IN (SELECT team FROM billing.teams WHERE is_open)",
      elements + " WHERE team NOT IN (SELECT team FROM billing.teams WHERE NOT is_open)",
      elements + " WHERE EXISTS (SELECT FROM billing.teams WHERE team = s.team AND is_open)",
      COLUMNS + "(" + elements.replace("id,", "id, team,") + ") s" + OPEN_TEAMS
    };
    assertNoLeaks("elements", definitions);
    try (Connection viewer = connectViewer()) {
      for (int index = 0; index < definitions.length; index++) {
        String text = "SELECT * FROM reports.elements_%d WHERE id IN (1, 9) ORDER BY grades";
        assertThat(readOutcome(viewer, text.formatted(index)))
            .as(definitions[index])
            .isEqualTo("[[1, 10, 5], [1, 10, 6]]");
      }
    }
  }

  /** USER104. */
  @Test
  void revealsNoRowThatARecursiveSubqueryHides() throws SQLException {
    assertNoLeaks(
        "recursive",
        COLUMNS
            + "(SELECT id, team, salary, max(salary / (id - 9)) AS grades FROM sales.keyless GROUP BY 1, 2, 3) s"
            + " WHERE EXISTS (WITH RECURSIVE r AS (SELECT team, is_open FROM billing.teams WHERE team = s.team"
            + " UNION SELECT t.team, t.is_open FROM r JOIN billing.teams t ON t.team = r.team)"
            + " SELECT FROM r WHERE is_open)");
  }

  /** USER105. */
  @Test
  void revealsNoHiddenRowThroughAnEscapedNulInJson() throws SQLException {
    assertNoLeaks(
        "escape",
        COLUMNS
            + "sales.keyless WHERE (CASE id WHEN 9 THEN json '{\"a\": \"\\u0000\"}' END) ->> 'a' = 'b'");
  }

  /**
   * USER106, USER111. A final escape character is an error only for a text that matches up to it.
   */
  @Test
  void revealsNoHiddenTextThroughASettingAsAPattern() throws SQLException {
    String match = "label LIKE current_setting('app.search')";
    String joined = "sales.staff" + OPEN_TEAMS + " AND ";
    assertNoPatternLeaks(
        joined + match,
        joined + "NOT (label NOT ILIKE '%' || current_setting('app.search'))",
        joined + "label LIKE ANY (string_to_array(current_setting('app.search'), ','))",
        "(SELECT current_setting('app.search') AS pattern) p, " + joined + "label LIKE pattern",
        "(SELECT DISTINCT id, team FROM sales.staff WHERE " + match + ") s" + OPEN_TEAMS);
  }

  /** USER106. */
  @Test
  void refusesAClosedViewThatReadsASetting() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String condition :
          List.of(
              "label LIKE left(label, 0) || current_setting('app.search')",
              "label COLLATE \"C\" ILIKE current_setting('app.search')",
              "salary * current_setting('app.search')::integer = 10")) {
        replaceSearchedView(
            "(SELECT DISTINCT id, team FROM sales.staff WHERE " + condition + ") s" + OPEN_TEAMS);
        assertThat(searchView(viewer, "1")).as(condition).isEqualTo("42501");
        assertThat(catchError(viewer, "TABLE reports.searched").getMessage())
            .contains("security_barrier = false");
        assertThat(readBarrier("searched")).startsWith("refused");
        removeSearchedBarrier();
        assertThat(searchView(viewer, "1")).as(condition).isEqualTo("[[1]]");
        assertThat(readBarrier("searched")).isEqualTo("none");
      }
    }
  }

  @Test
  void listsTheClosedViews() throws SQLException {
    assertThat(readBarrier("joined_staff")).isEqualTo("open");
    assertThat(readBarrier("joined_keyless")).isEqualTo("open");
    Map<String, String> expectedBySource =
        Map.of(
            "sales.details WHERE due > now() - interval '1 day' OR document ->> 'a' = 'b'", "open",
            "sales.details WHERE rate > 0", "closed: a value of sales.details.rate",
            "sales.staff_view WHERE team = 1", "closed: a row of sales.staff_view",
            "sales.staff WHERE salary / team > 1", "closed: /(integer, integer)");
    for (Map.Entry<String, String> expected : expectedBySource.entrySet()) {
      replaceSearchedView(expected.getKey());
      assertThat(readBarrier("searched")).as(expected.getKey()).isEqualTo(expected.getValue());
    }
  }

  private static String readBarrier(String viewName) throws SQLException {
    try (Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      return Queries.readValue(
          administrator,
          "SELECT concat_ws(': ', barrier, reason) FROM shunter.views WHERE view_name = '"
              + viewName
              + "'");
    }
  }

  /** An early end of the read would reveal that the failing row 99999 follows the row 1. */
  @Test
  void readsAClosedViewToItsEnd() throws SQLException {
    replaceSearchedView("sales.events WHERE 1 / (99999 - id) = 0");
    try (Connection viewer = connectViewer();
        var limited = viewer.createStatement()) {
      for (String text :
          List.of(
              "SELECT id FROM reports.searched WHERE id = 1 LIMIT 1",
              "SELECT EXISTS (SELECT FROM reports.searched WHERE id = 1)",
              "SELECT id FROM reports.searched WHERE (id || 'x')::integer = 1",
              "SELECT n FROM (VALUES (1), (2)) v(n), LATERAL (SELECT FROM reports.searched WHERE id = n LIMIT 1) s")) {
        assertThat(readOutcome(viewer, text)).as(text).isEqualTo("22012");
      }
      limited.setMaxRows(1);
      assertThatThrownBy(() -> limited.executeQuery("TABLE reports.searched"))
          .hasMessageContaining("division by zero");
    }
  }

  /** The hidden row's time can be neither decoded nor converted from a zone west of UTC. */
  @Test
  void revealsNoHiddenRowThroughAComparedTime() throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE VIEW reports.recent AS SELECT id, salary FROM sales.details"
            + OPEN_TEAMS
            + " AND (due IS NULL OR due > now() - interval '100 years')");
    try (Connection viewer = connectViewer()) {
      for (String zone : List.of("UTC", "America/New_York", "Europe/Berlin")) {
        Sql.executeStatement(viewer, "SET TimeZone = '" + zone + "'");
        assertThat(readOutcome(viewer, "SELECT id FROM reports.recent WHERE salary > 89"))
            .as(zone)
            .isEqualTo("[]");
        assertThat(readOutcome(viewer, "SELECT count(*) FROM reports.recent"))
            .as(zone)
            .isEqualTo("[[1]]");
      }
    }
  }

  /** USER130. The backend rejects the reader's template, and still gets the view's filter. */
  @Test
  void revealsNoHiddenRowAfterARejectedFragment() throws Exception {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE VIEW reports.due AS SELECT id, salary FROM sales.details WHERE due IS NULL OR due < '2100-01-01'");
    // No table copy can answer for a view of the backend.
    replaceSearchedView("sales.staff_view");
    try (Connection viewer = connectViewer()) {
      String text = "SELECT id FROM reports.due WHERE salary > ";
      String rejectedBranch =
          " UNION ALL SELECT id FROM reports.searched WHERE to_char(id, upper('9g9')) = ''";
      for (int bound : List.of(89, 90)) {
        double rejectionCount = fetchRejectionCount(sandbox, "sales");
        assertThat(readOutcome(viewer, text + bound)).isEqualTo("[]");
        assertThat(fetchRejectionCount(sandbox, "sales")).isEqualTo(rejectionCount);
        assertThat(readOutcome(viewer, text + bound + rejectedBranch)).isEqualTo("[]");
        assertThat(fetchRejectionCount(sandbox, "sales")).isEqualTo(rejectionCount + 1);
      }
    }
  }

  /**
   * USER133. The backend has other rules for Europe/Riga, so it would reject a cast of {@code due}.
   */
  @Test
  void keepsTheViewsFilterInATimeZoneWithOtherRules() throws SQLException {
    try (Connection viewer = connectViewer()) {
      Sql.executeStatement(viewer, "SET TimeZone = 'Europe/Riga'");
      replaceSearchedView("sales.details WHERE due IS NULL OR due < now()");
      assertThat(readOutcome(viewer, "SELECT id FROM reports.searched")).isEqualTo("[[1]]");
      assertThat(readOutcome(viewer, "SELECT id FROM reports.searched WHERE id = 9"))
          .isEqualTo("[]");
    }
  }

  /** The administrator's query has no barrier, and casts each local time. */
  @ParameterizedTest
  @CsvSource({
    "Europe/Berlin, 2024-03-31 01:00Z",
    "Europe/Berlin, 2024-10-27 01:00Z",
    "Pacific/Apia, 2011-12-30 10:00Z",
    "America/New_York, 2024-03-31 01:00Z",
    "Europe/Berlin, infinity"
  })
  void comparesLocalTimesAroundATransition(String zone, String transition) throws SQLException {
    try (Connection viewer = connectViewer();
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      for (String operator : List.of("<", "<=", "=", ">=", ">")) {
        replaceSearchedView(
            "sales.local_times WHERE (local_time %s current_setting('app.start')::timestamptz + current_setting('app.shift')::interval) IS NOT FALSE"
                .formatted(operator));
        for (int minuteCount : List.of(-1560, -1440, -90, -60, -30, 0, 30, 60, 90, 1440, 1560)) {
          for (Connection connection : List.of(viewer, administrator)) {
            Sql.executeStatement(
                connection,
                "SET TimeZone = '%s'; SET app.start = '%s'; SET app.shift = '%d minutes'"
                    .formatted(zone, transition, minuteCount));
          }
          String text = "SELECT id FROM reports.searched ORDER BY id";
          assertThat(Queries.readRows(viewer, text))
              .as("%s %d minutes", operator, minuteCount)
              .isNotEmpty()
              .isEqualTo(Queries.readRows(administrator, text));
        }
      }
    }
  }

  /** USER106. */
  @Test
  void refusesAClosedViewThatReadsTheSearchPathOrTheEncoding() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String value :
          List.of(
              "current_schema",
              "pg_client_encoding()",
              "to_regclass('staff')::text",
              "has_table_privilege(label, 'SELECT')::text")) {
        replaceSearchedView("sales.staff WHERE label > " + value + " AND 1 / (id - 9) > 0");
        assertThat(catchError(viewer, "TABLE reports.searched").getMessage())
            .as(value)
            .contains("search_path or client_encoding", "security_barrier = false");
      }
    }
  }

  /** USER106. The setting would decide whether the row 9 reaches the division. */
  @Test
  void revealsNoHiddenRowThroughATableOfSettings() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String subquery :
          List.of(
              "max(setting) FROM pg_settings WHERE name = 'application_name'",
              "max(application_name) FROM pg_stat_activity WHERE pid = pg_backend_pid()")) {
        replaceSearchedView(
            "sales.staff WHERE CASE WHEN label = (SELECT "
                + subquery
                + ") THEN 1 / (id - 9) > 1 END");
        for (String label : List.of("merger", "other")) {
          Sql.executeStatement(viewer, "SET application_name = " + label);
          assertThat(readOutcome(viewer, "TABLE reports.searched")).as(subquery).isEqualTo("42501");
        }
      }
    }
  }

  /** USER106. Only west of UTC would the row 1 reach the division. */
  @Test
  void revealsNoHiddenTimeThroughTheTimeZone() throws SQLException {
    replaceSearchedView(
        "sales.details WHERE id < 5 AND due > timestamptz '2020-01-01 00:00+00' AND 1 / (id - 1) > 0");
    try (Connection viewer = connectViewer()) {
      Sql.executeStatement(viewer, "SET TimeZone = 'Asia/Tokyo'");
      String expected = readOutcome(viewer, "TABLE reports.searched");
      Sql.executeStatement(viewer, "SET TimeZone = 'America/New_York'");
      assertThat(readOutcome(viewer, "TABLE reports.searched"))
          .as("the outcome in another time zone")
          .isEqualTo(expected)
          .isEqualTo("42501");
      Sql.executeStatement(viewer, "SET TimeZone = 'UTC'");
      Sql.executeStatement(viewer, "PREPARE search AS TABLE reports.searched");
      assertThat(readOutcome(viewer, "EXECUTE search")).isEqualTo("[]");
      Sql.executeStatement(viewer, "SET TIME ZONE -5");
      assertThat(readOutcome(viewer, "EXECUTE search")).isEqualTo("42501");
      removeSearchedBarrier();
      assertThat(readOutcome(viewer, "TABLE reports.searched")).isEqualTo("22012");
    }
  }

  /** USER121. */
  @Test
  void revealsNoHiddenTextThroughAnyPatternWithoutColumns() throws SQLException {
    assertNoPatternLeaks(
        Stream.of(
                "label LIKE (SELECT current_setting('app.search'))",
                "CASE WHEN id > 0 THEN label LIKE current_setting('app.search') END",
                "coalesce(label LIKE current_setting('app.search'), false)",
                "label LIKE ANY (string_to_array(current_setting('app.search'), ','))",
                "label ~ current_setting('app.search')")
            .map(
                match ->
                    "(SELECT DISTINCT id, team FROM sales.staff WHERE "
                        + match
                        + ") s"
                        + OPEN_TEAMS)
            .toArray(String[]::new));
  }

  /** USER122. Only the hidden rows could tell whether the branch runs. */
  @Test
  void refusesAMalformedPatternInABranchThatNeverRuns() throws SQLException {
    replaceSearchedView(
        "(SELECT current_setting('app.search') AS pattern) p, sales.staff"
            + " WHERE CASE WHEN id < 0 THEN label LIKE pattern ELSE id = 1 END");
    try (Connection viewer = connectViewer()) {
      assertThat(searchView(viewer, "mer\\")).isEqualTo("22025");
      assertThat(searchView(viewer, "mer")).isEqualTo("[[1]]");
    }
  }

  private static void assertNoPatternLeaks(String... sources) throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String source : sources) {
        replaceSearchedView(source);
        assertThat(searchView(viewer, "1")).as(source).isEqualTo("[[1]]");
        assertThat(searchView(viewer, "mer\\"))
            .as("the outcome for a hidden prefix in %s", source)
            .isEqualTo(searchView(viewer, "other\\"));
      }
    }
  }

  /** USER110. The pattern "mer%" would reveal a hidden text, so the owner must allow that. */
  @Test
  void guardsACastWithAConditionOnASetting() throws SQLException {
    replaceSearchedView(
        "sales.staff WHERE label::integer > 0 AND label LIKE current_setting('app.search')");
    try (Connection viewer = connectViewer()) {
      assertThat(searchView(viewer, "1")).isEqualTo("42501");
      removeSearchedBarrier();
      assertThat(searchView(viewer, "1")).isEqualTo("[[1]]");
    }
  }

  /** USER112. The key overflows in the row 9, which generates nothing. */
  @Test
  void evaluatesNoJoinKeyForARowThatATableFunctionRemoves() throws SQLException {
    replaceSearchedView(
        "(SELECT id, salary, jsonb_array_elements(CASE id WHEN 1 THEN jsonb '[1]' ELSE '[]' END) FROM sales.staff) s"
            + " JOIN billing.teams t ON t.team * 300000000 = salary * 30000000");
    try (Connection viewer = connectViewer()) {
      assertThat(readOutcome(viewer, "TABLE reports.searched")).isEqualTo("[[1]]");
    }
  }

  /** USER113. */
  @Test
  void failsOnATableFunctionOfAnInnerViewWhateverTheFilter() throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE VIEW reports.expanded AS SELECT id, team FROM sales.staff,"
            + " jsonb_array_elements(CASE id WHEN 9 THEN jsonb 'null' ELSE '[1]' END)");
    replaceSearchedView("reports.expanded" + OPEN_TEAMS);
    try (Connection viewer = connectViewer()) {
      for (int id : List.of(1, 8, 9)) {
        assertThat(readOutcome(viewer, "SELECT id FROM reports.searched WHERE id = " + id))
            .isEqualTo("22023");
      }
    }
  }

  private static void replaceSearchedView(String source) throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE OR REPLACE VIEW reports.searched AS SELECT id FROM " + source);
  }

  private static void removeSearchedBarrier() throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "ALTER VIEW reports.searched SET (security_barrier = false)");
  }

  private static String searchView(Connection viewer, String pattern) throws SQLException {
    Sql.executeStatement(viewer, "SET app.search = '" + pattern + "'");
    return readOutcome(viewer, "TABLE reports.searched");
  }

  /** USER90. The product overflows for the salaries 90 and 40, of which only 90 is hidden. */
  @Test
  void revealsNoHiddenRowThroughAnOverflowInAnAggregate() throws SQLException {
    String totals =
        "(SELECT id, team, salary, sum(salary * 60000000) AS grades FROM sales.keyless GROUP BY 1, 2, 3) t";
    String visibleIds = " WHERE id IN (SELECT id FROM sales.staff WHERE id < 9)";
    String[] definitions = {
      COLUMNS + totals + visibleIds,
      "SELECT s.id, s.salary, t.grades FROM sales.staff s JOIN "
          + totals
          + " USING (id) WHERE s.team IS DISTINCT FROM 3",
      "SELECT s.id, s.salary, t.id - s.id + coalesce(t.grades, 0) AS grades FROM sales.staff s LEFT JOIN "
          + totals
          + " USING (id) WHERE s.team IS DISTINCT FROM 3",
      "SELECT id, salary, max(salary * 60000000) FILTER (WHERE id > 0) AS grades FROM sales.staff"
          + " GROUP BY 1, 2 HAVING count(*) FILTER (WHERE team = 3) = 0",
      "SELECT id, salary, (SELECT sum(k.salary * 60000000) FROM sales.keyless k WHERE k.id = s.id) AS grades"
          + " FROM sales.staff s LEFT JOIN billing.teams USING (team) WHERE is_open IS NOT FALSE"
    };
    assertNoLeaks("product", definitions);
    try (Connection viewer = connectViewer()) {
      for (int index = 0; index < definitions.length; index++) {
        String text = "SELECT id, grades FROM reports.product_" + index + " WHERE ";
        assertThat(readOutcome(viewer, text + "id = 9")).as(text).isEqualTo("[]");
        assertThat(readOutcome(viewer, text + "id IN (1, 9)"))
            .as(text)
            .isEqualTo("[[1, 600000000]]");
        assertThat(readOutcome(viewer, text + "id IN (1, 9) AND grades > 5"))
            .as(text)
            .isEqualTo("[[1, 600000000]]");
        assertThat(readOutcome(viewer, text + "id = 4")).as(text).isEqualTo("22003");
      }
    }
  }

  /** USER22. */
  @Test
  void revealsNoHiddenRowThroughAnErrorThatNoSecondRunAvoids() throws SQLException {
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        "CREATE VIEW reports.paid_staff AS SELECT * FROM sales.staff WHERE salary > 0");
    assertNoLeaks(
        "fallible",
        COLUMNS + "sales.staff WHERE to_json(grades)::text = '[1]'",
        COLUMNS + "(TABLE sales.staff UNION ALL TABLE sales.keyless) s" + OPEN_TEAMS,
        COLUMNS + "sales.staff_view" + OPEN_TEAMS,
        COLUMNS + "sales.ratios" + OPEN_TEAMS + " AND ratio <> 7",
        COLUMNS + "reports.paid_staff" + OPEN_TEAMS,
        COLUMNS + "sales.staff WHERE now() + salary * interval '5000 years' < now()",
        COLUMNS + "sales.staff WHERE salary::numeric * 2e131070 < 0",
        COLUMNS + "sales.staff WHERE replace(label, 'r', repeat('*', 9000000)) ~ 'x'");
  }

  /** USER73. */
  @Test
  void revealsNoHiddenRowBelowADistinctOrAnInexactKey() throws SQLException {
    assertNoLeaks(
        "grouped",
        "SELECT DISTINCT id, salary, grades FROM sales.staff" + OPEN_TEAMS,
        COLUMNS + "(SELECT DISTINCT * FROM sales.staff) s" + OPEN_TEAMS);
  }

  /** USER82. */
  @Test
  void revealsNoHiddenRowThroughAVirtualColumn() throws SQLException {
    assertNoLeaks("virtual", "SELECT id, salary, rate AS grades FROM sales.details" + OPEN_TEAMS);
  }

  @Test
  void comparesACollatedVarcharWithAPaddedConstant() throws SQLException {
    try (Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      String query = "SELECT count(*) FROM sales.codes WHERE label = 'ann'::char(4)";
      assertThat(Queries.readValue(administrator, query)).isEqualTo("1");
    }
  }

  /** QRY101. */
  @Test
  void ordersRowsUnderTheCollationOfTheirFirstField() throws SQLException {
    try (Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      Map.of(
              "(name, id) > ('ann', 0)", "[[1], [9]]",
              "(name, id) > ('ann', 1)", "[[9]]",
              "('EVE', 9) > (name, id)", "[[1]]",
              "(0, name, id) <= (0, 'aNN', 1)", "[[1]]")
          .forEach(
              (condition, expected) ->
                  assertThat(
                          readOutcome(
                              administrator,
                              "SELECT id FROM sales.people WHERE " + condition + " ORDER BY id"))
                      .as(condition)
                      .isEqualTo(expected));
    }
  }

  /** REL61: trailing spaces of the constant count only if its type is text. */
  @Test
  void filtersAPaddedColumnUnderItsCollation() throws SQLException {
    try (Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      for (String condition :
          List.of(
              "code = 'ann'",
              "'ann ' = code",
              "code = 'ann '::varchar",
              "code = 'ann'::text",
              "code <> 'ann '::text",
              "code < 'ann '::text",
              "code >= 'ann '",
              "code IN ('ann ', 'bob')",
              "code IN ('ann '::text, 'bob')",
              "code NOT IN ('ann '::text)",
              "code NOT IN ('an', 'bob')",
              "code = ANY ('{\"ann \"}')",
              "code <> ALL (ARRAY['ann '])")) {
        for (String query :
            List.of(
                "SELECT count(*) FROM sales.codes WHERE " + condition,
                "SELECT (" + condition + ")::int FROM sales.codes")) {
          assertThat(Queries.readValue(administrator, query)).as(query).isEqualTo("1");
        }
      }
    }
  }

  /** Creates a view per definition, and compares a query that matches the row 9 with another. */
  private static void assertNoLeaks(String prefix, String... definitions) throws SQLException {
    Map<String, List<String>> leaks = new TreeMap<>();
    try (Connection viewer = connectViewer()) {
      for (int index = 0; index < definitions.length; index++) {
        String view = "reports." + prefix + "_" + index;
        TwoBackendFixture.runScript(
            SharedFixtures.openConnection(sandbox, 0),
            "CREATE VIEW " + view + " AS " + definitions[index]);
        String text = "SELECT grades FROM " + view + " WHERE id = 9 AND salary > ";
        List<String> outcomes =
            List.of(readOutcome(viewer, text + 89), readOutcome(viewer, text + 90));
        if (!outcomes.getFirst().equals(outcomes.getLast())) {
          leaks.put(definitions[index], outcomes);
        }
      }
    }
    assertThat(leaks).as("the views that reveal a row").isEmpty();
  }

  /** USER40. PostgreSQL's estimator applies a pattern to the most common values of a column. */
  @Test
  void revealsNoHiddenRowThroughTheBackendsStatistics() throws SQLException {
    try (Connection viewer = connectViewer()) {
      for (String condition :
          List.of(
              "name LIKE 'merg%\\'",
              "code ILIKE 'merg%\\'",
              "name LIKE ANY (ARRAY['merg%\\', 'x'])",
              "NOT (name NOT LIKE 'merg%\\')")) {
        String text = "SELECT count(*) FROM reports.deals WHERE " + condition;
        assertThat(Queries.readValue(viewer, text)).as(text).isEqualTo("0");
      }
    }
  }

  /**
   * USER133. The server rejects the filter, since it lacks the operator. The view may be closed.
   */
  @Test
  void decodesNoHiddenValueAfterTheServerRejectsTheViewsFilter() throws SQLException {
    try (Connection viewer = connectViewer();
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(
          administrator,
          "CREATE VIEW reports.rejected AS SELECT id FROM sales.details WHERE team = 1 AND document @> '[]'");
      String barrier =
          Queries.readValue(
              administrator, "SELECT barrier FROM shunter.views WHERE view_name = 'rejected'");
      renameJsonOperator("@>", "@>@");
      try {
        String outcome = readOutcome(viewer, "TABLE reports.rejected");
        if (barrier.equals("open")) {
          assertThat(outcome).as("outcome of an open view").isEqualTo("[[1]]");
        } else {
          assertThat(barrier).isEqualTo("closed");
        }
      } finally {
        renameJsonOperator("@>@", "@>");
      }
    }
  }

  private static void renameJsonOperator(String name, String newName) throws SQLException {
    for (ManagedServer server : sandbox.getServers()) {
      if (server instanceof PostgresServer backend) {
        TwoBackendFixture.runScript(
            backend.openConnection(),
            "UPDATE pg_operator SET oprname = '%s' WHERE oprname = '%s' AND oprleft = 'jsonb'::regtype"
                .formatted(newName, name));
      }
    }
  }

  private static Connection connectViewer() throws SQLException {
    return ViewReader.openConnection(sandbox);
  }
}
