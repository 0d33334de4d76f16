package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.compareColumn;
import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.matchKeys;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.referenceColumn;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.type.Type;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Pruning reads less, and never changes a result. */
final class PruningTest extends MockS3Suite {
  private static final int ROW_COUNT = 60_000;

  @Test
  void readsOneRowGroupWithOneRequestAndNoFooter() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT range AS id, md5(range::TEXT) AS s, 'p' || range // 20000 AS p FROM range(60000)",
        "PARTITION_BY p",
        "ROW_GROUP_SIZE 2048");
    Scan scan = createScan(connector, "t");
    server.takeReadLengths();
    assertThat(
            readRows(
                connector,
                new Filter(scan, compareColumn(scan, "id", ComparisonOperator.EQUAL, 30_000L))))
        .singleElement()
        .asString()
        .startsWith("30000|")
        .endsWith("|p1");
    assertThat(server.takeReadLengths()).singleElement().matches(length -> length < 150_000);
    assertThat(
            readRows(
                connector,
                new Filter(scan, compareColumn(scan, "p", ComparisonOperator.EQUAL, "p2"))))
        .hasSize(20_000);
    assertThat(server.takeReadLengths()).hasSize(1);
    assertThat(readRows(connector, new Project(scan, List.of()))).hasSize(ROW_COUNT);
    assertThat(server.takeReadLengths()).containsExactly(1L, 1L, 1L);
  }

  /** PUB40. */
  @ParameterizedTest
  @CsvSource({
    "~~, k05_9%, 1000, 5",
    "~~, k0\\59999, 1, 1",
    "~~, %59999, 1, 1",
    "starts_with, k0123, 100, 10",
    "~~, k1%, 0, 10"
  })
  void skipsRowGroupsByAPrefix(String function, String pattern, int rowCount, int byteRatio)
      throws Exception {
    writeQuery(
        directory.resolve("t.parquet"),
        "SELECT printf('k%06d', range) AS s, md5(range::TEXT) AS padding FROM range(60000)",
        "ROW_GROUP_SIZE 2048");
    Scan scan = createScan(connector, "t");
    Expression test =
        new Expression.Call(
            BuiltInFunctions.getRegistry()
                .resolveScalar(function, List.of(Type.TEXT, Type.TEXT))
                .function(),
            List.of(referenceColumn(scan, "s"), new Literal(pattern, Type.TEXT)),
            Type.BOOLEAN);
    server.takeReadLengths();
    assertThat(readRows(connector, new Filter(scan, test))).hasSize(rowCount);
    assertThat(server.takeReadLengths().stream().mapToLong(Long::longValue).sum())
        .isLessThanOrEqualTo(Files.size(directory.resolve("t.parquet")) / byteRatio);
  }

  @Test
  void readsOnlyThePagesOfTheKeys() throws Exception {
    Random random = new Random(1);
    LakeFixture.writeRecords(
        directory.resolve("t.parquet"),
        "required int64 id; required binary s (STRING);",
        Map.of(),
        WriterVersion.PARQUET_1_0,
        200_000,
        (row, index) ->
            row.append("id", (long) index)
                .append("s", new UUID(random.nextLong(), index).toString()));
    Scan scan = createScan(connector, "t");
    server.takeReadLengths();
    assertThat(
            readRows(
                connector, new Filter(scan, matchKeys(scan, "id", List.of(199_999L, 5L, -1L)))))
        .hasSize(2);
    assertThat(server.takeReadLengths().stream().mapToLong(Long::longValue).sum())
        .isLessThan(Files.size(directory.resolve("t.parquet")) / 20);
  }

  @Test
  void readsALargeRowGroupInWindows() throws Exception {
    IntFunction<String> createValue = index -> "%05d".formatted(index).repeat(20_000);
    LakeFixture.writeRecords(
        directory.resolve("t.parquet"),
        "required binary s (STRING);",
        Map.of(),
        WriterVersion.PARQUET_1_0,
        400,
        (row, index) -> row.append("s", createValue.apply(index)));
    List<String> rows = readRows(connector, createScan(connector, "t"));
    assertThat(rows.equals(IntStream.range(0, 400).mapToObj(createValue).toList())).isTrue();
    assertThat(server.takeReadLengths()).allMatch(length -> length < 30_000_000);
  }

  @Test
  void skipsRowGroupsByAnUnsortedColumnAfterTheFirstLookUp() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT range * 2 AS id, (range * 2)::TEXT AS s, range % 7 AS p FROM range(60000)",
        "PARTITION_BY p");
    Scan scan = createScan(connector, "t");
    assertThat(
            readRows(
                connector,
                new Filter(
                    scan,
                    new Or(
                        List.of(
                            matchKeys(scan, "id", List.of(501L)),
                            matchKeys(scan, "s", List.of("501")))))))
        .isEmpty();
    server.takeReadLengths();
    assertThat(
            readRows(connector, new Filter(scan, matchKeys(scan, "id", List.of(700L, 701L, 702L)))))
        .containsExactly("700|700|0", "702|702|1");
    assertThat(
            readRows(
                connector,
                new Filter(scan, compareColumn(scan, "s", ComparisonOperator.EQUAL, "704"))))
        .containsExactly("704|704|2");
    assertThat(server.takeReadLengths()).hasSize(3);

    writeQuery(directory.resolve("t/p=0/data_0.parquet"), "SELECT 701::BIGINT AS id");
    assertThat(readRows(connector, new Filter(scan, matchKeys(scan, "id", List.of(701L)))))
        .containsExactly("701|NULL|0");
  }

  @Test
  void acceptsOneMillionKeysInParallel() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT range AS id, range % 7 AS p FROM range(60000)",
        "PARTITION_BY p");
    Scan scan = createScan(connector, "t");
    List<Long> keys =
        LongStream.range(0, 1_000_000).map(index -> 3 * (999_999 - index)).boxed().toList();
    try (BackendSession session = LakeFixture.openSession(connector, false)) {
      assertThat(readRows(connector, session, new Filter(scan, matchKeys(scan, "id", keys)), 4))
          .hasSize(ROW_COUNT / 3)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void stopsReadingAtTheLimit() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT range AS id, range // 10000 AS p FROM range(60000)",
        "PARTITION_BY p");
    Scan scan = createScan(connector, "t");
    server.takeReadLengths();
    assertThat(
            readRows(
                connector,
                new Limit(
                    scan,
                    new Literal(2L, Type.BIGINT),
                    new Literal(9999L, Type.BIGINT),
                    List.of())))
        .containsExactly("9999|0", "10000|1");
    assertThat(server.takeReadLengths()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(WriterVersion.class)
  void agreesWithUnprunedEvaluationOnRandomPredicates(WriterVersion version) throws Exception {
    LakeFixture.writeRecords(
        directory.resolve("t/1.parquet"),
        "required int64 id; optional binary s (STRING); optional double x; repeated int32 list;",
        Map.of(),
        version,
        12_000,
        (row, index) -> {
          row.add("id", (long) index);
          if (index / LakeFixture.ROWS_PER_PAGE % 4 != 1 && index % 97 != 0) {
            row.append("s", createText(index))
                .append("x", index % 5000 == 1 ? Double.NaN : index / 10.0)
                .append("list", index)
                .append("list", 0);
          }
        });
    writeQuery(
        directory.resolve("t/2.parquet"),
        "SELECT range::INTEGER AS id, nullif(range // 3000, 2)::DOUBLE AS x FROM range(9000)",
        "ROW_GROUP_SIZE 2048");
    Scan scan = createScan(connector, "t");
    Random random = new Random(7);
    int matchingCount = 0;
    for (int iteration = 0; iteration < 60; iteration++) {
      Expression predicate = createPredicate(scan, random, 2);
      List<String> expected =
          readRows(
              connector,
              new Filter(
                  scan, new Expression.Coalesce(List.of(predicate, Literal.FALSE), Type.BOOLEAN)));
      assertThat(readRows(connector, new Filter(scan, predicate)))
          .as("%s", predicate)
          .isEqualTo(expected);
      matchingCount += expected.isEmpty() ? 0 : 1;
    }
    assertThat(matchingCount).isGreaterThan(30);
  }

  /** Ascends by code point, but not in UTF-16 or by signed bytes. */
  private static String createText(int index) {
    return List.of("a", "é", "Ｚ", "🚚").get(index / 3000) + "%05d".formatted(index);
  }

  private static Expression createPredicate(Scan scan, Random random, int depth) {
    int index =
        random.nextInt(12) * LakeFixture.ROWS_PER_PAGE + List.of(0, 1, 999).get(random.nextInt(3));
    String name = List.of("id", "s", "x").get(random.nextInt(3));
    Object value =
        switch (name) {
          case "id" -> (long) index;
          case "s" -> createText(index);
          default -> index / 10.0;
        };
    return switch (random.nextInt(depth == 0 ? 5 : 10)) {
      case 0 -> new IsNull(referenceColumn(scan, name));
      case 1 -> matchKeys(scan, name, Arrays.asList(value, null));
      case 2, 3, 4 ->
          compareColumn(
              scan,
              name,
              ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)],
              value);
      case 5 -> new Not(createPredicate(scan, random, depth - 1));
      case 6, 7 ->
          new Or(
              List.of(
                  createPredicate(scan, random, depth - 1),
                  createPredicate(scan, random, depth - 1)));
      default ->
          new And(
              List.of(
                  createPredicate(scan, random, depth - 1),
                  createPredicate(scan, random, depth - 1)));
    };
  }
}
