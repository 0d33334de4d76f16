package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements that fail in only one of Shunter and PostgreSQL. */
class ErrorDifferencesTest {
  private static ReferenceDatabase reference;
  private static Sandbox sandbox;

  @BeforeAll
  static void startServers() throws SQLException {
    reference = ReferenceDatabase.startEmpty(SharedFixtures.createDirectory("errors-reference"));
    String script = LocalFiles.readResource("/sql/lowering-tables.sql");
    TwoBackendFixture.runScript(reference.openConnection(), script);
    sandbox = TwoBackendFixture.startSandbox("errors", script);
  }

  @AfterAll
  static void stopServers() {
    sandbox.close();
    reference.close();
  }

  @Test
  @KnownBug(id = "KA33", symptom = "the outcome in Shunter")
  void failsOnAnUnusedMaterializedOutput() throws SQLException {
    assertOutcomes(
        "WITH r AS MATERIALIZED (SELECT 1 / quantity FROM sales.orders) SELECT count(*) FROM r",
        "22012",
        "22012");
  }

  /** QRY922. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT x + y FROM (SELECT 1 AS a, 2 AS b) t, LATERAL (VALUES (t.*)) q (x, y) | 3
          SELECT sum(column3) FROM (SELECT 1 AS a, 2 AS b) t, LATERAL (VALUES (0, t.*), (3, 4, 5)) q | 7
          SELECT column2 FROM (VALUES ((ROW(1, 2)).*)) q | 2
          SELECT column1 FROM (SELECT 1 AS a, 2 AS b) t, LATERAL (VALUES (t)) q | (1,2)
          SELECT (VALUES (t.*)) FROM (SELECT 1 AS a) t | 1
          SELECT 1 FROM (SELECT 1 AS a, 2 AS b) t, LATERAL (VALUES (t.*), (3)) q | 42601
          """)
  void expandsAWildcardInValues(String text, String expectedOutcome) throws SQLException {
    assertOutcomes(text, expectedOutcome, expectedOutcome);
  }

  /** QRY103. */
  @Test
  void refusesTheMaximumOfOneRowWithConflictingCollations() throws SQLException {
    String text =
        "SELECT count(*) FROM (SELECT max(posix || code%s) AS m FROM (TABLE sales.words LIMIT 1) w) r WHERE m IS NULL OR length(m) >= 0";
    assertOutcomes(text.formatted(""), "1", "42P22");
    assertOutcomes(text.formatted(" COLLATE \"C\""), "1", "1");
  }

  /** QRY103. */
  @Test
  void comparesRecordsWithConflictingCollationsBytewise() throws SQLException {
    assertOutcomes(
        "SELECT a = b FROM (SELECT 'x' COLLATE \"C\") a, (SELECT 'x' COLLATE \"POSIX\") b",
        "42P22",
        "t");
  }

  /** QRY140. */
  @Test
  void readsAnUndefinedSettingOnlyIfARowNeedsIt() throws SQLException {
    String text =
        "SELECT count(*) > 0 FROM sales.orders WHERE order_id %s 0 OR current_setting('undefined.name') = 'x'";
    assertOutcomes(text.formatted(">="), "t", "t");
    assertOutcomes(text.formatted("<"), "42704", "42704");
    assertOutcomes("SELECT current_setting('undefined.name')", "42704", "42704");
  }

  /** QRY141. */
  @Test
  void skipsConflictingCollationsBesideAFalseConstant() throws SQLException {
    assertOutcomes("SELECT bool_or((posix, 'x') = (code, 'a')) FROM sales.words", "f", "f");
    assertOutcomes("SELECT bool_and((posix, 'x') <> (code, 'a')) FROM sales.words", "t", "t");
    assertOutcomes("SELECT bool_or((posix, 'a') = (code, 'a')) FROM sales.words", "42P22", "42P22");
    assertOutcomes("SELECT bool_or(1 / quantity = 1 AND 1 = 2) FROM sales.orders", "f", "f");
    assertOutcomes(
        "SELECT bool_or(1 / quantity = 1 AND 2 = 2) FROM sales.orders", "22012", "22012");
  }

