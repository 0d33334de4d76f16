package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.sandbox.Engines;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values and collations that PostgreSQL lacks. */
abstract class MySqlStoredValueSuite extends MySqlDatabaseFixture {
  MySqlStoredValueSuite(Engines engines) {
    super(engines);
  }

  @Test
  void readsEveryType() throws SQLException {
    createTables(
        """
        CREATE TABLE typed (a boolean, b tinyint unsigned, c smallint unsigned, d mediumint unsigned,
          e int unsigned, f bigint unsigned, g int(6) zerofill, h decimal(65,30), i float, j double(8,2),
          k bit(1), l bit(12), m bit(64), n year, o time(6), p timestamp(3) NULL, q char(4),
          r enum('z', 'a'), s set('x', 'y'), t binary(2), u blob, v json, w varchar(3) CHARSET latin1,
          x text CHARSET utf16, y point, `we``ird $1 ?` int);
        INSERT INTO typed VALUES (2, 255, 65535, 16777215, 4294967295, 18446744073709551615, 12,
          -12345678901234567890123456789012345.5, 1.2345678, 1.1, 1, 4095, ~0, 2024, '-838:59:58.5',
          '2024-03-01 10:00:00.25', 'a ', 'a', 'y,x', 'a', X'00ff', '{"b": 1.5}', 'é€', '🚚', point(0, 0), 7);
        INSERT INTO typed () VALUES ()\
        """);
    assertThat(harness.runUnpushed("SELECT * FROM typed", UTC).sortRows().rows())
        .containsExactly(
            "2|255|65535|16777215|4294967295|18446744073709551615|12"
                + "|-12345678901234567890123456789012345.500000000000000000000000000000|1.2345678|1.1"
                + "|t|4095|18446744073709551615|2024|-838:59:58.5|2024-03-01 10:00:00.25+00|a|a|x,y"
                + "|\\x6100|\\x00ff|{\"b\": 1.5}|é€|🚚|\\x000000000101000000"
                + "00".repeat(16)
                + "|7",
            "<null>|".repeat(25) + "<null>");
    assertPushedRows(
        "SELECT b - 256, -e, f - 1, g::text, l + 1, n - 2025 FROM typed WHERE k AND n <> 24 AND r < 'b'"
            + " AND f > -1 AND f = 18446744073709551615 AND e > -1 AND t = '\\x6100' AND w = 'é€'"
            + " AND j <> 1.101 AND i > 1.2345677 AND p > '1900-01-01' AND p = '2024-03-01 10:00:00.25'",
        "-1|-4294967295|18446744073709551614|12|4096|-1");
    assertThat(harness.readRows("SELECT b FROM typed WHERE o < interval '-1 day'"))
        .containsExactly("255");
  }

