package dev.shunter.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.planner.search.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first plans of queries that need only a few rows of large, probed tables. */
class LargeTablePlanTest {
  private final PlannerFixture fixture = new PlannerFixture();

  LargeTablePlanTest() {
    fixture.addTable("a", "orders", 10_000_000, 1_000_000);
    fixture.addTable("b", "events", 20_000_000, 10_000_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select o.id, e.id from a.orders o left join b.events e on e.parent = o.id order by o.id desc, e.id limit 50",
        "select o.id, count(*) from a.orders o join b.events e on e.parent = o.id group by 1 order by 1 desc limit 50",
        "select o.id, count(*) from a.orders o join b.events e on e.parent = o.id group by 1 having sum(e.amount) > 5 limit 50",
        "select distinct o.id, e.kind from a.orders o join b.events e on e.parent = o.id order by 1, 2 limit 50",
        "select max(o.id) from a.orders o join b.events e on e.parent = o.id"
      })
  void sendsTheKeysOfEachBatch(String query) {
    assertThat(PlannerFixture.summarizePlan(fixture.choosePlan(query, "learned").plan()))
        .isEqualTo("events+Keys Limit+orders");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id from a.orders where parent = (select parent from a.orders where id = 900) or id = 77",
        "select id from a.orders where id = 77 or parent = (select parent from b.events where parent = 900)",
        "select id from a.orders where id = (select max(id) from b.events) or parent = (select id from b.events where id = 9)",
        "select id from a.orders where id = any ((select array_agg(id) from b.events where parent = 9)::int[])"
      })
  void filtersAScanByTheValueOfASubquery(String query) {
    PhysicalPlan plan = fixture.choosePlan(query, "learned").plan();
    List<PlanNode> scans = new ArrayList<>();
    List<PlanNode> filteredInputs = new ArrayList<>();
    for (var statement : plan.getStatements()) {
      Plans.visitAll(
          statement.remote().fragment(),
          node -> {
            if (node instanceof PlanNode.Scan scan && scan.table().name().equals("orders")) {
              scans.add(scan);
            } else if (node instanceof PlanNode.Filter filter) {
              filteredInputs.add(filter.input());
            }
          });
    }
    assertThat(scans).isNotEmpty().isSubsetOf(filteredInputs);
  }
}
