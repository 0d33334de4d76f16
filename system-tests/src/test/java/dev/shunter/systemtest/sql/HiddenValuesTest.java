package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxSecrets;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** USER22. The hidden row 9 has an array of two dimensions, which Shunter cannot decode. */
class HiddenValuesTest {
  private static final String TABLES =
      """
      CREATE SCHEMA IF NOT EXISTS sales;
      CREATE SCHEMA IF NOT EXISTS billing;
      CREATE TABLE sales.staff (id integer PRIMARY KEY, team integer, salary integer, grades integer[]);
      INSERT INTO sales.staff VALUES (1, 1, 10, '{1}'), (2, 1, 20, '{2}'), (3, 2, 30, NULL), (4, NULL, 40, '{4}'),
        (9, 3, 90, '{{1,2},{3,4}}');
      CREATE TABLE sales.keyless AS TABLE sales.staff;
      CREATE TABLE billing.teams (team integer PRIMARY KEY, name text, is_open boolean);
      INSERT INTO billing.teams VALUES (1, 'a', true), (2, 'b', true), (3, 'c', false), (5, 'e', true);
      CREATE TABLE sales.deals AS SELECT CASE WHEN n > 100 THEN 'merger' ELSE (n % 5)::text END AS name, n <= 100 AS is_public
        FROM generate_series(1, 200) n;
      ALTER TABLE sales.deals ADD code varchar(9);
      UPDATE sales.deals SET code = name;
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
      addViewer();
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
        for (String output :
            List.of("grades", "grades, set_config('application_name', 'x', true)")) {
          for (int bound : List.of(89, 90)) {
            String text =
                "SELECT %s FROM %s WHERE id = 9 AND salary > %d".formatted(output, view, bound);
            assertThat(Queries.readRows(viewer, text)).as(text).isEmpty();
          }
        }
      }
    }
  }

  /** A side effect makes the first run read the columns late. */
  @Test
  void returnsTheVisibleRows() throws SQLException {
    try (Connection viewer = connectViewer();
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      for (String view : VIEWS.keySet()) {
        for (String condition : List.of("true", "salary > 10", "id IS NULL")) {
          String text = "SELECT id, salary, %s FROM " + view + " WHERE " + condition;
          List<List<String>> expected = Queries.readRows(administrator, text.formatted("'x'"));
          List<List<String>> actual =
              Queries.readRows(viewer, text.formatted("set_config('application_name', 'x', true)"));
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

  @Test
  @KnownBug(id = "USER22", symptom = "dimension")
  void revealsNoHiddenRowThroughAColumnOfTheViewsCondition() throws SQLException {
    try (Connection viewer = connectViewer();
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(
          administrator,
          "CREATE VIEW reports.graded AS SELECT id, salary FROM sales.staff WHERE to_json(grades)::text = '[1]'");
      assertThat(
              Queries.readRows(
                  viewer, "SELECT id FROM reports.graded WHERE id = 9 AND salary > 89"))
          .isEmpty();
    }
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

  /** Adds a user with the administrator's password and a grant on the views only. */
  private static void addViewer() throws IOException {
    Path file =
        sandbox
            .getDirectory()
            .resolve(sandbox.getCluster().planners().getFirst().name())
            .resolve("users.yaml");
    ObjectMapper yaml = new YAMLMapper();
    JsonNode root = yaml.readTree(file.toFile());
    ObjectNode users = (ObjectNode) root.get("users");
    String verifier = users.get(SandboxSecrets.ADMINISTRATOR).get("password").asText();
    users.putObject("viewer").put("password", verifier).putArray("grants").add("reports");
    Path replacement = file.resolveSibling("users.new");
    yaml.writeValue(replacement.toFile(), root);
    Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Connection connectViewer() throws SQLException {
    return DriverManager.getConnection(
        sandbox
            .getCluster()
            .planners()
            .getFirst()
            .jdbcUrl()
            .replace("user=" + SandboxSecrets.ADMINISTRATOR, "user=viewer"));
  }
}
