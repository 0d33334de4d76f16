package dev.shunter.server.query;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.testing.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A valid query does not fail because of its plan. */
class PlanRetryTest {
  private static final String AMOUNTS =
      "(SELECT id, CASE WHEN id > 900 THEN 'Infinity' ELSE id::numeric END AS amount FROM store.items) i";

  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    SequenceBackend backend = new SequenceBackend();
    backend.rowCounts.putAll(
        Map.of(
            "items",
            1000L,
            "accepted",
            900L,
            "depots",
            45L,
            "orders",
            600_000L,
            "invoices",
            599_998L));
    String configuration =
        TestNode.BASE_CONFIGURATION.replace(
                "views:\n", "views:\n  reports.items: SELECT id FROM store.items WHERE id > 0\n")
            + "  store: {type: sequence}\n";
    node = new TestNode(directory, configuration, new MemoryBackend(), backend);
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  /** QRY301. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "SELECT max(amount::integer) FILTER (WHERE amount < 'Infinity') FROM %s; 900",
        "SELECT amount::integer FROM %s JOIN store.accepted a ON a.id = i.id ORDER BY 1 DESC LIMIT 1; 900",
        "SELECT max(amount::integer) FROM %s JOIN store.accepted a ON a.id = i.id; 900",
        "SELECT count(*) FROM %s JOIN store.accepted a ON a.id = i.id WHERE amount::integer > 0; 900",
        "SELECT count(*) FROM %s JOIN store.depots d ON i.id <= d.id AND d.id <= CASE WHEN i.id > 0 THEN amount END::integer; 45"
      })
  void castsNoInfinityThatNoRowNeeds(String query, String expected) throws SQLException {
    assertAnswerUnderAllPlans(query.formatted(AMOUNTS), expected);
  }

  /** COPY582: another equality connects the two relations, so the one that overflows is no key. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT count(*) FROM %s JOIN store.accepted a ON a.id = i.id AND a.id = amount::integer; 900",
        "SELECT count(*) FROM %s JOIN store.accepted a ON a.id = amount::integer WHERE a.id = i.id; 900",
        "SELECT count(a.id) FROM %s LEFT JOIN store.accepted a ON a.id = i.id AND a.id = amount::integer; 900",
        "SELECT count(*) FROM %s WHERE EXISTS (SELECT FROM store.accepted a WHERE a.id = i.id AND a.id = amount::integer); 900",
        "SELECT count(a.id) FROM %s LEFT JOIN store.accepted a ON a.id = i.id AND a.id = i.id + 0 / (i.id - 950); 900",
        "SELECT count(*) FROM %s, store.depots d WHERE d.id = i.id AND d.id * 100000000000000000 = i.id * 100000000000000000; 45",
        "SELECT count(*) FROM %s JOIN store.accepted a ON a.id = i.id JOIN store.depots d ON d.id = a.id + 1 WHERE amount::integer > 0; 44"
      })
  void computesNoSecondJoinKeyThatNoRowNeeds(String query, String expected) throws SQLException {
    assertAnswerUnderAllPlans(query.formatted(AMOUNTS), expected);
  }

  @Test
  @KnownBug(id = "COPY582", symptom = "feature not supported")
  void computesNoSecondJoinKeyForAReaderOfAView() throws SQLException {
    try (Connection connection = node.connect("ana")) {
      assertThat(
              runSql(
                  connection,
                  "SELECT count(*) FROM %s JOIN generate_series(1, 900) a (id) ON a.id = i.id AND a.id = amount::integer"
                      .formatted(AMOUNTS.replace("store.", "reports."))))
          .containsExactly("900");
    }
  }

  /** QRY603: the guard is NULL for the pair whose divisor is 0. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT count(a.id) FROM store.items i LEFT JOIN store.accepted a ON %s; 899",
        "SELECT count(a.id + i.id) FROM store.items i FULL JOIN store.accepted a ON %s; 899",
        "SELECT count(*) FROM store.items i WHERE EXISTS (SELECT FROM store.accepted a WHERE %s); 899",
        "SELECT count(*) FROM store.items i WHERE NOT EXISTS (SELECT FROM store.accepted a WHERE %s); 101"
      })
  void stopsAJoinConditionAtANullConjunct(String query, String expected) throws SQLException {
    assertAnswerUnderAllPlans(
        query.formatted("a.id = i.id AND i.id >= nullif(a.id, 7) AND a.id / (i.id - 7) > -1000"),
        expected);
  }

  /** QRY600: no key fails. A join on the first key alone would compare 3.5e11 pairs. */
  @Test
  void keepsTheJoinKeysAfterAnErrorElsewhere() throws SQLException {
    String join =
        " FROM store.orders o JOIN store.invoices i ON (i.id > 0) = (o.id > 0) AND i.id = o.id - 2";
    try (Connection connection = node.connect("admin")) {
      runSql(connection, "SET statement_timeout = '1min'");
      runSql(connection, "SET shunter.policy = pull");
      assertThat(
              runSql(
                  connection,
                  "SELECT count(*)" + join + " WHERE o.id * 15400000000000 > 5 AND i.id < 590000"))
          .containsExactly("589999");
      assertThat(catchState(connection, "SELECT max(i.id * 15400000000000)" + join))
          .isEqualTo("22003");
    }
  }

