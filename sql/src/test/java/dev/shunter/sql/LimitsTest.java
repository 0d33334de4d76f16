package dev.shunter.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode.Union;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The timeout only separates polynomial from exponential work. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LimitsTest {
  private final TestDatabase database = new TestDatabase();

  static Stream<Named<String>> listOversizedQueries() {
    return Stream.of(
        Named.of("text", "select '" + "x".repeat(9 << 20) + "'"),
        Named.of("tokens", "select 1" + ",1".repeat(600_000)),
        Named.of("parentheses", "select " + nest("(", "1", ")", 100_000)),
        Named.of("operator chain", "select 1" + " + 1".repeat(100_000)),
        Named.of("prefix chain", "select " + "not ".repeat(100_000) + "true"),
        Named.of("cast chain", "select 1" + "::int".repeat(100_000)),
        Named.of("nested CASE", "select " + nest("case when true then ", "1", " end", 100_000)),
        Named.of("EXCEPT chain", "select 1" + " except select 1".repeat(100_000)),
        Named.of("UNION chain", "select 1" + " union all select 1".repeat(100_000)),
        Named.of("joins", "select 1 from " + join(101, ", ", index -> "orders o" + index)),
        Named.of(
            "subquery joins",
            "select "
                + join(1_000, ", ", _ -> "(select name from customers where id = customer)")
                + " from orders"),
        Named.of("IN list", "select 1 in (" + join(250_001, ",", Integer::toString) + ")"),
        Named.of("parameter number", "select $65536"),
        Named.of("select list", "select " + join(1_665, ",", Integer::toString)),
        Named.of(
            "aggregates",
            "select greatest("
                + join(100_000, ",", index -> "sum(id + " + index + ")")
                + ") from orders"),
        Named.of(
            "sort keys",
            "select 1 from orders order by " + join(100_000, ",", index -> "id + " + index)),
        Named.of(
            "grouping sets",
            "select 1 from orders group by cube (" + join(13, ",", index -> "id + " + index) + ")"),
        Named.of(
            "repeated operands", "select " + nest("nullif(", "id", ", 1)", 60) + " from orders"),
        Named.of(
            "repeated BETWEEN",
            "select " + nest("(", "true", " between false and true)", 60) + " from orders"),
        Named.of(
            "repeated common tables",
            "with t0 as (select), "
                + join(
                    40,
                    ", ",
                    index ->
                        "t%d as not materialized (select from t%d x, t%<d y)"
                            .formatted(index + 1, index))
                + " table t40"));
  }

  @ParameterizedTest
  @MethodSource("listOversizedQueries")
  void refusesOversizedQuery(String text) {
    assertThat(database.catchError(text).getState().getCode()).startsWith("54");
  }

  static Stream<Named<String>> listLargeQueries() {
    return Stream.of(
        Named.of("parentheses", "select " + nest("(", "id", ")", 390) + " from orders"),
        Named.of("operator chain", "select id" + " + id".repeat(390) + " from orders"),
        Named.of(
            "derived tables",
            nest("select id + id as id from (", "select id from orders", ") s where id > 0", 150)),
        Named.of(
            "correlated subqueries",
            "select "
                + nest("(select max(id) + ", "1", " from orders where id < c.id)", 8)
                + " from customers c"),
        Named.of(
            "joins",
            "select * from customers c0 "
                + join(
                    99,
                    " ",
                    index ->
                        "left join customers c%d on c%<d.id = c%d.id".formatted(index + 1, index))
                + " where c0.id = 1"),
        Named.of(
            "disjunction",
            "select 1 from orders, customers c where "
                + join(
                    10_000, " or ", index -> "(quantity = %d and name = 'n%<d')".formatted(index))),
        Named.of(
            "conjunction",
            "select 1 from orders join customers using (id) where "
                + join(10_000, " and ", index -> "id > " + index)),
        Named.of(
            "row list",
            "select 1 from orders where (id, note) in ("
                + join(10_000, ",", index -> "(%d, 'n')".formatted(index))
                + ")"),
        Named.of(
            "parameter list",
            "select 1 from orders where id in ("
                + join(65_535, ",", index -> "$" + (index + 1))
                + ")"),
        Named.of(
            "CASE",
            "select case id "
                + join(10_000, " ", index -> "when %d then 'n%<d'".formatted(index))
                + " end, count(*) from orders group by 1"),
        Named.of(
            "VALUES",
            "select * from (values "
                + join(50_000, ",", index -> "(%d, 'n')".formatted(index))
                + ") v"),
        Named.of(
            "aggregates",
            "select "
                + join(
                    1_600, ",", index -> "sum(id + %d) filter (where note = 'n')".formatted(index))
                + " from orders"));
  }

  @ParameterizedTest
  @MethodSource("listLargeQueries")
  void acceptsLargeQuery(String text) {
    assertThat(database.getTemplate(text).getOutputNames()).isNotEmpty();
  }

  @Test
  void bindsLongListAsOneArray() {
    assertThat(
            database.bindParameters(
                "select id from orders where id in ("
                    + join(100_000, ",", Integer::toString)
                    + ")"))
        .isEqualTo(List.of(LongStream.range(0, 100_000).boxed().toList()));
  }

  @Test
  void boundsMemoryOfConstants() {
    String text =
        "select "
            + join(1_000, ",", index -> "to_char(id, repeat('9', " + (16_000_000 + index) + "))")
            + " from orders";
    assertThatThrownBy(() -> database.bindParameters(text)).hasMessageContaining("exceed");
  }

  @Test
  void boundsMemoryOfRewrites() {
    String union = String.join(" union all ", Collections.nCopies(1_000, "select id from orders"));
    String text =
        "select id from (" + union + ") u where " + join(20_000, " or ", index -> "id > " + index);
    assertThat(database.catchError(text).getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void flattensLongUnion() {
    assertThat(
            database
                .getTemplate(
                    String.join(" union all ", Collections.nCopies(1_500, "select id from orders")))
                .getPlan())
        .isInstanceOfSatisfying(Union.class, union -> assertThat(union.inputs()).hasSize(1_500));
  }

  private static String nest(String prefix, String core, String suffix, int depth) {
    return prefix.repeat(depth) + core + suffix.repeat(depth);
  }

  private static String join(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
  }
}
