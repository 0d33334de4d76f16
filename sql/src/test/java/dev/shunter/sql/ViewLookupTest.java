package dev.shunter.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.testing.KnownBug;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** USER80. A reader's comparison enters a view unless something can fail on a hidden row. */
class ViewLookupTest {
  private static final String JOIN = " from orders o join customers c on c.id = customer";
  private static final String TOTALS =
      "(select customer as id, sum(quantity * id) as n from orders group by 1) t";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id from orders where note <> 'x'",
        "select o.id, e from orders o cross join jsonb_array_elements(to_jsonb(note)) e join customers c on c.id = customer",
        "select id, e from orders, regexp_split_to_table(note, ',') e where e <> 'x'",
        "select * from orders where created > now() - interval '30 days'",
        "select * from orders where created is null or created > now() or due > now()",
        "select * from orders where created::date = current_date",
        "select o.*, name" + JOIN + " where name like 'A%' order by created",
        "select customer as id, date_trunc('month', created), sum(quantity)"
            + JOIN
            + " group by 1, 2",
        "select distinct o.id, created" + JOIN,
        "select o.id, rank() over (partition by o.id order by created)" + JOIN,
        "select o.id, created"
            + JOIN
            + " union all select id, created from orders where due is null",
        "select id, (select name from customers c where c.id = customer) from orders where id % 2 = 0",
        "select * from orders where customer in (select id from customers where lower(name) = 'a')",
        "select * from orders o where not exists (select from orders p where p.id = o.customer)",
        "select * from orders where note ~ '^a' and note similar to '%b' and substr(note, 2, 1) = 'c'",
        "select * from orders where note like any (string_to_array(now()::text, ','))",
        "select * from orders where note not like all (string_to_array(now()::text, ','))",
        "select id from orders where quantity::bigint * quantity > 4 and quantity / 2 > 1",
        "select id, sum(quantity * 1.2) from orders group by 1 having sum(quantity * 1.2) > 9",
        "with o as (select * from orders where due is null) select a.id from o a join o b using (id)",
        "select * from (select id, ntile(4) over (partition by id) as n from orders) o where n = 1",
        "select id, percentile_cont(0.5) within group (order by quantity) as n from orders group by 1 having count(*) > 1",
        "select id, e from orders, jsonb_array_elements(to_jsonb(note)) e where quantity > 1",
        "select o.id, e" + JOIN + ", jsonb_array_elements(to_jsonb(note)) e",
        "select id, e from orders, unnest(array[note]) e where e <> 'x'",
        "select o.id, jsonb_object_agg(note, quantity) as n" + JOIN + " group by 1",
        "select o.id, sum(quantity::float8) as n" + JOIN + " group by 1",
        "select id from orders where quantity * 1.2 - customer > 10",
        "select o.id, sum(quantity * 1.2) as n" + JOIN + " group by 1",
        "select o.id, string_agg(quantity::text, ',') as n" + JOIN + " group by 1"
      })
  void admitsAFilter(String definition) {
    assertOpen(definition);
  }

  /** USER90. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id, sum(quantity * customer) as n from orders group by 1 having count(*) > 1",
        "select id, n from customers join " + TOTALS + " using (id)",
        "select id, n from customers join " + TOTALS + " using (id) order by n",
        "select id, coalesce(n, 0) as n from customers left join " + TOTALS + " using (id)"
      })
  void admitsAFilterAboveIntegerArithmeticInAnAggregate(String definition) {
    assertOpen(definition);
  }

  /** The overflow of a hidden group cannot be postponed, so a filter would reveal that group. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id, n from customers join " + TOTALS + " using (id) where n > 0",
        "select id, sum(quantity / customer) as n from orders group by 1 having count(*) > 1",
        "select id, sum(quantity * 2) as n from orders group by 1, quantity * 2 having count(*) > 1"
      })
  void admitsNoFilter(String definition) {
    assertThat(hasFilterAboveBarrier(prepareLookup(definition).getPlan())).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          due + interval '5 years' > now() at time zone 'UTC'; +(date, interval)
          quantity + 1 > 0; +(integer, integer)
          -quantity > 0; -(integer)
          abs(id) > 0; abs(bigint)
          id / -1 > 0; /(bigint, integer)
          id::integer > 0; a cast from bigint to integer
          (quantity * 1.5)::bigint > 0; a cast from numeric to bigint
          quantity::numeric(9) > 0; a cast from integer to numeric
          quantity * 2e131070 > 0; *(numeric, numeric)
          note ~ '('; ~(text, text)
          note like 'a\\'; ~~(text, text)
          'a' like note; ~~(text, text)
          lower(note collate "C") = 'a'; lower COLLATE C(text)
          replace(note, 'a', note) = ''; replace(text, text, text)
          extract(dow from created) = 1; a value of sales.orders.created
          id = (select id from customers where name = note); a scalar subquery without a key
          """)
  void namesWhatCanFailOnAHiddenRow(String condition, String expectedHazard) {
    QueryTemplate template = prepareLookup("select id from orders where " + condition);
    assertThat(template.getBarrierVerdicts().hazards()).containsExactly(expectedHazard);
    assertThat(hasFilterAboveBarrier(template.getPlan())).isTrue();
  }

  /** USER106. The reader's time zone is Europe/Berlin. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "created > now()",
        "due > current_date - 30",
        "created at time zone 'UTC' > now() - interval '1 day'",
        "quantity > extract(hour from now())",
        "created at time zone 'UTC' > date_trunc('day', now(), 'CST')",
        "created at time zone 'UTC' > '2020-01-01 00:00'",
        "note > concat(now())",
        "id in (with days as (select id, created::timestamptz as day from orders) select a.id from days a join days b using (day))",
        "age(created) > interval '1 day'",
        "note > to_char(now(), 'HH24')",
        "note > (select json_agg(now())::text from customers)",
        "id < (select count(*) from generate_series(now(), now(), interval '1 day'))"
      })
  void refusesAClosedViewWhoseConditionDependsOnTheTimeZone(String condition) {
    assertThatThrownBy(
            () -> prepareLookup("select id from orders where 1 / quantity > 0 and " + condition))
        .hasMessageContainingAll(
            "permission denied", "SET TimeZone = 'UTC'", "security_barrier = false");
  }

  /** USER106. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id, created::timestamptz, current_date from orders where 1 / quantity > 0",
        "select id, max(created::timestamptz) from orders where 1 / quantity > 0 group by 1 order by 2",
        "select id from orders where 1 / quantity > 0 and due > '2020-01-01'",
        "select id from orders where to_timestamp(id) > now() - interval '720 hours'",
        "select id from orders where to_timestamp(id) + interval '15 minutes' > now()",
        "select id from orders where to_timestamp(id) > '2020-01-01 00:00+01'",
        "select id from orders where to_timestamp(id) > date_trunc('day', now(), 'Europe/Berlin')",
        "select id from orders where to_timestamp(id) > date_subtract(now(), '30 days', 'UTC')",
        "select id from orders where id + 60 > extract(epoch from now())",
        "select id from orders where concat(due, note) <> ''",
        "with o as (select * from orders where 1 / quantity > 0) select a.id, max(b.created::timestamptz) from o a join o b using (id) group by 1",
        "select id from orders where (now() at time zone 'Europe/Berlin')::date - due < 30",
        "select id from orders where 1 / quantity > 0 and created > now() at time zone 'UTC' - interval '1 day'"
      })
  void servesAClosedViewWhoseConditionsIgnoreTheTimeZone(String definition) {
    assertThat(prepareLookup(definition).getBarrierVerdicts().hazards()).isNotEmpty();
  }

  /** LIM38. A refusal prevents the leak of USER106, although the views are valid in every zone. */
  @ParameterizedTest
  @ValueSource(strings = {"due + interval '5 years' > now()", "current_date - due < 9000"})
  @KnownBug(id = "USER106", symptom = "permission denied.*SET TimeZone = 'UTC'")
  void servesAClosedViewInTheReadersTimeZone(String condition) {
    assertThat(prepareLookup("select id from orders where " + condition).getTables()).isNotEmpty();
  }

  @Test
  @KnownBug(id = "USER90", symptom = "the filter stays above the barrier")
  void admitsAFilterAboveADifferenceOfDatesInACondition() {
    String definition = "select id from orders where date '2030-01-01' - due < 9000";
    assertThat(hasFilterAboveBarrier(prepareLookup(definition).getPlan()))
        .as("the filter stays above the barrier")
        .isFalse();
  }

  /** USER120. Only the run that follows an error joins before it calls the function. */
  @Test
  void filtersTheOutputOfATableFunctionBeforeAJoin() {
    String definition =
        "select o.id from orders o cross join jsonb_array_elements_text(to_jsonb(note)) e"
            + " join customers c on c.id = customer where e = 'x'";
    List<PlanNode> leftInputs = new ArrayList<>();
    Plans.visitAll(
        prepareLookup(definition).getPlan(),
        node -> {
          if (node instanceof PlanNode.Join join) {
            Plans.visitAll(join.left(), leftInputs::add);
          }
        });
    assertThat(leftInputs).hasAtLeastOneElementOfType(PlanNode.Expand.class);
  }

  private static void assertOpen(String definition) {
    QueryTemplate template = prepareLookup(definition);
    assertThat(template.getBarrierVerdicts().hazards()).as(definition).isEmpty();
    assertThat(hasFilterAboveBarrier(template.getPlan())).as(definition).isFalse();
  }

  private static QueryTemplate prepareLookup(String definition) {
    TestDatabase database = new TestDatabase();
    database.defineView("visible", definition);
    AnalysisContext context =
        new AnalysisContext(
            database, List.of("sales"), ZoneId.of("Europe/Berlin"), List.of(), _ -> true);
    return database
        .analyzer
        .refreshQuery(database.prepareQuery("select * from visible where id = 3"), context)
        .getTemplate();
  }

  private static boolean hasFilterAboveBarrier(PlanNode node) {
    if (node instanceof PlanNode.Limit limit && !limit.isMaterialization()) {
      return false;
    }
    return node instanceof PlanNode.Filter
        || hasFilterAboveBarrier(Plans.getChildren(node).getFirst());
  }
}