  /** The plan compares up to 3.6e11 pairs. A fix needs a longer timeout for slow machines. */
  @ParameterizedTest
  @KnownBug(id = "QRY602", symptom = "statement timeout")
  @CsvSource(
      delimiter = ';',
      value = {
        "LEFT JOIN (SELECT id, -id AS code FROM store.depots) d ON d.id = o.id AND (d.code < 0) = (i.id > 0); 45",
        "JOIN store.depots d ON (d.id = 1) = (o.id > 0) AND (d.id < 2) = (i.id > 0); 599998",
        "AND (i.id > 0) = (o.id > 0) JOIN store.depots d ON d.id = 1; 599998"
      })
  void joinsOnACastBesideUnselectiveEqualities(String otherJoin, String expected)
      throws SQLException {
    try (Connection connection = node.connect("admin")) {
      runSql(connection, "SET statement_timeout = '5s'");
      assertThat(
              runSql(
                  connection,
                  "SELECT count(d.id) FROM store.orders o JOIN store.invoices i ON i.id::text::integer = o.id "
                      + otherJoin))
          .containsExactly(expected);
    }
  }

  /** A query with a side effect cannot run again after a key has failed. */
  @Test
  @KnownBug(id = "QRY602", symptom = "statement timeout")
  void joinsOnACastInAQueryWithASideEffect() throws SQLException {
    try (Connection connection = node.connect("admin")) {
      runSql(connection, "SET statement_timeout = '5s'");
      assertThat(
              runSql(
                  connection,
                  "SELECT set_config('app.count', count(*)::text, false) FROM store.orders o JOIN store.invoices i ON i.id::text::integer = o.id AND (i.id > 0) = (o.id > 0)"))
          .containsExactly("599998");
    }
  }

  /** QRY924. The key raises 42704 for an item without a partner. */
  @Test
  void readsNoSettingForAnItemWithoutAPartner() throws SQLException {
    assertAnswerUnderAllPlans(
        "SELECT count(*) FROM store.items i JOIN store.depots d ON (i.id <= 45) = (d.id > 0) AND i.id + 0 * length(current_setting(CASE WHEN i.id <= 45 THEN 'search_path' ELSE 'app.undefined' END)) = d.id",
        "45");
  }

  /** USER871. The key fails for an item without a partner. */
  @Test
  void triesAKeyThatHasFailedOnlyOnce() throws SQLException {
    String query =
        "SELECT count(*) FROM store.items i JOIN store.accepted a ON (i.id <= 900) = (a.id > 0) AND i.id + 0 / (i.id - 950) = a.id";
    try (Connection connection = node.connect("admin")) {
      for (int index = 0; index < 5; index++) {
        assertThat(runSql(connection, query)).containsExactly("900");
      }
      assertThat(
              runSql(
                  connection,
                  "SELECT error_code FROM shunter.local_queries WHERE NOT is_exploration AND error_code IS NOT NULL AND text = '%s'"
                      .formatted(query)))
          .as("the failed runs")
          .hasSizeLessThan(2);
    }
  }

  /** QRY602. Only the items beyond the accepted ones fail, in the key or in another condition. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "(i.id + 0 / (i.id - 950)) = o.id; 900",
        "i.id::text::integer = o.id AND 1 / (i.id - 950) <= 0; 900"
      })
  void castsNoKeyThatALookupRemoves(String condition, String expected) throws SQLException {
    assertAnswerUnderAllPlans(
        "SELECT count(*) FROM store.items i, store.items o, store.accepted a WHERE a.id = i.id AND (a.id > 0) = (o.id > 0) AND "
            + condition,
        expected);
  }

  @Test
  void reportsTheCastOfAnInfinityThatARowNeeds() throws SQLException {
    try (Connection connection = node.connect("admin")) {
      assertThat(catchState(connection, "SELECT max(amount::integer) FROM " + AMOUNTS))
          .isEqualTo("0A000");
    }
  }

  /** QRY303. */
  @Test
  void explainsACalendarConditionWithADistantBound() throws SQLException {
    try (Connection connection = node.connect("admin")) {
      assertThat(
              runSql(
                  connection,
                  "EXPLAIN SELECT count(*) FROM shunter.query_history WHERE finished_at::date BETWEEN '2025-01-01' AND '9999-12-31'"))
          .isNotEmpty();
    }
  }

  private static void assertAnswerUnderAllPlans(String query, String expected) throws SQLException {
    try (Connection connection = node.connect("admin")) {
      for (String policy : List.of("learned", "prior", "pull", "push", "bind", "random")) {
        runSql(connection, "SET shunter.policy = " + policy);
        for (int draw = 0; draw < (policy.equals("random") ? 40 : 1); draw++) {
          assertThat(runSql(connection, query)).as(policy).containsExactly(expected);
        }
      }
    }
  }
}