  /** QRY141. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "1 / quantity = 1 AND (region > 0 AND 1 = 2); f",
        "1 / quantity = 1 OR (region < 0 OR 1 = 1); t",
        "1 / quantity = 1 AND NOT (region < 0 OR true); f",
        "1 / quantity = 1 AND ((region > 0 AND false) OR (order_id > 0 AND 1 = 2)); f",
        "(1 / quantity = 1 OR region > 1) AND (region > 0 AND (order_id > 0 AND 1 = 2)); f",
        "(region > 0 AND 1 = 2) AND 1 / 0 = 1; f",
        "1 / quantity = 1 AND ((region > 0 AND false) OR order_id > 0); 22012",
        "1 / quantity = 1 AND (region > 0 AND 2 = 2); 22012",
        "1 / quantity = 1 AND (region > 0 AND NULL); 22012",
        "1 / quantity = 1 AND (region > 0 AND now() < '2000-01-01'); 22012",
        "region > 0 AND 1 / 0 = 1 AND (region > 0 AND false); 22012",
        "region > 0 AND (region > 0 AND (true OR 1 / 0 = 1)) AND 4 / region > 0; t"
      })
  void evaluatesNoOperandIfANestedConstantDecides(String condition, String outcome)
      throws SQLException {
    assertOutcomes("SELECT bool_or(%s) FROM sales.orders".formatted(condition), outcome, outcome);
  }

  @ParameterizedTest
  @KnownBug(id = "QRY141", symptom = "the outcome in Shunter.*but was: \"22(012|P02)\"")
  @CsvSource(
      delimiter = ';',
      value = {
        "(SELECT reference::integer > 9) OR (region > 1 OR 2 = 2); t",
        "60 / quantity > 20 AND CASE WHEN 1 = 2 THEN region > 1 ELSE false END; f",
        "60 / quantity > 20 OR coalesce(true, region > 1); t"
      })
  void evaluatesNoSubqueryOrOperandIfAnyFoldedConstantDecides(String condition, String outcome)
      throws SQLException {
    String text = "SELECT bool_or(%s) FROM sales.orders".formatted(condition);
    assertThat(readOutcome(reference.openConnection(), text)).isEqualTo(outcome);
    Connection connection = SharedFixtures.openConnection(sandbox, 0);
    Sql.executeStatement(connection, "SET shunter.policy = pull");
    assertThat(readOutcome(connection, text)).as("the outcome in Shunter").isEqualTo(outcome);
  }

  /** COPY582. One backend can run the join, and only users without a partner overflow. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM sales.users u JOIN sales.scans s ON %s",
        "SELECT count(s.scan_id) FROM sales.users u LEFT JOIN sales.scans s ON %s",
        "SELECT count(*) FROM sales.users u WHERE EXISTS (SELECT FROM sales.scans s WHERE %s)"
      })
  void failsOnNoSecondJoinKeyInABackend(String text) throws SQLException {
    assertAnswerUnderAllPolicies(
        text.formatted("s.scan_id = u.user_id%s"),
        " AND s.scan_id * 2000000 = u.user_id * 2000000");
  }

  /** USER870. A bind join computes the key for the amount 12, which has no partner. */
  @Test
  void failsOnNoSecondKeyOfABindJoin() throws SQLException {
    assertAnswerUnderAllPolicies(
        "SELECT count(*) FROM billing.invoices i JOIN sales.users u ON (u.user_id > 0) = (i.amount < 11) AND u.user_id = i.amount%s",
        " * 200000000 / 200000000");
  }

  /** Compares {@code text} with {@code fallibleSuffix} to the reference's answer without it. */
  private static void assertAnswerUnderAllPolicies(String text, String fallibleSuffix)
      throws SQLException {
    try (ReferenceComparison comparison = new ReferenceComparison(reference, sandbox)) {
      var expected = comparison.runOnReference(Query.createAdHoc("total", text.formatted("")));
      Query query = Query.createAdHoc("fallible", text.formatted(fallibleSuffix));
      assertThat(expected.answer()).isNotNull();
      assertThat(comparison.findDifferences(query, expected, ReferenceComparison.ALL_POLICIES))
          .isEmpty();
    }
  }

  /** QRY142. */
  @Test
  void keepsTheTextOfASearchPath() throws SQLException {
    assertOutcomes("SELECT set_config('search_path', 'a,B', false)", "a,B", "a,B");
  }

  private static void assertOutcomes(String text, String referenceOutcome, String shunterOutcome)
      throws SQLException {
    assertThat(readOutcome(reference.openConnection(), text))
        .as("the outcome in PostgreSQL")
        .isEqualTo(referenceOutcome);
    assertThat(readOutcome(SharedFixtures.openConnection(sandbox, 0), text))
        .as("the outcome in Shunter")
        .isEqualTo(shunterOutcome);
  }

  /** Returns the only value or the SQLSTATE of {@code text}, and closes {@code connection}. */
  private static String readOutcome(Connection connection, String text) {
    try (connection) {
      return Queries.readValue(connection, text);
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
