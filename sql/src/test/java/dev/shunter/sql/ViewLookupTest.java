package dev.shunter.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.testing.KnownBug;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** USER80. A reader's comparison enters an ordinary view. */
class ViewLookupTest {
  private static final String JOIN = " from orders o join customers c on c.id = customer";
  private static final String TOTALS =
      "(select customer as id, sum(quantity * id) as n from orders group by 1) t";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id from orders where note <> 'x'",
        "select o.id, e from orders o cross join jsonb_array_elements(to_jsonb(note)) e join customers c on c.id = customer",
        "select id, d from orders, generate_series(created, now(), interval '1 day') d where extract(isodow from d) < 6",
        "select id, e from orders, regexp_split_to_table(note, ',') e where e <> 'x'",
        "select * from (select id, ntile(4) over (partition by id) as n from orders) o where n = 1",
        "select id, percentile_cont(0.5) within group (order by quantity) as n from orders group by 1 having count(*) > 1",
        "select id, e from orders, jsonb_array_elements(to_jsonb(note)) e where quantity > 1",
        "select o.id, e" + JOIN + ", jsonb_array_elements(to_jsonb(note)) e",
        "select id, e from orders, unnest(array[note]) e where e <> 'x'",
        "select o.id, jsonb_object_agg(note, quantity) as n" + JOIN + " group by 1",
        "select id from orders where created + interval '5 years' > now()",
        "select o.id, sum(quantity::float8) as n" + JOIN + " group by 1",
        "select id from orders where quantity * 1.2 - customer > 10",
        "select o.id, sum(quantity * 1.2) as n" + JOIN + " group by 1",
        "select o.id, string_agg(quantity::text, ',') as n" + JOIN + " group by 1"
      })
  void admitsAFilter(String definition) {
    assertThat(hasFilterAboveBarrier(definition)).isFalse();
  }

  /** USER90. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id, sum(quantity * customer) as n from orders group by 1 having count(*) > 1",
        "select id, n from customers join " + TOTALS + " using (id)",
        "select id, coalesce(n, 0) as n from customers left join " + TOTALS + " using (id)"
      })
  void admitsAFilterAboveIntegerArithmeticInAnAggregate(String definition) {
    assertThat(hasFilterAboveBarrier(definition)).isFalse();
  }

  /** The overflow of a hidden group cannot be postponed, so a filter would reveal that group. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id, n from customers join " + TOTALS + " using (id) where n > 0",
        "select id, n from customers join " + TOTALS + " using (id) order by n",
        "select id, sum(quantity / customer) as n from orders group by 1 having count(*) > 1",
        "select id, sum(quantity * 2) as n from orders group by 1, quantity * 2 having count(*) > 1"
      })
  void admitsNoFilter(String definition) {
    assertThat(hasFilterAboveBarrier(definition)).isTrue();
  }

  @Test
  @KnownBug(id = "USER90", symptom = "the filter stays above the barrier")
  void admitsAFilterAboveADifferenceOfDatesInACondition() {
    String definition = "select id from orders where current_date - created::date < 9000";
    assertThat(hasFilterAboveBarrier(definition))
        .as("the filter stays above the barrier")
        .isFalse();
  }

  private static boolean hasFilterAboveBarrier(String definition) {
    TestDatabase database = new TestDatabase();
    database.defineView("visible", definition);
    AnalysisContext context =
        new AnalysisContext(database, List.of("sales"), ZoneOffset.UTC, List.of(), _ -> true);
    PlanNode node =
        database
            .analyzer
            .refreshQuery(database.prepareQuery("select * from visible where id = 3"), context)
            .getTemplate()
            .getPlan();
    while (!ViewBarriers.isBarrier(node) && !(node instanceof PlanNode.Filter)) {
      node = Plans.getChildren(node).getFirst();
    }
    return node instanceof PlanNode.Filter;
  }
}
