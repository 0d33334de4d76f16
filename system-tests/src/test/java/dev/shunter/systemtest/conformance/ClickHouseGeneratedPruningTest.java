package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares generated filters with a plain scan, over generated keys, skipping indexes, projections
 * and ALTER histories (REL4 and PUB1 to PUB14).
 */
final class ClickHouseGeneratedPruningTest extends ClickHouseFixture {
  private static final int QUERY_COUNT = 40;

  /**
   * @param value an expression over a random integer r
   * @param keyForms key and index expressions, in which "#" stands for the column
   * @param operands SQL expressions over "#", each followed by "|" and constants to compare it with
   */
  private record ColumnType(String name, String value, List<String> keyForms, String... operands) {}

  private static final List<String> INTEGER_KEYS =
      List.of("#", "#", "# % 3", "intDiv(#, 4)", "cityHash64(#)", "abs(#)", "-#", "toString(#)");
  private static final String[] INTEGER_OPERANDS = {
    "#|-4|0|1|7|5000000000|NULL",
    "abs(#)|2|4",
    "-#|-3|3",
    "# / 4|-1|0",
    "# % 3|-1|0|2",
    "# * -2 + 1|-3|5",
    "#::float8|1|-2.5",
    "#::numeric|1.5|-3",
    "#::text|'-3'|'10'|'2'",
    "coalesce(#, 1)|1",
    "greatest(#, 0)|0|3"
  };
  private static final String[] FLOAT_OPERANDS = {"#|0|1.5|'NaN'|100", "abs(#)|0|2.5", "-#|0|1"};
  private static final String FLOAT_VALUE = "[nan, -0.0, 0, 1.5, -2.5, inf, 7][r % 7 + 1]";
  private static final String ENUM = "Enum8('open' = 1, 'closed' = 2, 'held' = 3)";
  private static final String[] ENUM_OPERANDS = {"#|'closed'|'open'", "#::text|'closed'|'held'"};
  private static final String[] TEXT_OPERANDS = {
    "#|''|'a'|'B'|'ab'|NULL",
    "lower(#)|'b'|'a'",
    "length(#)|1",
    "coalesce(#, '')|''",
    "left(#, 1)|'a'"
  };
  private static final String TEXT_VALUE = "['', 'a', 'ab', 'B', 'é', 'b\\\\c'][r % 6 + 1]";
  private static final List<String> DATE_KEYS =
      List.of(
          "#",
          "#",
          "toYYYYMM(#)",
          "toYear(#)",
          "toMonday(#)",
          "toStartOfMonth(#)",
          "toStartOfWeek(#)",
          "toDayOfWeek(#)",
          "toDate(#)");
  private static final String[] DATE_OPERANDS = {
    "#|'2024-12-31'|'2025-01-05'|'1969-12-30'|'2200-01-01'",
    "date_part('dow', #)|0|3",
    "date_part('isodow', #)|1|7",
    "date_part('week', #)|1|52",
    "date_part('day', #)|1|30",
    "date_part('year', #)|2024|1969",
    "date_trunc('month', #)|'2025-01-01'",
    "# + 1|'2025-01-01'"
  };
  private static final List<String> TIME_KEYS =
      List.of(
          "#",
          "toDate(#)",
          "toYYYYMMDD(#)",
          "toStartOfHour(#)",
          "toStartOfDay(#)",
          "toStartOfMinute(#)",
          "toStartOfFiveMinutes(#)",
          "toDate(#, 'Asia/Tokyo')",
          "toHour(#)",
          "toYYYYMMDDhhmmss(#)");
  private static final String[] TIME_OPERANDS = {
    "#|'2024-11-03 03:30+00'|'2024-11-03 05:30+00'|'2024-11-03 06:00+00'|'1969-12-31 23:00+00'",
    "#::date|'2024-11-02'|'2024-11-03'",
    "date_part('hour', #)|3|6",
    "date_trunc('hour', #)|'2024-11-03 05:00+00'"
  };
  private static final List<ColumnType> TYPES =
      List.of(
          new ColumnType("Int32", "r % 17 - 6", INTEGER_KEYS, INTEGER_OPERANDS),
          new ColumnType("UInt8", "r % 12", INTEGER_KEYS, INTEGER_OPERANDS),
          new ColumnType("Nullable(Int16)", "nullIf(r % 9 - 4, 2)", INTEGER_KEYS, INTEGER_OPERANDS),
          new ColumnType("Float64", FLOAT_VALUE, List.of("#", "abs(#)"), FLOAT_OPERANDS),
          new ColumnType(
              "Decimal(9, 2)",
              "(r % 9 - 4) / 2",
              List.of("#"),
              "#|0|1.5|-0.499",
              "-#|1",
              "floor(#)|0|-1"),
          new ColumnType(ENUM, "r % 3 + 1", List.of("#"), ENUM_OPERANDS),
          new ColumnType("Nullable(" + ENUM + ")", "nullIf(r % 4, 0)", List.of("#"), ENUM_OPERANDS),
          new ColumnType(
              "LowCardinality(String)",
              TEXT_VALUE,
              List.of("#", "lower(#)", "sipHash64(#)"),
              TEXT_OPERANDS),
          new ColumnType(
              "Nullable(String)", "nullIf(" + TEXT_VALUE + ", 'a')", List.of("#"), TEXT_OPERANDS),
          new ColumnType("Date", "toDate('2024-12-23') + r % 16", DATE_KEYS, DATE_OPERANDS),
          new ColumnType(
              "Date32",
              "toDate32(if(r % 5 > 0, '2024-12-28', '1969-12-25')) + r % 11",
              DATE_KEYS,
              DATE_OPERANDS),
          new ColumnType(
              "DateTime('America/New_York')",
              "1730601000 + r % 12 * 1800",
              TIME_KEYS,
              TIME_OPERANDS),
          new ColumnType(
              "DateTime64(3, 'America/Chicago')",
              "if(r % 5 > 0, 1730601000, -9000) + r % 12 * 1800",
              TIME_KEYS,
              TIME_OPERANDS));

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("pruning.tables", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsTheRowsOfAPlainScan(long seed) throws Exception {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<ColumnType> types = random.ints(3, 0, TYPES.size()).mapToObj(TYPES::get).toList();
    createTable(random, types);
    executeStatements(
        "CREATE TABLE @.plain ENGINE = Memory AS SELECT id, c0, c1, c2, twice FROM @.t SETTINGS optimize_use_projections = 0",
        "CREATE VIEW @.viewed AS SELECT id, c0, c1, c2, twice FROM @.t");
    String definition = executeStatement("SHOW CREATE TABLE @.t");
    try (ConnectorHarness own = createHarness(Map.of());
        ConnectorHarness readOnly = createHarness(Map.of("user", "read_only"))) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        String query =
            drawElement(
                    random,
                    List.of(
                        "SELECT count(*) FROM @ WHERE ?",
                        "SELECT id FROM @ WHERE ? ORDER BY id",
                        "SELECT twice FROM @ WHERE ? ORDER BY twice DESC LIMIT 2"))
                .replace("?", drawCondition(random, types, 2));
        Outcome expected = own.runUnpushed(query.replace("@", "plain"), ZoneOffset.UTC);
        assertThat(expected.errorCode()).as(query).isNull();
        String pushedQuery = query.replace("@", random.nextInt(4) == 0 ? "viewed" : "t");
        for (ConnectorHarness harness : List.of(own, readOnly)) {
          ConnectorHarness.PushedRun run = harness.runPushed(pushedQuery, ZoneOffset.UTC);
          assertThat(run.outcome())
              .as("%s%n%s%n%s", pushedQuery, definition, run.nativeTexts())
              .isEqualTo(expected);
        }
      }
    }
  }

  private void createTable(Random random, List<ColumnType> types) throws Exception {
    StringJoiner elements = new StringJoiner(", ");
    StringJoiner values = new StringJoiner(", ");
    for (int index = 0; index < types.size(); index++) {
      elements.add("c" + index + " " + types.get(index).name);
      String integer = "toInt64(cityHash64(number, " + index + ") % 99991)";
      values.add(types.get(index).value.replaceAll("\\br\\b", integer));
    }
    if (random.nextBoolean()) {
      for (String name : List.of("i", "j")) {
        elements.add(
            "INDEX %s %s TYPE %s GRANULARITY 1"
                .formatted(
                    name,
                    drawKey(random, types),
                    drawElement(random, List.of("minmax", "set(9)"))));
      }
    }
    if (random.nextInt(3) == 0) {
      elements.add("PROJECTION p (SELECT id, c0, c1, twice ORDER BY twice)");
    }
    String insert = "INSERT INTO @.t SELECT number, number, " + values + " FROM numbers";
    createDatabase(
        """
        CREATE TABLE @.t (id Int32, v Int32, twice Int64 MATERIALIZED v * 2, %s) PARTITION BY %s ORDER BY (%s, %s)
        SETTINGS allow_nullable_key = 1, allow_floating_point_partition_key = 1, allow_suspicious_indices = 1,
          lightweight_mutation_projection_mode = 'rebuild', index_granularity = %d
        """
            .formatted(
                elements,
                random.nextBoolean() ? drawKey(random, types) : "tuple()",
                drawKey(random, types),
                drawKey(random, types),
                drawElement(random, List.of(1, 4, 8192))),
        insert + "(40)",
        "OPTIMIZE TABLE @.t FINAL",
        insert + "(40, 8)");
    for (int count = random.nextInt(3); count > 0; count--) {
      executeStatement(
          drawElement(
                  random,
                  List.of(
                      "DELETE FROM @.t WHERE id % 5 = 1",
                      "ALTER TABLE @.t UPDATE v = 5000 + id WHERE id % 7 = 3",
                      "ALTER TABLE @.t MATERIALIZE STATISTICS ALL"))
              + " SETTINGS mutations_sync = 1");
    }
  }

  private static String drawKey(Random random, List<ColumnType> types) {
    int index = random.nextInt(types.size());
    return drawElement(random, types.get(index).keyForms).replace("#", "c" + index);
  }

  private static String drawCondition(Random random, List<ColumnType> types, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return drawElement(
              random,
              List.of("(%s AND %s)", "(%s OR %s)", "NOT (%s OR %s)", "((%s) IS FALSE AND %s)"))
          .formatted(
              drawCondition(random, types, depth - 1), drawCondition(random, types, depth - 1));
    }
    if (random.nextInt(12) == 0) {
      return "twice > 1000";
    }
    int index = random.nextInt(types.size());
    List<String> fields =
        List.of(drawElement(random, List.of(types.get(index).operands)).split("\\|"));
    List<String> constants = fields.subList(1, fields.size());
    return drawElement(
            random,
            List.of(
                "%s = %s",
                "%s = %s",
                "%s <> %s",
                "%s < %s",
                "%s >= %s",
                "%s IN (%s, %s)",
                "%s NOT IN (%s, %s)",
                "%s BETWEEN %s AND %s",
                "%s IS NULL",
                "(%s > %s) IS NOT TRUE"))
        .formatted(
            fields.getFirst().replace("#", "c" + index),
            drawElement(random, constants),
            drawElement(random, constants));
  }

  private static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
