package dev.shunter.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Exponential planning would exceed the planning budget on each of these queries. */
class PlanningLimitsTest {
  private static final List<String> POLICIES = List.of("learned", "pull", "push", "bind", "random");
  private final PlannerFixture fixture = new PlannerFixture();

  PlanningLimitsTest() {
    for (int index = 0; index < 3; index++) {
      fixture.addTable("b" + index, "t", 1000L << (4 * index), 500);
    }
  }

  static List<Named<String>> listQueries() {
    List<Named<String>> queries = new ArrayList<>();
    for (int backendCount : List.of(1, 3)) {
      IntFunction<String> table = index -> "b%d.t t%d".formatted(index % backendCount, index);
      Map.of(
              "chain",
                  "select count(*) from b0.t t0"
                      + concatenate(
                          99,
                          index ->
                              " join %s on t%d.parent = t%d.id"
                                  .formatted(table.apply(index), index, index - 1)),
              "clique",
                  "select count(*) from b0.t t0"
                      + concatenate(
                          99, index -> " join %s using (id)".formatted(table.apply(index))),
              "outer star",
                  "select * from b0.t t0"
                      + concatenate(
                          99,
                          index ->
                              " left join %s on t%d.parent = t0.id"
                                  .formatted(table.apply(index), index)),
              "product",
                  "select count(*) from b0.t t0"
                      + concatenate(99, index -> ", " + table.apply(index)),
              "nested IN",
                  concatenate(
                          60,
                          index ->
                              "select parent from %s where id in (".formatted(table.apply(index)))
                      + "select 1"
                      + ")".repeat(60),
              "nested groups",
                  concatenate(
                          40,
                          index -> "select parent p from %s join (".formatted(table.apply(index)))
                      + "select 1 p"
                      + ") s on id = p group by 1".repeat(40),
              "nested EXISTS",
                  "select 1 from b0.t t0 where true"
                      + concatenate(
                          40,
                          index ->
                              " and exists (select 1 from %s where parent = t%d.id"
                                  .formatted(table.apply(index), index - 1))
                      + ")".repeat(40),
              "self-joined common tables",
                  "with c0 as (select id from b0.t)"
                      + concatenate(
                          60,
                          index ->
                              ", c%d as (select id from c%d a join c%<d b using (id))"
                                  .formatted(index, index - 1))
                      + " select * from c60")
          .forEach(
              (name, text) ->
                  queries.add(Named.of(name + " in " + backendCount + " backends", text)));
    }
    return queries;
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void plansWithinBudget(String text) {
    for (String policy : POLICIES) {
      assertThat(fixture.choosePlan(text, policy).plan().getStatements()).isNotEmpty();
    }
  }

  @Test
  void endsOnCancellation() {
    String text =
        "select count(*) from b0.t"
            + concatenate(50, index -> " join b1.t t" + index + " using (id)");
    CancelledMeter meter = new CancelledMeter();
    assertThatThrownBy(() -> meter.runAction(() -> fixture.choosePlan(text, "pull")))
        .hasMessage("cancelled");
    // With the template cached, only the search can notice the cancellation.
    fixture.choosePlan(text, "pull");
    assertThatThrownBy(() -> meter.runAction(() -> fixture.choosePlan(text, "bind")))
        .hasMessage("cancelled");
  }

  private static final class CancelledMeter extends WorkMeter {
    @Override
    public void checkLimits() {
      throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    }

    <T> T runAction(Supplier<T> action) {
      return runAsCurrent(action);
    }
  }

  private static String concatenate(int count, IntFunction<String> item) {
    return IntStream.rangeClosed(1, count).mapToObj(item).collect(Collectors.joining());
  }
}
