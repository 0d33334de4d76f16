package dev.shunter.planner;

import static dev.shunter.planner.PlannerFixture.summarizePlan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.expression.ExpressionFormatter;
import dev.shunter.model.WorkFeature;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Placement;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.planner.search.StallSet;
import dev.shunter.planner.search.Step;
import dev.shunter.sql.algebra.PlanExpressions;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private static final String CHAIN =
      """
      SELECT c.kind, count(*) FROM rows.customers c JOIN rows.orders o ON o.parent = c.id
      JOIN cols.shipments s ON s.parent = o.id WHERE c.id = 5 GROUP BY 1""";

  private final PlannerFixture fixture = new PlannerFixture();

  @BeforeEach
  void addTables() {
    fixture.addTable("rows", "customers", 50_000, 1_000);
    fixture.addTable("rows", "orders", 1_000_000, 50_000);
    fixture.addTable("rows", "tiny", 100, 10);
    fixture.addTable("cols", "shipments", 400_000_000, 1_000_000);
    fixture.addTable("cols", "trips", 10_000_000, 100);
    fixture.addTable("files", "invoices", 1_000_000, 1_000_000);
  }

  private String summarize(String text) {
    return summarizePlan(fixture.choosePlan(text, "learned").plan());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT s.amount FROM cols.shipments s JOIN rows.orders o ON s.parent = o.id WHERE o.parent = 5 | Keys+shipments orders
          SELECT i.amount FROM files.invoices i WHERE parent IN (SELECT id FROM rows.orders WHERE parent = 5) | invoices+Keys orders
          SELECT t.kind, avg(r.amount) FROM cols.trips r JOIN rows.tiny t ON t.id = r.parent GROUP BY 1 | Aggregate+trips tiny
          SELECT o.id, (SELECT sum(amount) FROM files.invoices WHERE parent = o.id) FROM rows.orders o WHERE parent = 5 | invoices+Keys orders
          SELECT r.id, t.kind FROM cols.trips r JOIN rows.tiny t ON t.id = r.parent ORDER BY r.amount LIMIT 5 | Limit+trips tiny
          """)
  void choosesThePlacementThatMovesFewRows(String text, String expected) {
    assertThat(summarize(text)).isEqualTo(expected);
  }

  @Test
  void sendsATableWhenKeysAndPartialAggregatesWouldBeLarge() {
    assertThat(
            summarize(
                """
                SELECT c.kind, count(DISTINCT s.id) FROM cols.shipments s
                JOIN rows.customers c ON c.id = s.parent GROUP BY 1"""))
        .contains("SentTable");
  }

  @Test
  void sendsTheRangeOfDenseKeysButNotOfScatteredOnes() {
    String text =
        "SELECT s.amount FROM rows.orders o JOIN cols.shipments s ON s.parent = o.id WHERE o.";
    String month = "day BETWEEN DATE '2026-01-01' AND DATE '2026-01-31'";
    assertThat(summarize(text + month)).isEqualTo("orders Range+shipments");
    assertThat(summarizePlan(fixture.choosePlan(text + month, "bind").plan()))
        .isEqualTo("Keys+shipments orders");
    assertThat(summarize(text + "amount = 3")).isEqualTo("Keys+shipments orders");
  }

  @Test
  void removesDuplicatesFromTheInputOfAnAntiJoin() {
    fixture.setUnitNanos("cols", WorkFeature.SENT_VALUE, 1e8f);
    assertThat(
            summarize(
                "SELECT id FROM rows.tiny t WHERE NOT EXISTS (SELECT FROM cols.trips WHERE parent = t.id)"))
        .matches("Aggregate\\+(Keys\\+)?trips tiny");
  }

  @Test
  void declinesAJoinThatTheBackendDoesSlowly() {
    String text = "SELECT count(*) FROM rows.orders o JOIN rows.customers c ON c.amount = o.amount";
    fixture.setUnitNanos("rows", WorkFeature.JOINED_ROW, 1e6f);
    assertThat(summarize(text)).doesNotContain("customers+orders");
  }

  @Test
  void hotAndColdValuesGetDifferentClassesAndPlans() {
    String text =
        "SELECT i.amount FROM rows.orders o JOIN files.invoices i ON i.parent = o.id WHERE o.parent = ";
    Decision cold = fixture.choosePlan(text + 5, "learned");
    Decision hot = fixture.choosePlan(text + PlannerFixture.HOT_PARENT, "learned");
    assertThat(fixture.choosePlan(text + 6, "learned").plan()).isSameAs(cold.plan());
    assertThat(hot.subject().classKey()).isNotEqualTo(cold.subject().classKey());
    assertThat(summarizePlan(cold.plan())).isEqualTo("invoices+Keys orders");
    assertThat(summarizePlan(hot.plan())).isEqualTo("invoices orders");
  }

  @Test
  void slowedOperatorReplansAnIdleClassUntilItRecovers() {
    String text = "SELECT kind, count(*) FROM rows.orders GROUP BY 1";
    Decision first = fixture.choosePlan(text, "learned");
    PhysicalPlan plan = first.plan();
    fixture.addRun(first, plan.getPlanId(), plan.getRecipe(), (long) plan.getCostNanos());
    assertThat(summarize(text)).isEqualTo("Aggregate+orders");

    fixture.setUnitNanos("rows", WorkFeature.AGGREGATED_ROW, 4000, 5_000);
    assertThat(summarize(text)).as("while in use").isEqualTo("Aggregate+orders");
    fixture.setUnitNanos("rows", WorkFeature.AGGREGATED_ROW, 4000, 60_000);
    assertThat(summarize(text)).as("while idle").isEqualTo("orders");
    assertThat(summarizePlan(fixture.choosePlan(text, "pinned").plan())).isEqualTo("orders");

    fixture.setUnitNanos("rows", WorkFeature.AGGREGATED_ROW, 40, 120_000);
    Decision recovered = fixture.choosePlan(text, "learned");
    assertThat(recovered.reason()).isEqualTo(Decision.Reason.BEST_KNOWN);
    assertThat(recovered.plan().getPlanId()).isEqualTo(plan.getPlanId());
  }

  @Test
  void driftReplansATemplateThatHasNotRunSince() {
    String text =
        "SELECT t.kind FROM rows.orders o JOIN files.small t ON t.id = o.parent WHERE o.id = 3";
    fixture.addTable("files", "small", 10, 10);
    assertThat(summarize(text)).isEqualTo("orders small");
    fixture.addTable("files", "small", 10_000_000, 10);
    assertThat(summarize(text)).isEqualTo("Keys+small orders");
  }

  @ParameterizedTest
  @CsvSource({
    "pull, customers orders shipments",
    "push, customers+orders shipments",
    "bind, customers+orders Keys+shipments"
  })
  void fixedPolicyFollowsItsRule(String policy, String expected) {
    assertThat(summarizePlan(fixture.choosePlan(CHAIN, policy).plan())).isEqualTo(expected);
  }

  @Test
  void orderedPolicyStartsWithTheFirstTable() {
    String text =
        "SELECT s.kind FROM cols.trips s JOIN rows.orders o ON s.parent = o.id WHERE o.parent = 5";
    assertThat(summarizePlan(fixture.choosePlan(text, "ordered").plan()))
        .isEqualTo("Keys+orders trips");
  }

  @Test
  void randomPlansDifferAndEachIsRebuiltFromItsRecipe() {
    Set<String> summaries = new HashSet<>();
    for (int run = 0; run < 200; run++) {
      Decision decision = fixture.choosePlan(CHAIN, "random");
      Placement placement = Placement.decodeRecipe(decision.plan().getRecipe());
      PhysicalPlan rebuilt =
          decision.subject().createSearch(Restrictions.NONE).buildPlan(placement);
      assertThat(rebuilt.getPlanId()).isEqualTo(decision.plan().getPlanId());
      assertThat(summarizePlan(rebuilt)).isEqualTo(summarizePlan(decision.plan()));
      summaries.add(summarizePlan(rebuilt));
    }
    assertThat(summaries).hasSizeGreaterThan(5);
  }

  @Test
  void keylessPartialAggregateNeverFeedsADistinctAggregate() {
    for (int run = 0; run < 50; run++) {
      PhysicalPlan plan =
          fixture.choosePlan("SELECT count(DISTINCT 0), min(kind) FROM rows.tiny", "random").plan();
      assertThat(Placement.decodeRecipe(plan.getRecipe()).steps().getFirst().reduction())
          .isEqualTo(Step.Reduction.NONE);
    }
  }

  @Test
  void firstRunCanEscapeAStalledStatementUnlessEveryPlanNeedsIt() {
    Decision joined = fixture.choosePlan(CHAIN, "learned");
    long keyedShape = joined.plan().getStatements().getLast().work().accessShape();
    assertThat(
            joined
                .subject()
                .findPlanWithout(new StallSet(Set.of(keyedShape), Set.of()))
                .getStatements())
        .noneMatch(statement -> statement.work().accessShape() == keyedShape);
    Decision scan = fixture.choosePlan("SELECT kind FROM rows.tiny", "learned");
    assertThat(
            scan.subject()
                .findPlanWithout(
                    new StallSet(
                        Set.of(scan.plan().getStatement(0).work().accessShape()), Set.of())))
        .isNull();
  }

  @Test
  void recipeOfAnotherQueryIsRejected() {
    Placement foreign =
        Placement.decodeRecipe(fixture.choosePlan(CHAIN, "pull").plan().getRecipe());
    Decision decision = fixture.choosePlan("SELECT * FROM rows.tiny", "learned");
    assertThat(decision.subject().createSearch(Restrictions.NONE).buildPlan(foreign)).isNull();
  }

  @Test
  void unstableBackendGetsOneStatement() {
    fixture.setUnitNanos("cols", WorkFeature.JOIN_SCANNED_ROW, 100);
    Decision decision =
        fixture.choosePlan(
            "SELECT b.kind FROM cols.trips a JOIN cols.trips b ON a.parent = b.id WHERE a.id = 1",
            "learned");
    assertThat(decision.plan().getStatements()).hasSize(2);
    Restrictions restrictions = Restrictions.NONE.withUnstableBackend("cols");
    assertThat(decision.subject().replan(Policy.LEARNED, restrictions).getStatements()).hasSize(1);
  }

  @Test
  void timeZoneRejectionKeepsKeysAndAggregation() {
    Decision decision =
        fixture.choosePlan(
            """
            SELECT date_trunc('month', s.day), sum(s.amount) FROM rows.orders o
            JOIN cols.shipments s ON s.parent = o.id WHERE o.parent = 5 GROUP BY 1""",
            "learned");
    assertThat(formatFragments(decision.plan())).contains("date_trunc");
    Restrictions restrictions =
        Restrictions.NONE.withRejection("cols", decision.plan(), ZoneId.of("Europe/Berlin"));
    PhysicalPlan plan = decision.subject().replan(Policy.LEARNED, restrictions);
    assertThat(formatFragments(plan)).doesNotContain("date_trunc");
    assertThat(summarizePlan(plan)).matches("Aggregate\\+(Keys|SentTable)\\+shipments orders");
  }

  @ParameterizedTest
  @CsvSource({
    "1, Keys+shipments orders, true, true",
    "2, Keys+shipments orders, false, true",
    "3, orders shipments, false, true",
    "4, orders shipments, false, false"
  })
  void eachRejectionPushesLess(
      int rejectionCount, String summary, boolean hasFunction, boolean hasComparison) {
    Decision decision =
        fixture.choosePlan(
            """
            SELECT count(*) FROM rows.orders o JOIN cols.shipments s ON s.parent = o.id
            WHERE o.parent = 5 AND upper(s.kind) = 'A' AND s.amount > 3""",
            "learned");
    Restrictions restrictions = Restrictions.NONE;
    PhysicalPlan plan = decision.plan();
    for (int count = 0; count < rejectionCount; count++) {
      restrictions = restrictions.withRejection("cols", plan, ZoneOffset.UTC);
      plan = decision.subject().replan(Policy.LEARNED, restrictions);
    }
    assertThat(summarizePlan(plan)).isEqualTo(summary);
    assertThat(formatFragments(plan).contains("upper")).isEqualTo(hasFunction);
    assertThat(formatFragments(plan).contains(" > ")).isEqualTo(hasComparison);
  }

  @Test
  void filterAboveAConnectorsLimitIsPushedInPart() {
    StringBuilder text = new StringBuilder("SELECT kind FROM rows.orders WHERE ");
    for (int index = 0; index < 2 * PlannerFixture.MAXIMUM_CONJUNCT_COUNT; index++) {
      text.append("amount <> ").append(index).append(" AND ");
    }
    PhysicalPlan plan = fixture.choosePlan(text + "id = 3", "learned").plan();
    assertThat(formatFragments(plan)).contains("id = ");
  }

  @Test
  void twentyTableChainIsBoundFromItsSelectiveEnd() {
    StringBuilder text = new StringBuilder("SELECT t0.kind FROM rows.orders t0");
    for (int index = 1; index < 20; index++) {
      String table = index % 2 == 0 ? "rows.orders" : "files.invoices";
      text.append(" JOIN %s t%d ON t%d.id = t%d.parent".formatted(table, index, index - 1, index));
    }
    PhysicalPlan plan = fixture.choosePlan(text + " WHERE t19.id = 1", "learned").plan();
    assertThat(plan.getStatements()).hasSize(20);
    assertThat(plan.getLargestTransfer()).isLessThan(10);
  }

  @Test
  void classWhoseStoredPlacementDoesNotDecodeStartsAfresh() {
    Decision first = fixture.choosePlan(CHAIN, "learned");
    fixture.addRun(first, 1, new byte[] {Byte.MAX_VALUE});
    Decision restarted = fixture.choosePlan(CHAIN, "learned");
    assertThat(restarted.reason()).isEqualTo(Decision.Reason.PREDICTED);
    fixture.addRun(restarted, restarted.plan().getPlanId(), restarted.plan().getRecipe());
    assertThat(fixture.choosePlan(CHAIN, "learned").reason()).isEqualTo(Decision.Reason.BEST_KNOWN);
  }

  @Test
  void frozenPolicyServesTheBestKnownPlanAsADiagnosticRun() {
    Decision pull = fixture.choosePlan(CHAIN, "pull");
    fixture.addRun(pull, pull.plan().getPlanId(), pull.plan().getRecipe());
    Decision frozen = fixture.choosePlan(CHAIN, "frozen");
    assertThat(frozen.plan().getPlanId()).isEqualTo(pull.plan().getPlanId());
    assertThat(frozen.reason()).isEqualTo(Decision.Reason.FORCED);
  }

  @Test
  void unknownPolicyAndCandidateAreRefused() {
    assertThatThrownBy(() -> Policy.parse("fastest")).hasMessageContaining("fastest");
    assertThatThrownBy(() -> fixture.choosePlan(CHAIN, "candidate:999"))
        .hasMessageContaining("candidates");
  }

  private static String formatFragments(PhysicalPlan plan) {
    return plan.getStatements().stream()
        .flatMap(statement -> PlanExpressions.getAll(statement.remote().fragment()).stream())
        .map(ExpressionFormatter::format)
        .toList()
        .toString();
  }
}
