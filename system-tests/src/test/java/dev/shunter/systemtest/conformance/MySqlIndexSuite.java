package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Engines;
import dev.shunter.systemtest.conformance.ConnectorHarness.PushedRun;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A search reads few rows, and finds those that Shunter finds in a whole scan. */
abstract class MySqlIndexSuite extends MySqlStoredValueSuite {
  MySqlIndexSuite(Engines engines) {
    super(engines);
  }

  /** Each row has a type, its value for the number n, and a constant that few rows equal. */
  private static final String COLUMNS =
      """
      varchar(9)            | concat('c', n)                                | 'c7'
      varchar(9) COLLATE utf8mb4_bin | concat('c', n)                       | 'c7'
      char(9) CHARSET latin1 | concat('c', n)                               | 'c7'
      enum('b', 'it''s', 'a') | if(n = 7, 2, 1 + n % 2 * 2)                 | 'it''s'
      enum('2', '1', 'a', 'A') | if(n = 7, 4, 1 + n % 3)                    | 'A'
      set('b', 'a', 'c')    | if(n = 7, 3, 1 + n % 2)                       | 'b,a'
      bigint unsigned       | ~0 - n                                        | 18446744073709551608
      decimal(9,2) unsigned | n / 4.0E0                                     | 1.75
      bit(1)                | n = 7                                         | true
      bit(12)               | n                                             | 7
      bit(64)               | ~0 - n                                        | 18446744073709551608
      year                  | if(n = 7, 0, 1901 + n % 250)                  | 0
      float                 | n / 1E1                                       | 0.7::real
      double                | n / 1E1                                       | 0.7
      date                  | DATE'2000-01-01' + INTERVAL n DAY             | '2000-01-08'
      datetime              | DATE'2000-01-01' + INTERVAL n DAY             | '2000-01-08'
      timestamp NULL        | DATE'2000-01-01' + INTERVAL n DAY             | '2000-01-08'
      varbinary(9)          | n                                             | '\\x37'
      binary(4)             | n                                             | '\\x37000000'
      """;

  static Stream<Arguments> listColumns() {
    return COLUMNS.lines().map(line -> Arguments.of((Object[]) line.split(" +\\| ", -1)));
  }

  @ParameterizedTest
  @MethodSource("listColumns")
  void searchesAnIndex(String type, String value, String constant) throws SQLException {
    createIndexedTable(type, value);
    List<String> conditions =
        new ArrayList<>(
            List.of(
                "v = #",
                "# = v",
                "v = # OR id = 9",
                "v = # OR w = #",
                "v IS NOT DISTINCT FROM #",
                "(v, id) IN ((#, 7), (#, 8))",
                "(v = # AND padding > 1) OR (id = 9 AND v <> #)",
                "v = # AND w = v"));
    String semiJoin = "SELECT id FROM indexed WHERE v IN (SELECT w FROM indexed WHERE id = 7)";
    if (!type.matches("float|double")) {
      conditions.add("v IN (#, #, NULL)");
    }
    if (type.matches("float|double|enum.*|set.*")) {
      assertIndependentOfPushdown(semiJoin);
    } else {
      assertFewRowsRead(semiJoin);
    }
    for (String condition : conditions) {
      assertFewRowsRead("SELECT id FROM indexed WHERE " + condition.replace("#", constant));
    }
    assertIndependentOfPushdown(
        "SELECT count(*), sum(a.id - 2 * b.id) FROM indexed a JOIN indexed b ON a.v = b.w WHERE a.id < 12");
    for (String operator : List.of("<", "<=", ">", ">=", "<>")) {
      assertIndependentOfPushdown(
          "SELECT count(*) FROM indexed WHERE v " + operator + " " + constant + " OR id = 9");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bigint unsigned       | ~0 - n * 20000000000000000.0
          decimal(9,2) unsigned | n / 4.0E0
          bit(12)               | n
          bit(64)               | ~0 - n * 20000000000000000.0
          year                  | 1901 + n % 250
          float                 | n / 1E1 - 9
          double                | n / 1E1 - 9
          varbinary(9)          | n
          int                   | n
          date                  | DATE'2000-01-01' + INTERVAL n DAY
          datetime(6)           | DATE'2000-01-01' + INTERVAL n DAY
          timestamp NULL        | DATE'2000-01-01' + INTERVAL n DAY
          """)
  void sortsByAnIndex(String type, String value) throws SQLException {
    assertSortedByIndex(type, value);
  }

  @Test
  void sortsTextOfABytewiseCollationByAnIndex() throws SQLException {
    String collation = engines == Engines.MARIADB ? "utf8mb4_nopad_bin" : "utf8mb4_0900_bin";
    assertSortedByIndex(
        "varchar(9) COLLATE " + collation,
        "concat(elt(1 + n % 4, 'a', 'B', 'é', '🚚'), n DIV 8, elt(1 + n DIV 4 % 2, '', ' '))");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          bigint unsigned | n | v > 800 ORDER BY v LIMIT 2
          bigint unsigned | n | v IN (7, -1, 7.5, 18446744073709551616, 1e30)
          bigint unsigned | n | v IN (SELECT id FROM indexed WHERE id = 7)
          bigint unsigned | n | id IN (SELECT v FROM indexed WHERE id = 7)
          enum('2', '1')  | 1 | v IN ('1', '3', '2 ', '')
          enum('2', '1')  | 2 | v = '2'
          set('a', 'b')   | 1 | v IN ('b', 'A', '1', 'a,', '')
          bit(1)          | n = 7 | v
          bit(1)          | n <> 7 | NOT v
          bit(4)          | 15 | v IN (-1, 3, 31)
          year            | 2024 | v IN (24, 1900, 2156, -1)
          year            | 1901 + n % 250 | v > 2148
          datetime        | DATE'2000-01-01' + INTERVAL n DAY | v >= '2000-01-08' AND v < '2000-01-09'
          timestamp NULL  | if(n = 7, 0, 20000101) | v IS NULL
          date            | if(n = 7, 0, 20000101 + n % 3 * 100) | v IS NULL
          datetime        | if(n = 7, 99991231, 20000101) | v IS NULL OR id = 9
          varchar(9)      | concat('c', n) | v LIKE 'c777%' OR starts_with(w, 'c666')
          """)
  void readsFewRows(String type, String value, String condition) throws SQLException {
    createIndexedTable(type, value);
    assertFewRowsRead("SELECT id FROM indexed WHERE " + condition);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"bin", "general_ci", "unicode_ci", "czech_ci", "danish_ci", "unicode_520_ci"})
  void findsEveryTextWithAPrefix(String collation) throws SQLException {
    createIndexedTable(
        "varchar(9) COLLATE utf8mb4_" + collation,
        "if(n > 48, n, concat(elt(1 + n % 6, 'ac', 'ach', 'Ac', 'aa', 'a c', 'az'), elt(1 + n DIV 6 % 8, '', ' ', '🚚', 'h', 'a', '\t', '\u0301', '\uffff')))");
    for (String prefix : List.of("ac", "ach", "aa", "aaa", "a c", "ac ", "az", "ac🚚", "a_")) {
      assertIndependentOfPushdown("SELECT id FROM indexed WHERE v LIKE '" + prefix + "%'");
    }
  }