  @Test
  void readsDoublesExactly() throws SQLException {
    List<Double> values =
        new Random(1)
            .longs(3000)
            .mapToObj(Double::longBitsToDouble)
            .filter(Double::isFinite)
            .toList();
    createTables(
        "CREATE TABLE doubles (value double); INSERT INTO doubles VALUES "
            + values.stream().map(value -> "('" + value + "')").collect(Collectors.joining(",")));
    assertThat(harness.readRows("SELECT value FROM doubles ORDER BY value"))
        .map(Double::valueOf)
        .isEqualTo(values.stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "utf8mb4",
        "utf8mb4 COLLATE utf8mb4_bin",
        "utf8mb4 COLLATE utf8mb4_unicode_ci",
        "utf8mb3",
        "latin1",
        "utf16"
      })
  void ignoresTheCollation(String characterSet) throws SQLException {
    createTables(
        """
        DROP TABLE IF EXISTS words;
        CREATE TABLE words (id int PRIMARY KEY, word varchar(9) CHARSET %s, KEY (word));
        INSERT INTO words VALUES (1, 'a'), (2, 'A'), (3, 'a '), (4, 'á'), (5, 'B'), (6, NULL), (7, 'a')\
        """
            .formatted(characterSet));
    assertPushedRows("SELECT id FROM words WHERE word = 'a' ORDER BY id", "1", "7");
    assertPushedRows("SELECT id FROM words WHERE word = 'a '", "3");
    assertPushedRows("SELECT id FROM words WHERE word = 'A' AND length(word) = 1", "2");
    assertPushedRows("SELECT id FROM words WHERE word IN ('á', '🚚', 'b')", "4");
    assertPushedRows("SELECT id FROM words WHERE word LIKE '_ ' OR word LIKE 'b%'", "3");
    assertPushedRows("SELECT id FROM words ORDER BY word, id", "2", "5", "1", "7", "3", "4", "6");
    assertPushedRows("SELECT count(DISTINCT word), min(word), max(word) FROM words", "5|A|á");
    assertPushedRows("SELECT word FROM words GROUP BY word HAVING count(*) > 1", "a");
    assertPushedRows("SELECT count(*) FROM words a JOIN words b ON a.word = b.word", "8");
    assertPushedRows(
        "SELECT a.id FROM words a JOIN words b ON a.word = b.word WHERE b.id = 3", "3");
    assertPushedRows(
        "SELECT count(b.id) FROM words a LEFT JOIN (SELECT * FROM words WHERE id < 3) b USING (word)",
        "3");
    assertPushedRows(
        "SELECT id FROM words WHERE word IN (SELECT word FROM words WHERE id IN (2, 3)) ORDER BY id",
        "2",
        "3");
    assertPushedRows(
        "SELECT id FROM words a WHERE id = 6 OR EXISTS (SELECT FROM words b WHERE b.word = a.word"
            + " AND b.id = 2) ORDER BY id",
        "2",
        "6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "1.5", "id IS NULL", "day + 1", "date '2024-01-01'"})
  void padsAComputedColumnOfAnOuterJoin(String value) throws SQLException {
    createTables(
        """
        CREATE TABLE IF NOT EXISTS visits (id int PRIMARY KEY, next_id int, day date);
        INSERT IGNORE INTO visits VALUES (1, 2, '2024-01-01'), (2, 3, '2024-01-02'), (3, 9, '2024-01-03')\
        """);
    String join =
        " FROM visits a LEFT JOIN (SELECT id, %s AS flag FROM visits) b ON b.id = a.next_id"
            .formatted(value);
    assertPushedRows("SELECT a.id" + join + " WHERE flag IS NULL", "3");
    assertPushedRows("SELECT count(flag)" + join, "2");
  }

  @Test
  void distinguishesLikeFromItsNegation() throws SQLException {
    createTables(
        """
        CREATE TABLE codes (id int PRIMARY KEY, code varchar(9));
        INSERT INTO codes VALUES (1, 'a'), (2, 'ab'), (3, NULL)\
        """);
    String query = "SELECT id FROM codes WHERE (code NOT LIKE '_') %s (code LIKE '_') ORDER BY id";
    assertPushedRows(query.formatted("IS NOT DISTINCT FROM"), "3");
    assertPushedRows(query.formatted("<>"), "1", "2");
  }

  @Test
  void ordersAndGroupsLongTexts() throws SQLException {
    createTables(
        """
        CREATE TABLE essays (id int, body text); INSERT INTO essays VALUES
          (1, concat(repeat('x', 900), 'b')), (2, concat(repeat('x', 900), 'a')),
          (3, concat(repeat('x', 9000), 'b')), (4, concat(repeat('x', 9000), 'a'))\
        """);
    assertPushedRows("SELECT id FROM essays WHERE id < 3 ORDER BY body", "2", "1");
    assertThat(harness.runPushed("SELECT id FROM essays ORDER BY body", UTC).outcome().rows())
        .containsExactly("2", "1", "4", "3");
    assertThat(harness.runPushed("SELECT count(DISTINCT body) FROM essays", UTC).outcome().rows())
        .containsExactly("4");
  }

  @Test
  void readsInvalidDatesAsNull() throws SQLException {
    createTables(
        """
        CREATE TABLE dates (id int, day date PRIMARY KEY, moment datetime NOT NULL,
          instant timestamp NOT NULL DEFAULT 0, KEY (moment));
        INSERT INTO dates VALUES (1, '0000-00-00', '0000-00-00', 0), (2, '2024-02-00', '2024-00-01', 0),
          (3, '2024-02-31', '2023-02-29 10:00', 0), (4, '0000-01-01', '0000-01-01', 0),
          (5, '0001-01-01', '0001-01-01', '1970-01-01 00:00:01'),
          (6, '9999-12-31', '9999-12-31 23:59:59', '2038-01-19 03:14:07')\
        """);
    assertThat(harness.getTable("dates").primaryKey()).isEmpty();
    assertThat(harness.runUnpushed("SELECT * FROM dates", UTC).sortRows().rows())
        .containsExactly(
            "1|<null>|<null>|<null>",
            "2|<null>|<null>|<null>",
            "3|<null>|<null>|<null>",
            "4|<null>|<null>|<null>",
            "5|0001-01-01|0001-01-01 00:00:00|1970-01-01 00:00:01+00",
            "6|9999-12-31|9999-12-31 23:59:59|2038-01-19 03:14:07+00");
    assertPushedRows("SELECT count(day), count(moment), count(instant) FROM dates", "2|2|2");
    assertPushedRows("SELECT count(*) FROM dates WHERE day IS NULL", "4");
    assertPushedRows("SELECT id FROM dates WHERE day < '2025-01-01'", "5");
    assertPushedRows("SELECT id FROM dates WHERE NOT moment > '2025-01-01'", "5");
    assertPushedRows("SELECT id FROM dates WHERE instant < '2000-01-01'", "5");
    assertPushedRows("SELECT min(day), count(DISTINCT moment) FROM dates", "0001-01-01|2");
    assertPushedRows("SELECT count(*) FROM dates a JOIN dates b USING (day)", "2");
    assertPushedRows("SELECT id FROM dates ORDER BY day, id LIMIT 3", "5", "6", "1");
    for (String value :
        List.of(
            "day + 1",
            "day - 1",
            "moment + interval '1 month'",
            "moment - interval '1 month'",
            "moment + interval '1 second'",
            "date_trunc('week', moment)",
            "date_trunc('year', moment)",
            "extract(isoyear FROM day)",
            "extract(week FROM day)",
            "to_char(day, 'YYYY-MM')")) {
      for (int id = 4; id <= 6; id++) {
        String query = "SELECT " + value + " FROM dates WHERE id = " + id;
        assertThat(harness.runPushed(query, UTC).outcome())
            .as(query)
            .isEqualTo(harness.runUnpushed(query, UTC));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"9,2", "38,0", "55,25", "65,0", "65,30"})
  void computesWithTheExtremesOfADecimal(String modifiers) throws SQLException {
    int scale = Integer.parseInt(modifiers.replaceFirst(".*,", ""));
    BigDecimal maximum =
        new BigDecimal("9".repeat(Integer.parseInt(modifiers.replaceFirst(",.*", ""))))
            .movePointLeft(scale);
    createTables(
        """
        DROP TABLE IF EXISTS extremes; CREATE TABLE extremes (d decimal(%1$s), u decimal(%1$s) unsigned, b bigint unsigned);
        INSERT INTO extremes VALUES (%2$s, %2$s, ~0), (%2$s, %2$s, ~0), (-%2$s, 0, 0)\
        """
            .formatted(modifiers, maximum.toPlainString()));
    for (String value :
        List.of(
            "-d",
            "abs(d)",
            "-u",
            "-b",
            "d + d",
            "0 - u",
            "d - b",
            "d * d",
            "b * b",
            "d * -1.5",
            "round(d)",
            "round(d, 1)",
            "floor(d)",
            "d::float8",
            "b::bigint",
            "d = u",
            "d < b",
            "coalesce(d, 0.001)",
            "sum(d)",
            "sum(u)",
            "sum(b)",
            "avg(d)",
            "min(u), max(b)")) {
      assertIndependentOfPushdown("SELECT " + value + " FROM extremes");
    }
  }

  /**
   * MariaDB casts a value over {@code max_allowed_packet} to NULL, and warns after the last row.
   */
  @Test
  void readsALongValueAlsoIfTheResultIsNotReadToItsEnd() throws SQLException {
    createTables(
        """
        CREATE TABLE articles (id int PRIMARY KEY, body longtext, image longblob);
        INSERT INTO articles VALUES (0, repeat('x', 2000000), repeat('x', 2000000));
        INSERT INTO articles %s SELECT a.n * 1000 + b.n, 'x', 'x' FROM series a, series b WHERE a.n < 30;
        SET GLOBAL max_allowed_packet = 1048576\
        """
            .formatted(SERIES));
    try (ConnectorHarness reader = createHarness(Map.of()).discoverTables()) {
      assertThat(
              reader
                  .runUnpushed("SELECT length(body), length(image) FROM articles LIMIT 1", UTC)
                  .rows())
          .containsExactly("2000000|2000000");
      for (String test : List.of("body > 'a'", "image > 'a'", "length(body) > 0")) {
        String query = "SELECT id FROM articles WHERE " + test + " AND id < 99999 ORDER BY id";
        List<String> rows = new ArrayList<>();
        BoundFragment fragment = reader.prepareQuery(query);
        try (BackendSession session = reader.openSession(false, 1)) {
          fragment.executeIn(
              session,
              1,
              batch -> ConnectorHarness.formatRows(batch, fragment.plan().columns(), UTC, rows));
        } catch (PushdownRejectedException _) {
          // The rows so far must be right.
        }
        assertThat(rows.stream().limit(1)).as(query).isSubsetOf("0");
        assertThat(reader.runPushed(query + " LIMIT 1", UTC).outcome().rows()).containsExactly("0");
      }
    } finally {
      executeScript("SET GLOBAL max_allowed_packet = DEFAULT");
    }
  }
}
