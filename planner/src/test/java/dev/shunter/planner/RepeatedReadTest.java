package dev.shunter.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No plan combines several reads of a relation whose reads can differ, or that allows only one. */
class RepeatedReadTest {
  private static final String LOOP_QUERY =
      "select * from b.large l join # x on x.id = l.parent order by l.id limit 20";
  private static final String CHUNK_QUERY =
      "select * from b.small s join # x on x.id between s.id and s.parent";

  private record SingleReadHandle() implements Table.Stored {
    @Override
    public boolean isStored() {
      return true;
    }

    @Override
    public boolean canReadAgain() {
      return false;
    }
  }

  private final PlannerFixture fixture = new PlannerFixture();

  RepeatedReadTest() {
    fixture.addTable("a", "stored", 400_000_000, 40_000_000);
    fixture.addTable("a", "computed", 400_000_000, 40_000_000, () -> false);
    fixture.addTable("a", "single", 400_000_000, 40_000_000, new SingleReadHandle());
    fixture.addTable("b", "large", 400_000_000, 40_000_000);
    fixture.addTable("b", "small", 200, 100);
  }

  /** QRY304 and QRY305. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        LOOP_QUERY,
        CHUNK_QUERY,
        "select * from # x join b.large l on l.id = x.parent order by x.id limit 20",
        "select * from b.large l join (select parent, count(*) from # group by 1) x on x.parent = l.id order by l.id limit 20",
        "select x.id, count(*) from # x join b.large l on l.parent = x.id group by 1 order by 1 limit 20",
        "select max(x.id) from # x join b.large l on l.parent = x.id",
        "with t as (table #) select * from t x join t y on y.id = x.parent where x.id = 7",
        "select * from # x join b.large y using (id) where x.parent = 5 or y.parent = 6"
      })
  void scansATableOnceIfItsBackendRequiresThat(String query) {
    assertThat(listPlans(query, "a.stored")).anyMatch(RepeatedReadTest::readsRepeatedly);
    assertThat(listPlans(query, "a.single")).noneMatch(RepeatedReadTest::readsRepeatedly);
  }

  /** QRY306. */
  @ParameterizedTest
  @ValueSource(
      strings = {"a.computed", "(select id, row_number() over (partition by id) from a.stored)"})
  void takesTheRowsOfAVolatileInputFromOneRead(String relation) {
    assertThat(listPlans(LOOP_QUERY, "a.stored")).anyMatch(RepeatedReadTest::resumesLoop);
    assertThat(listPlans(LOOP_QUERY, relation))
        .anyMatch(RepeatedReadTest::readsRepeatedly)
        .noneMatch(plan -> readsRepeatedly(plan) && resumesLoop(plan));
    assertThat(listPlans(CHUNK_QUERY, relation)).noneMatch(RepeatedReadTest::readsRepeatedly);
  }

  private List<PhysicalPlan> listPlans(String query, String relation) {
    return Stream.concat(
            Stream.of("learned", "prior", "push", "bind"),
            IntStream.rangeClosed(1, 60).mapToObj(seed -> "random:" + seed))
        .map(policy -> fixture.choosePlan(query.replace("#", relation), policy).plan())
        .toList();
  }

  /** Tests whether backend a gets two scans, or a statement that depends on a loop's iteration. */
  private static boolean readsRepeatedly(PhysicalPlan plan) {
    List<PlanNode> reads = new ArrayList<>();
    for (PlanAnnotation.Statement statement : plan.getStatements()) {
      PlanNode.Remote remote = statement.remote();
      if (remote.backend().equals("a")) {
        boolean hasInput = !remote.keySets().isEmpty() || !remote.tables().isEmpty();
        Plans.visitAll(
            remote.fragment(),
            node -> {
              if (node instanceof PlanNode.Scan
                  || (node instanceof PlanNode.Limit && plan.isInLoop(statement))) {
                reads.add(node);
              }
            });
        if (hasInput && plan.isInLoop(statement)) {
          reads.add(remote);
        }
      }
    }
    return reads.size() > 1;
  }

  private static boolean resumesLoop(PhysicalPlan plan) {
    List<PlanNode> nodes = new ArrayList<>();
    Plans.visitAll(plan.getRoot(), nodes::add);
    return nodes.stream()
        .anyMatch(node -> node instanceof PlanNode.BatchLoop loop && loop.batching().isResumable());
  }
}