  /** The valid dates span 2000-01-02 to 2002-06-19. */
  @ParameterizedTest
  @ValueSource(strings = {"date", "datetime(6)"})
  void findsEachInvalidDateBeforeItUsesAnIndex(String type) throws SQLException {
    createIndexedTable(type, "DATE'2000-01-01' + INTERVAL n DAY");
    executeScript("DELETE FROM indexed WHERE v IS NULL");
    for (String date :
        """
        0000-00-00,0000-05-05,0001-00-00,0001-02-30,1899-12-00,1900-00-00,1950-00-07,2000-01-00,2000-02-30,\
        2001-02-29,2001-00-31,2001-05-00 23:59:59,2002-06-31,2002-07-00,2003-00-00,2100-00-00,9999-11-31,9999-12-31\
        """
            .split(",", -1)) {
      executeScript("UPDATE indexed SET v = '%1$s', w = '%1$s' WHERE id = 7".formatted(date));
      for (String query :
          List.of(
              "id FROM indexed ORDER BY v DESC LIMIT 2",
              "id FROM indexed ORDER BY w LIMIT 2",
              "id FROM indexed ORDER BY w NULLS FIRST LIMIT 2",
              "min(v), max(w) FROM indexed",
              "id FROM indexed WHERE v IS NULL",
              "id FROM indexed WHERE w IS NULL")) {
        assertIndependentOfPushdown("SELECT " + query);
      }
    }
  }

  /** The columns {@code v} and {@code w} are equal, and only {@code v} can be NULL. */
  protected final void createIndexedTable(String type, String value) throws SQLException {
    createTables(
        """
        DROP TABLE IF EXISTS indexed;
        CREATE TABLE indexed (id int PRIMARY KEY, v %1$s, w %2$s NOT NULL, padding int, KEY (v), KEY (w));
        INSERT INTO indexed %3$s SELECT n, %4$s, %4$s, n FROM series; UPDATE indexed SET v = NULL WHERE id = 11;
        ANALYZE TABLE indexed\
        """
            .formatted(type, type.replace(" NULL", ""), SERIES, value));
  }

  protected final void assertFewRowsRead(String query) throws SQLException {
    // The first statement also reads the table's definition.
    assertIndependentOfPushdown(query);
    long startCount = readCounters("Handler_read%");
    long counterCost = readCounters("Handler_read%") - startCount;
    PushedRun run = harness.runPushed(query, UTC);
    assertThat(run.shortfall()).as(query).isNull();
    assertThat(readCounters("Handler_read%") - startCount - 2 * counterCost)
        .as("%s: %s", query, run)
        .isLessThan(200);
  }

  private void assertSortedByIndex(String type, String value) throws SQLException {
    createIndexedTable(type, value);
    assertFewRowsRead("SELECT w FROM indexed ORDER BY w LIMIT 5");
    assertFewRowsRead("SELECT w FROM indexed ORDER BY w DESC LIMIT 5");
    assertFewRowsRead("SELECT min(v), max(v) FROM indexed");
    assertIndependentOfPushdown("SELECT id % 3, min(v), max(v) FROM indexed GROUP BY 1");
    assertIndependentOfPushdown(
        "SELECT id FROM indexed WHERE padding > 0 ORDER BY v, id DESC LIMIT 400");
    assertIndependentOfPushdown("SELECT v FROM indexed ORDER BY v DESC LIMIT 5");
    executeScript("DELETE FROM indexed WHERE v IS NULL");
    assertFewRowsRead("SELECT v FROM indexed ORDER BY v DESC LIMIT 5");
  }
}
