package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pushdown on values outside the declared range of their type, and on encoded array elements. */
final class ClickHouseStoredValueTest extends ClickHouseFixture {
  /** PUB300. The days are in the years 1 BC, 1, 1899, 2300, 9999 and 12921. */
  @ParameterizedTest
  @ValueSource(ints = {-719_163, -719_162, -25_568, 120_530, 2_932_896, 4_000_000})
  void computesTheCalendarOfADistantDate(int epochDay) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, day Date32, instant DateTime64(3, 'UTC')) ORDER BY day",
        """
        INSERT INTO @.t SELECT n, addDays(toDate32('1970-01-01'), n), reinterpret(toInt64(n) * 86400000, 'DateTime64(3)')
        FROM (SELECT arrayJoin([20000, %d]) AS n)
        """
            .formatted(epochDay));
    try (ConnectorHarness harness = createHarness(Map.of())) {
      for (String column : List.of("day", "instant")) {
        assertSameValues(
            harness,
            false,
            """
            date_trunc('year', #)
            date_trunc('quarter', #)
            date_trunc('month', #)
            date_trunc('week', #)
            extract(year FROM #)
            extract(isoyear FROM #)
            extract(quarter FROM #)
            extract(month FROM #)
            extract(week FROM #)
            extract(day FROM #)
            extract(doy FROM #)
            extract(dow FROM #)
            extract(epoch FROM #)
            to_char(#, 'YYYY-MM-DD')
            # + interval '1 month'
            #::date + 1
            # > '2299-12-31' OR # < '1900-01-01'
            # IN ('9999-12-31', '0001-01-01')
            """
                .replace("#", column));
      }
    }
  }

  /** PUB301 and PUB302. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      Nullable(Int32)                  | 0  | 7   | NULL
      Nullable(String)                 | '' | 'a' | NULL
      LowCardinality(String)           | '' | 'a' | 'b'
      LowCardinality(Nullable(String)) | '' | 'a' | NULL
      LowCardinality(UInt8)            | 0  | 7   | 255
      LowCardinality(Nullable(Int16))  | 0  | 7   | NULL
      """)
  void searchesAnArrayByTheValuesOfItsElements(
      String elementType, String defaultValue, String otherValue, String thirdValue)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, items Array(%s)) ORDER BY id SETTINGS allow_suspicious_low_cardinality_types = 1"
            .formatted(elementType),
        "INSERT INTO @.t VALUES (1, [%1$s, %2$s]), (2, [%3$s, %2$s]), (3, [%2$s]), (4, [%3$s]), (5, [])"
            .formatted(defaultValue, otherValue, thirdValue));
    boolean isText = elementType.contains("String");
    try (ConnectorHarness harness = createHarness(Map.of())) {
      for (String key : isText ? List.of("", "a", "z") : List.of("0", "7", "-1", "263")) {
        assertSameValues(
            harness,
            true,
            """
            '%1$s' = ANY (items)
            '%1$s' <> ALL (items)
            items && '{"%1$s"}'
            items @> '{"%1$s"}'
            items @> '{"%1$s",%2$s}'
            """
                .formatted(key, otherValue.replace("'", "")));
      }
    }
  }

  /** PUB303. The sum of two values has one digit more than the type declares. */
  @ParameterizedTest
  @CsvSource({
    "4, 75, 150",
    "9, 9000000, 18000000",
    "12, 9000000000, 18000000000",
    "18, 9000000000000000, 18000000000000000",
    "38, 600000000000000000000000000000000000, 1200000000000000000000000000000000000"
  })
  void findsADecimalThatExceedsItsPrecision(int precision, String summand, String sum)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, amount Decimal(%d, 2)) ENGINE = SummingMergeTree ORDER BY id"
            .formatted(precision),
        "INSERT INTO @.t VALUES (1, '%1$s'), (1, '%1$s'), (2, 20), (3, 7)".formatted(summand));
    try (ConnectorHarness harness = createHarness(Map.of())) {
      assertSameValues(
          harness,
          true,
          """
          amount IN (#, 20)
          amount NOT IN (#, 20, 0.001, 1e60)
          amount + 0 IN (#, 20)
          amount = #
          amount < #.001
          amount * amount
          round(amount, 1)
          """
              .replace("#", sum));
    }
  }

  /** PUB303. The product of three such values exceeds 128 bits. */
  @Test
  void multipliesDecimalsThatExceedTheirPrecision() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, amount Decimal(12, 2)) ORDER BY id",
        "INSERT INTO @.t SELECT 1, toDecimal64('9000000000000000', 2)");
    try (ConnectorHarness harness = createHarness(Map.of())) {
      assertSameValues(harness, true, "amount * amount * amount");
      assertSameValues(harness, false, "amount::float8\namount::numeric(20, 1)");
      assertThat(
              harness
                  .runPushed("SELECT amount::numeric(14, 1) FROM t", ZoneOffset.UTC)
                  .outcome()
                  .errorCode())
          .isEqualTo("22003");
    }
  }

  /** PUB303: the column holds the highest integer of its width, which has one more digit. */
  @ParameterizedTest
  @ValueSource(ints = {32, 64, 128, 256})
  void computesWithTheHighestStoredDecimal(int bitCount) throws Exception {
    BigDecimal highest =
        new BigDecimal(BigInteger.TWO.pow(bitCount - 1).subtract(BigInteger.ONE), 2);
    createDatabase(
        "CREATE TABLE @.t (id Int32, amount Decimal%d(2)) ORDER BY id".formatted(bitCount),
        "INSERT INTO @.t SELECT 1, reinterpret(toInt%1$d('%2$s'), 'Decimal%1$d(2)')"
            .formatted(bitCount, highest.unscaledValue()),
        "INSERT INTO @.t VALUES (2, -7.5)");
    try (ConnectorHarness harness = createHarness(Map.of())) {
      assertSameValues(
          harness,
          false,
          """
          amount IN (#, 20)
          amount NOT IN (#, 20)
          amount * amount * 9
          amount * amount * amount * amount * 99
          amount * amount IN (# * #, 20)
          coalesce(amount, 0.0001) IN (#, 20)
          amount + 0.0001 > #
          """
              .replace("#", highest.toPlainString()));
      String query = "SELECT max(amount)::numeric(%d, 2) FROM t".formatted(highest.precision() - 1);
      assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome().errorCode()).isEqualTo("22003");
    }
  }

  /** PUB303. As in PostgreSQL, a cast to the column's own type is no operation. */
  @ParameterizedTest
  @ValueSource(strings = {"amount::numeric(6, 2)", "amount::numeric(5, 1)"})
  void failsACastOfADecimalThatExceedsItsPrecision(String cast) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, amount Decimal(5, 2)) ORDER BY id",
        "INSERT INTO @.t SELECT 1, toDecimal32('12345.67', 2)");
    try (ConnectorHarness harness = createHarness(Map.of())) {
      assertSameValues(harness, true, "amount::numeric(5, 2)");
      String query = "SELECT " + cast + " FROM t";
      assertThat(harness.runUnpushed(query, ZoneOffset.UTC).errorCode()).isEqualTo("22003");
      assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome().errorCode()).isEqualTo("22003");
    }
  }

  /** QRY605: the column holds the lowest integer of its width. */
  @ParameterizedTest
  @ValueSource(ints = {32, 64, 128})
  void negatesTheLowestStoredDecimal(int bitCount) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, amount Decimal%d(2)) ORDER BY id".formatted(bitCount),
        "INSERT INTO @.t SELECT 1, reinterpret(bitShiftLeft(toInt%1$d(1), %2$d), 'Decimal%1$d(2)')"
            .formatted(bitCount, bitCount - 1),
        "INSERT INTO @.t VALUES (2, -7.5)");
    try (ConnectorHarness harness = createHarness(Map.of())) {
      assertSameValues(harness, true, "abs(amount) < 0\n-amount < 0\nabs(amount)\n-amount");
    }
  }

  /** PUB304. */
  @Test
  void readsEveryNonZeroBoolAsTrue() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, flag Bool, flags Array(Bool)) ORDER BY flag SETTINGS index_granularity = 1",
        "INSERT INTO @.t SELECT number, reinterpret(toUInt8(number), 'Bool') AS flag, [flag] FROM numbers(3)");
    try (ConnectorHarness harness = createHarness(Map.of())) {
      Map<String, List<String>> rowsByQuery =
          Map.of(
              "SELECT flag, count(*) FROM t GROUP BY 1 ORDER BY 1", List.of("f|1", "t|2"),
              "SELECT id FROM t WHERE flag = true ORDER BY id", List.of("1", "2"),
              "SELECT id FROM t ORDER BY flag, id DESC", List.of("0", "2", "1"),
              "SELECT sum(flag::integer), count(DISTINCT flags) FROM t", List.of("2|2"),
              "SELECT count(*) FROM t a JOIN t b USING (flag)", List.of("5"));
      rowsByQuery.forEach(
          (query, expected) -> {
            assertThat(harness.runUnpushed(query, ZoneOffset.UTC).rows())
                .as(query)
                .isEqualTo(expected);
            assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome().rows())
                .as(query)
                .isEqualTo(expected);
          });
    }
  }

  /** QRY523. */
  @Test
  void keepsNanAndInfinityInGeometriesAndNestedColumns() throws Exception {
    createDatabase(
        """
        CREATE TABLE @.t (point Point, ring Ring, line LineString, lines MultiLineString, polygon Polygon,
          polygons MultiPolygon, named Tuple(Point Point), nested Array(Nested(x Float64))) ORDER BY ()
        """,
        "INSERT INTO @.t SELECT (nan, inf) AS p, [p], [p], [[p]], [[p]], [[[p]]], tuple(p), [[tuple(nan)]]");
    try (ConnectorHarness harness = createHarness(Map.of())) {
      assertThat(harness.readRows("SELECT * FROM t"))
          .containsExactly(
              "#|[#]|[#]|[[#]]|[[#]]|[[[#]]]|{\"Point\":#}|[[{\"x\":\"NaN\"}]]"
                  .replace("#", "[\"NaN\",\"Infinity\"]"));
    }
  }

  /** Compares each line of {@code expressions} on table t with its evaluation in Shunter. */
  /** A value with more digits than its column declares, or at either end of its width. */
  @ParameterizedTest
  @ValueSource(ints = {5, 9, 12, 18, 30, 38})
  void dividesAndRanksDecimalsThatExceedTheirPrecision(int precision) throws Exception {
    int bitCount = precision <= 9 ? 32 : precision <= 18 ? 64 : 128;
    BigInteger limit = BigInteger.TWO.pow(bitCount - 1);
    for (BigInteger units :
        List.of(BigInteger.TEN.pow(precision), limit.subtract(BigInteger.ONE), limit.negate())) {
      createDatabase(
          "CREATE TABLE @.t (id Int32, amount Decimal(%d, 2)) ORDER BY id".formatted(precision),
          "INSERT INTO @.t SELECT 1, reinterpret(toInt%1$d('%2$s'), 'Decimal%1$d(2)')"
              .formatted(bitCount, units),
          "INSERT INTO @.t VALUES (2, -7.5), (3, 0.01)");
      try (ConnectorHarness harness = createHarness(Map.of())) {
        assertSameValues(
            harness,
            false,
            """
            amount / 7
            amount / -0.01
            0.5 / amount
            round(amount / 3, 1)
            (amount + 1) / nullif(amount, 0)
            (amount * 1000000) / (amount * 10000000)
            amount % 0.7
            amount % -0.01
            5 % amount
            lag(amount, 1, 0.001) OVER (ORDER BY id)
            avg(amount) OVER (ORDER BY id ROWS CURRENT ROW)
            (SELECT percentile_disc(0) WITHIN GROUP (ORDER BY amount) FROM t)
            (SELECT percentile_disc(1) WITHIN GROUP (ORDER BY amount) FROM t)
            """);
      }
    }
  }

  private static void assertSameValues(
      ConnectorHarness harness, boolean requiresPushdown, String expressions) {
    SoftAssertions softly = new SoftAssertions();
    for (String expression : expressions.lines().toList()) {
      String query = "SELECT id, " + expression + " FROM t ORDER BY id";
      Outcome expected = harness.runUnpushed(query, ZoneOffset.UTC);
      ConnectorHarness.PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
      softly.assertThat(expected.errorCode()).as(query).isNull();
      softly.assertThat(run.outcome()).as(query).isEqualTo(expected);
      if (requiresPushdown) {
        softly.assertThat(run.shortfall()).as(query).isNull();
      }
    }
    softly.assertAll();
  }
}
