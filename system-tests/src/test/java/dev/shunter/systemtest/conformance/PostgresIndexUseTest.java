package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** PUB2002 to PUB2004: no conversion of a column hides its index from PostgreSQL. */
final class PostgresIndexUseTest {
  private static final List<String> DATABASES = List.of("bytewise", "english");
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d+");

  /** In these, {@code @} is an expression of the column {@code a}, and {@code #} a constant. */
  private static final List<String> SEARCHES =
      List.of(
          "SELECT id FROM t WHERE @ = #",
          "SELECT id FROM t WHERE @ IN (#, #, NULL)",
          "SELECT id FROM t WHERE @ = # OR @ = #",
          "SELECT id FROM t WHERE @ = # OR id = 7",
          "SELECT id FROM t WHERE (@, extra) IN ((#, 1), (#, 2))",
          "SELECT id FROM t WHERE (@ = # AND (extra = 1 OR extra > 5)) OR a IS NULL",
          "SELECT id FROM t WHERE a IS NULL");

  private static final List<String> ORDERED_READS =
      List.of(
          "SELECT id FROM t ORDER BY a DESC LIMIT 1",
          "SELECT id FROM t WHERE a > # ORDER BY a LIMIT 2");

  private static PostgresFixture server;

  @BeforeAll
  static void startServer() throws SQLException {
    server = new PostgresFixture();
    server.executeStatement("CREATE DATABASE bytewise");
    server.executeStatement(
        "CREATE DATABASE english TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
    for (String database : DATABASES) {
      server.executeIn(
          database,
          """
          CREATE EXTENSION citext;
          CREATE TYPE state AS ENUM ('done', 'failed');
          CREATE DOMAIN serial_number AS bigint;
          CREATE DOMAIN code AS varchar(9) COLLATE "C";
          CREATE DOMAIN token AS uuid;
          CREATE DOMAIN email AS citext;
          CREATE DOMAIN job_state AS state
          """);
    }
  }

  @AfterAll
  static void stopServer() throws SQLException {
    server.close();
  }

  /** {@code order} is {@code none} if the index has another order, or is on an enum's domain. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      bigint            | a       | 7                                      | extrema
      numeric(20)       | a       | 7                                      | extrema
      serial_number     | a       | 7                                      | extrema
      date              | a       | '2025-01-01'                           | extrema
      timestamptz       | a       | '2025-01-01 00:00Z'                    | extrema
      bytea             | a       | 'x'                                    | sort
      uuid              | a       | '00000000-0000-4000-8000-000000000007' | sort
      token             | a       | '00000000-0000-4000-8000-000000000007' | sort
      uuid              | a::text | 'no uuid'                              | none
      inet              | a       | '::1'                                  | extrema
      state             | a       | 'failed'                               | extrema
      state             | a::text | 'no label'                             | none
      job_state         | a       | 'failed'                               | none
      job_state         | a::text | 'failed'                               | none
      int4range         | a       | int4range(1, 5)                        | sort
      text              | a       | 'x'                                    | none
      varchar(9)        | a       | 'x'                                    | none
      varchar(9)        | a::text | 'x'                                    | none
      char(4)           | a       | 'x'                                    | none
      char(4)           | a::text | 'x'                                    | none
      citext            | a       | 'x'                                    | none
      email             | a       | 'x'                                    | none
      text COLLATE "C"  | a       | 'x'                                    | extrema
      code              | a       | 'x'                                    | extrema
      name              | a       | 'x'                                    | sort
      text COLLATE ucs_basic   | a | 'x'                                   | extrema
      text COLLATE "POSIX"     | a | 'x'                                   | extrema
      text COLLATE pg_c_utf8   | a | 'x'                                   | extrema
      text COLLATE "de-x-icu"  | a | 'x'                                   | none
      """)
  void usesTheIndexOfAColumn(String type, String operand, String constant, String order)
      throws SQLException {
    SoftAssertions softly = new SoftAssertions();
    for (String database : DATABASES) {
      server.executeIn(
          database,
          "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, a %s, extra int); CREATE INDEX t_a ON t (a)"
              .formatted(type));
      try (ConnectorHarness harness =
              server.createHarness(Map.of("database", database)).discoverTables();
          Connection connection = server.openDatabase(database)) {
        Sql.executeStatement(
            connection,
            "SET enable_seqscan = off; SET enable_sort = off; SET plan_cache_mode = force_generic_plan");
        for (String search : SEARCHES) {
          String query = search.replace("@", operand).replace("#", constant);
          softly.assertThat(harness.readRows(query)).isEmpty();
          softly
              .assertThat(explainQuery(harness, connection, query))
              .as("%s in %s", query, database)
              .containsPattern("Index Cond: \\(+a\\b");
        }
        for (String read : order.equals("none") ? List.<String>of() : ORDERED_READS) {
          String query = read.replace("#", constant);
          softly
              .assertThat(explainQuery(harness, connection, query))
              .as("%s in %s", query, database)
              .doesNotContain("Sort");
        }
        if (order.equals("extrema")) {
          softly
              .assertThat(explainQuery(harness, connection, "SELECT min(a), max(a) FROM t"))
              .as("the extrema in %s", database)
              .doesNotContain("Aggregate");
        }
      }
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ucs_basic", "\"POSIX\"", "pg_c_utf8"})
  void ordersAColumnByItsOwnBytewiseCollation(String collation) throws SQLException {
    SoftAssertions softly = new SoftAssertions();
    for (String database : DATABASES) {
      server.executeIn(
          database,
          """
          DROP TABLE IF EXISTS t;
          CREATE TABLE t AS SELECT id, w COLLATE %s AS a, w COLLATE "C" AS c, w AS plain
          FROM unnest(ARRAY['a', 'B', 'b', 'b', 'É', 'é', '', NULL]) WITH ORDINALITY t(w, id)
          """
              .formatted(collation));
      try (ConnectorHarness harness =
          server.createHarness(Map.of("database", database)).discoverTables()) {
        for (String query :
            List.of(
                "SELECT id, a < 'b', 'B' >= a, a < plain, a COLLATE \"C\" <= c FROM t ORDER BY a, id",
                "SELECT min(a), max(a) COLLATE \"C\" > min(c), min(a) < max(plain) FROM t",
                "SELECT string_agg(DISTINCT a, ',' ORDER BY a), array_agg(plain ORDER BY a DESC) FROM t",
                "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY a) COLLATE \"C\" > min(c) FROM t",
                "SELECT a, count(*) FROM t GROUP BY a HAVING a > 'B' ORDER BY a DESC",
                "SELECT DISTINCT a FROM t ORDER BY a LIMIT 4",
                "SELECT id, rank() OVER (ORDER BY a), max(a) OVER (ORDER BY id) FROM t ORDER BY id")) {
          ConnectorHarness.PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
          softly.assertThat(run.shortfall()).as(query).isNull();
          softly.assertThat(run.outcome().errorCode()).as(query).isNull();
          softly
              .assertThat(run.outcome())
              .as(query)
              .isEqualTo(harness.runUnpushed(query, ZoneOffset.UTC));
        }
      }
    }
    softly.assertAll();
  }

  private static String explainQuery(ConnectorHarness harness, Connection connection, String query)
      throws SQLException {
    String text = harness.prepareQuery(query).prepared().getNativeText();
    int parameterCount =
        (int) PARAMETER.matcher(text).results().map(MatchResult::group).distinct().count();
    String arguments =
        parameterCount == 0
            ? ""
            : "(" + String.join(", ", Collections.nCopies(parameterCount, "NULL")) + ")";
    Sql.executeStatement(connection, "DEALLOCATE ALL; PREPARE search AS " + text);
    return text + Queries.readRows(connection, "EXPLAIN EXECUTE search" + arguments);
  }
}
