package dev.shunter.planner;

import static dev.shunter.planner.PlannerFixture.summarizePlan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.model.WorkFeature;
import dev.shunter.planner.estimation.RowEstimator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.planner.staging.FilterCount;
import dev.shunter.planner.staging.MeasuredRows;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EstimationTest {
  private static final String VAGUE_JOIN =
      "SELECT sum(c.amount) FROM sales.accounts a JOIN files.charges c ON c.parent = a.id WHERE a.kind NOT LIKE 'cl%'";

  private final PlannerFixture fixture = new PlannerFixture();

  @BeforeEach
  void addTables() {
    fixture.addTable("sales", "accounts", 10_000, 101);
    fixture.addTable("files", "charges", 400_000_000, 10_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id FROM sales.accounts                                          | 10000
          id FROM sales.accounts WHERE id = 5                             | 1
          id FROM sales.accounts WHERE id IN (5, 6, 7)                    | 3
          id FROM sales.accounts WHERE parent = 7                         | 5000
          id FROM sales.accounts WHERE parent = 8                         | 50
          id FROM sales.accounts WHERE parent <> 7                        | 5000
          id FROM sales.accounts WHERE parent <> 8                        | 9950
          id FROM sales.accounts WHERE parent NOT IN (7, 8)               | 4950
          id FROM sales.accounts WHERE parent = 7 AND kind = 'a'          | 1000
          kind FROM sales.accounts GROUP BY kind                          | 5
          id FROM sales.accounts LIMIT 20                                 | 20
          c.id FROM sales.accounts a, files.charges c WHERE c.parent = a.id AND a.kind = 'a' | 80000000
          """)
  void estimatesRowsFromTheStatistics(String query, double expectedRowCount) {
    PlanningSubject subject = fixture.choosePlan("SELECT " + query, "learned").subject();
    PlanNode plan = subject.query().plan();
    assertThat(new RowEstimator(subject.estimation(), plan).estimateRows(plan).getRows().getValue())
        .isCloseTo(expectedRowCount, withinPercentage(0.1));
  }

  @Test
  void predictsAScanFromItsUnitCost() {
    fixture.setUnitNanos("sales", WorkFeature.SCANNED_ROW, 1e6f);
    PhysicalPlan plan = fixture.choosePlan("SELECT kind FROM sales.accounts", "learned").plan();
    assertThat(plan.getStatements().getFirst().time().median())
        .isCloseTo(1e10, withinPercentage(1));
  }

  @Test
  void smallCountReplacesAFullScanUnlessThatIsNearlyDone() {
    Decision decision = fixture.choosePlan(VAGUE_JOIN, "learned");
    PhysicalPlan scan = decision.plan();
    MeasuredRows measured = measureAccounts(decision, 3);

    assertThat(summarizePlan(scan)).doesNotContain("charges+Keys");
    assertThat(summarizePlan(measured.revisePlan(scan, 0, Restrictions.NONE)))
        .contains("charges+Keys");
    assertThat(
            measured.revisePlan(scan, (long) scan.getLatencyNanos(), Restrictions.NONE).getPlanId())
        .isEqualTo(scan.getPlanId());
  }

  @Test
  void expectedCountKeepsThePlan() {
    Decision decision = fixture.choosePlan(VAGUE_JOIN, "learned");
    assertThat(measureAccounts(decision, 9000).revisePlan(decision.plan(), 0, Restrictions.NONE))
        .isSameAs(decision.plan());
  }

  @Test
  void onlyPlansThatAvoidTheDominantWorkCanReplaceAnother() {
    fixture.addTable("cols", "events", 100_000_000, 10_000);
    String query =
        "SELECT a.kind, count(*) FROM cols.events e JOIN sales.accounts a ON a.id = e.parent"
            + " WHERE e.amount = 1 AND e.kind = 'a' AND a.parent = 8 GROUP BY 1";
    Decision scan = fixture.choosePlan(query, "pull");
    assertThat(scan.subject().canReplace(scan.plan(), fixture.choosePlan(query, "bind").plan()))
        .isTrue();

    String aggregation = "SELECT kind, count(*) FROM cols.events WHERE amount = 1 GROUP BY 1";
    Decision pulled = fixture.choosePlan(aggregation, "pull");
    PhysicalPlan pushed = fixture.choosePlan(aggregation, "push").plan();
    assertThat(summarizePlan(pushed)).isEqualTo("Aggregate+events");
    assertThat(pulled.subject().canReplace(pulled.plan(), pushed)).isFalse();
  }

  @Test
  void keysCostABlockEachInAColumnStore() {
    fixture.setUnitNanos("files", WorkFeature.JOIN_SCANNED_ROW, 1000);
    PhysicalPlan plan =
        fixture
            .choosePlan(
                "SELECT c.amount FROM sales.accounts a JOIN files.charges c ON c.id = a.id WHERE a.parent = 8",
                "learned")
            .plan();
    assertThat(plan.getStatements().getLast().time().median())
        .isCloseTo(50 * 8192 * 1000.0, withinPercentage(5));
  }

  private static MeasuredRows measureAccounts(Decision decision, long rowCount) {
    FilterCount count = FilterCount.listCounts(decision.subject()).getFirst();
    return new MeasuredRows(decision.subject(), 0)
        .addSamples(List.of(count.createSample(rowCount)));
  }
}
