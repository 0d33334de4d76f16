package dev.shunter.systemtest.conformance;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** PUB2002 to PUB2004: no conversion of a column hides the sort key from ClickHouse. */
final class ClickHouseKeyUseTest extends ClickHouseFixture {
  private static final int ROW_COUNT = 60_000;

  /** In these, {@code #} is the value of the row whose {@code v} is 7. */
  private static final List<String> SEARCHES =
      List.of(
          "SELECT v FROM t WHERE k = #",
          "SELECT v FROM t WHERE k IN (#, #, NULL)",
          "SELECT v FROM t WHERE k = # OR k = #",
          "SELECT v FROM t WHERE (k, v) IN ((#, 7), (#, 8))",
          "SELECT v FROM t WHERE (k = # AND (v = 7 OR v > 9)) OR k IS NULL");

  private static final List<String> ORDERED_READS =
      List.of(
          "SELECT k FROM t ORDER BY k LIMIT 1",
          "SELECT k FROM t ORDER BY k DESC LIMIT 1",
          "SELECT k FROM t WHERE k > # ORDER BY k LIMIT 2");

  @ParameterizedTest
  @ValueSource(strings = {"Int128", "UInt128", "Nullable(Int128)"})
  void comparesAWideKeyWithConstantsOutsideItsType(String type) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k %s, v Int32) ORDER BY k SETTINGS allow_nullable_key = 1"
            .formatted(type),
        "INSERT INTO @.t VALUES (0, 1), (7, 2), (7, 3), (NULL, 4), ('170141183460469231731687303715884105727', 5)");
    SoftAssertions softly = new SoftAssertions();
    try (ConnectorHarness harness = createHarness(Map.of())) {
      for (String constant :
          List.of("-1", "6.5", "7.00", "1e39", "170141183460469231731687303715884105728", "NULL")) {
        for (String template :
            List.of(
                "SELECT v, k = #, k < #, k IS DISTINCT FROM #, k NOT IN (#, 0) FROM t ORDER BY v",
                "SELECT k, count(*), min(k), max(k) FROM t WHERE k >= # GROUP BY k ORDER BY k",
                "SELECT a.v, b.k FROM t a LEFT JOIN t b ON a.k = b.k AND b.k IN (#, 7) ORDER BY 1")) {
          String query = template.replace("#", constant);
          Outcome expected = harness.runUnpushed(query, ZoneOffset.UTC);
          softly.assertThat(expected.errorCode()).as(query).isNull();
          softly
              .assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome())
              .as(query)
              .isEqualTo(expected);
        }
      }
    }
    softly.assertAll();
  }

  /** ClickHouse orders UUIDs differently, and a Bool stores any byte, so they serve no order. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      Int64          | number                                  | 7                      | true
      UInt32         | number                                  | 7                      | true
      UInt64         | number                                  | 7                      | true
      Int128         | number                                  | 7                      | true
      UInt128        | number                                  | 7                      | true
      Int128  | toInt128('-170141183460469231731687303715884105728') + number | -170141183460469231731687303715884105721 | true
      UInt128 | bitNot(toUInt128(number))                 | 340282366920938463463374607431768211448 | true
      Decimal(12, 2) | number                                  | 7                      | true
      Bool           | number = 7                              | true                   | false
      String         | leftPad(toString(number), 5, '0')       | '00007'                | true
      FixedString(5) | leftPad(toString(number), 5, '0')       | '00007'                | true
      LowCardinality(String) | if(number = 7, 'a', 'b')        | 'a'                    | true
      Enum8('failed' = 1, 'done' = 2) | if(number = 7, 1, 2)   | 'failed'               | true
      IPv4           | toIPv4(toUInt32(number))                | '0.0.0.7'              | true
      IPv6           | toIPv6(concat('1::', hex(number)))      | '1::7'                 | true
      UUID           | reinterpretAsUUID(toUInt128(number))    | '00000000-0000-0007-0000-000000000000' | false
      Date           | number                                  | '1970-01-08'           | true
      Date32         | addDays(toDate32('1970-01-01'), number) | '1970-01-08'           | true
      DateTime       | number + 1700000000                     | '2023-11-14 22:13:27Z' | true
      DateTime64(3)  | number + 1700000000                     | '2023-11-14 22:13:27Z' | true
      """)
  void readsFewRowsByTheSortKey(String type, String value, String constant, boolean isOrdered)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k %s, v Int32) ORDER BY k SETTINGS index_granularity = 64 AS SELECT %s, number FROM numbers(%d)"
            .formatted(type, value, ROW_COUNT));
    SoftAssertions softly = new SoftAssertions();
    try (ConnectorHarness harness = createHarness(Map.of())) {
      for (List<String> queries :
          isOrdered ? List.of(SEARCHES, ORDERED_READS) : List.of(SEARCHES)) {
        for (String template : queries) {
          String query = template.replace("#", constant);
          Outcome expected = harness.runUnpushed(query, ZoneOffset.UTC);
          long earlierCount = countSelectedRows();
          ConnectorHarness.PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
          softly
              .assertThat(countSelectedRows() - earlierCount)
              .as("%s as %s", query, run.nativeTexts())
              .isLessThan(ROW_COUNT / 2);
          softly.assertThat(expected.errorCode()).as(query).isNull();
          softly.assertThat(run.outcome()).as(query).isEqualTo(expected);
        }
      }
    }
    softly.assertAll();
  }
}
