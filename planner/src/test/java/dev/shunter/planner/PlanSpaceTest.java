package dev.shunter.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Each query would move a table of 400 million rows without the technique that its case names. */
class PlanSpaceTest {
  /** Groups of three lines: a policy and a name, a query, and the summary of its plan. */
  private static final String CASES =
      """
      learned sends keys for each arm of a disjunction
      select * from b.small s left join a.large l on s.id = l.id or s.parent = l.parent
      Keys+large small
      learned sends a scalar aggregate as a bound
      select * from a.large where day > (select max(day) - 7 from files.marks)
      large+Range marks
      learned sends a scalar subquery as a bound
      select * from a.large where id >= (select id from files.marks)
      large+Range marks
      learned sends the bounds of intervals
      select * from a.large l join b.small s on l.id between s.id and s.parent
      large+Range small
      learned searches an index for each outer row
      select * from b.small s, lateral (select * from a.large l where l.id <= s.parent order by l.id desc limit 1) n
      large+Limit+SentTable small
      learned searches an index for a correlated maximum
      select (select max(id) from a.large l where l.id < s.parent) from b.small s
      Aggregate+large+SentTable small
      learned sends a range with its keys
      select * from b.small s join a.large l on l.kind = s.kind and l.day between s.day and s.day + 1 where s.id = 1
      Keys+large+Range small
      learned sends a range with its keys into a grouped subquery
      select * from b.small s left join (select kind, day, count(*) from a.large group by 1, 2) l on l.kind = s.kind and l.day > s.day where s.id = 1
      Aggregate+Keys+large+Range small
      learned loops over the first rows of a selective join
      select * from a.large l join files.huge h on h.id = l.parent where h.kind = 'x' order by l.amount, h.day limit 20
      huge+Keys large+Limit
      learned loops in a subquery
      select count(*) from (select from a.large l join files.huge h on h.id = l.parent and h.day > l.day limit 100) examples
      huge+Keys large+Limit
      learned loops for EXISTS
      select exists (select from a.large l join files.huge h on h.id = l.parent where h.kind = 'x')
      huge+Keys large+Limit
      learned loops over an input that its backend cannot sort
      select * from files.huge h join a.large l on h.parent = l.id where h.kind = 'x' order by h.amount limit 20
      huge Keys+large
      learned sends keys that can fail
      select * from b.small s join a.large l on l.id = s.kind::bigint
      Keys+large small
      learned expands a disjunction over two tables
      select * from a.large x join b.large y using (id) where x.parent = 5 or y.parent = 6
      Keys+large Keys+large large large
      learned expands a disjunction with a subquery
      select * from a.large x where x.parent = 5 or x.id in (select id from b.small)
      Keys+large large small
      learned inlines a common table
      with t as (select parent, day, sum(amount) from a.large group by 1, 2) select * from b.small s join t x on x.parent = s.id join t y on y.parent = s.parent
      Keys+large Keys+large small
      learned aggregates each branch of a union
      select kind, avg(amount) from (select * from a.large union all select * from b.large) u group by 1
      Aggregate+large Aggregate+large
      push declines a join that is nearly a cross product
      select 1 from b.small s, a.large x, a.large y where s.id = x.id and s.parent = y.id and x.kind = y.kind
      large large small
      bind declines a join without an equality
      select 1 from b.small s, a.large x, a.large y where s.id = x.id and s.parent = y.id and x.kind <> y.kind
      Keys+large Keys+large small
      """;

  private final PlannerFixture fixture = new PlannerFixture();

  PlanSpaceTest() {
    fixture.addTable("a", "large", 400_000_000, 40_000_000);
    fixture.addTable("b", "large", 400_000_000, 40_000_000);
    fixture.addTable("b", "small", 200, 100);
    fixture.addTable("files", "huge", 400_000_000, 40_000_000);
    fixture.addTable("files", "marks", 1, 1);
  }

  @TestFactory
  List<DynamicTest> choosesPlans() {
    return CASES
        .lines()
        .gather(Gatherers.windowFixed(3))
        .map(
            lines ->
                DynamicTest.dynamicTest(
                    lines.getFirst(),
                    () ->
                        assertThat(
                                PlannerFixture.summarizePlan(
                                    fixture
                                        .choosePlan(lines.get(1), lines.getFirst().split(" ", 2)[0])
                                        .plan()))
                            .as(lines.getFirst())
                            .isEqualTo(lines.getLast())))
        .toList();
  }

  @Test
  void convertsKeysToTheTypeOfTheColumn() {
    for (String condition : List.of("l.id = s.amount", "l.id::text = s.kind")) {
      assertThat(
              fixture
                  .choosePlan("select * from b.small s join a.large l on " + condition, "learned")
                  .plan()
                  .getStatements())
          .flatMap(statement -> statement.remote().keySets())
          .map(keys -> keys.source().columns().getFirst().type())
          .containsExactly(Type.BIGINT);
    }
  }
}
