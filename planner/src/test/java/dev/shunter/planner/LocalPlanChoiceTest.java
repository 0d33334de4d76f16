package dev.shunter.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.planner.graph.JoinOrder;
import dev.shunter.planner.search.Policy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a query gets its local plan, and in which order that joins its tables. */
class LocalPlanChoiceTest {
  private static final String QUERY =
      """
      SELECT o.kind, c.kind FROM sales.orders o, sales.customers c, warehouse.shipments s
      WHERE s.parent = o.id AND o.parent = c.id AND s.kind = 'a'""";

  private final PlannerFixture fixture = new PlannerFixture();
  private final List<Runnable> searches = new ArrayList<>();
  private int translationCount;
  private final Planner planner =
      new Planner(
          _ -> {
            translationCount++;
            return fixture;
          },
          searches::add);

  @BeforeEach
  void addTables() {
    fixture.addTable("sales", "customers", 1000, 10);
    fixture.addTable("sales", "orders", 1_000_000, 1000);
    fixture.addTable("warehouse", "shipments", 2_000_000, 1_000_000);
  }

  @Test
  void cheapLocalPlanNeedsNoSearch() {
    Decision first = choosePlan("learned", Coverage.POSSIBLE);
    addRun(first);
    Decision second = choosePlan("learned", Coverage.POSSIBLE);

    assertThat(first.plan().isLocal()).isTrue();
    assertThat(first.plan().getBackends()).containsExactly("sales", "warehouse");
    assertThat(second.plan()).isSameAs(first.plan());
    assertThat(second.reason()).isEqualTo(Decision.Reason.BEST_KNOWN);
    assertThat(searches).isEmpty();
    assertThat(translationCount).isZero();
  }

  @Test
  void costlyIncumbentGetsChallengers() {
    Decision first = choosePlan("learned", Coverage.POSSIBLE);
    addRun(first);
    first.queryClass().recordLocalWork(Duration.ofMillis(20).toNanos());

    Decision second = choosePlan("learned", Coverage.POSSIBLE);
    searches.forEach(Runnable::run);

    assertThat(second.plan().isLocal()).isTrue();
    assertThat(second.queryClass().buildKnownPlans(second.subject()))
        .anyMatch(plan -> second.subject().canReplace(second.plan(), plan) && !plan.isLocal());
  }

  @Test
  void uncoveredExecutionsKeepTheirOwnBestKnownPlan() {
    Decision uncovered = choosePlan("learned", Coverage.NONE);
    addRun(uncovered);
    Decision covered = choosePlan("learned", Coverage.POSSIBLE);
    addRun(covered);

    assertThat(covered.plan().isLocal()).isTrue();
    assertThat(covered.subject().classKey()).isNotEqualTo(uncovered.subject().classKey());
    for (Coverage coverage : List.of(Coverage.NONE, Coverage.COSTLY)) {
      Decision decision = choosePlan("learned", coverage);
      assertThat(decision.plan().getPlanId()).isEqualTo(uncovered.plan().getPlanId());
      assertThat(decision.reason()).isEqualTo(Decision.Reason.BEST_KNOWN);
    }
  }

  @Test
  void costlyFirstRunMakesTheLocalPlanAChallenger() {
    Decision local = choosePlan("learned", Coverage.POSSIBLE);
    Decision searched = choosePlan("learned", Coverage.COSTLY);

    assertThat(searched.plan().isLocal()).isFalse();
    assertThat(searched.subject().classKey()).isEqualTo(local.subject().classKey());
    assertThat(choosePlan("learned", Coverage.POSSIBLE).plan()).isSameAs(searched.plan());
    addRun(searched);
    assertThat(choosePlan("pinned", Coverage.POSSIBLE).plan().getPlanId())
        .isEqualTo(searched.plan().getPlanId());
    assertThat(choosePlan("local", Coverage.POSSIBLE).plan().isLocal()).isTrue();
    assertThat(searched.queryClass().buildKnownPlans(searched.subject())).contains(local.plan());
  }

  @ParameterizedTest
  @CsvSource({"frozen,true", "pinned,true", "local,true", "push,false", "prior,false"})
  void onlyLearnedPoliciesUseLocalPlans(String policy, boolean isLocal) {
    assertThat(choosePlan(policy, Coverage.POSSIBLE).plan().isLocal()).isEqualTo(isLocal);
    assertThat(choosePlan(policy, Coverage.NONE).plan().isLocal()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT random() FROM sales.customers", "SELECT 1 FROM sales.orders HAVING true"})
  void queryThatIsVolatileOrScansNothingHasNoLocalPlan(String text) {
    assertThat(choosePlan(text, "learned", Coverage.POSSIBLE).plan().isLocal()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "2, 0, 0, customers orders shipments",
    "0, 2, 1, orders customers shipments",
    "1, 0, 2, shipments orders customers"
  })
  void largestInputStreamsThroughJoinsWithoutProducts(
      int customerRank, int orderRank, int shipmentRank, String expectedOrder) {
    Map<String, Integer> ranks =
        Map.of("customers", customerRank, "orders", orderRank, "shipments", shipmentRank);
    PlanNode root = choosePlan("local", Coverage.POSSIBLE).plan().getRoot();

    List<String> tableNames = new ArrayList<>();
    Plans.visitAll(
        JoinOrder.orderJoins(root, scan -> ranks.get(scan.table().name())),
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            tableNames.add(scan.table().name());
          } else if (node instanceof PlanNode.Join join) {
            assertThat(join.condition()).isNotEqualTo(Literal.TRUE);
          }
        });

    assertThat(String.join(" ", tableNames)).isEqualTo(expectedOrder);
  }

  private void addRun(Decision decision) {
    fixture.addRun(decision, decision.plan().getPlanId(), decision.plan().getRecipe());
  }

  private Decision choosePlan(String policy, Coverage coverage) {
    return choosePlan(QUERY, policy, coverage);
  }

  private Decision choosePlan(String text, String policy, Coverage coverage) {
    return fixture.choosePlan(planner, fixture.getModel(), text, Policy.parse(policy), coverage, 0);
  }
}
