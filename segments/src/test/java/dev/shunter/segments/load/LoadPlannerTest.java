package dev.shunter.segments.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.type.Type;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.MemoryFeed;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.TableCopy;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class LoadPlannerTest {
  private static final Table TABLE =
      new Table(
          "b",
          "s",
          "t",
          List.of(new TableColumn("id", Type.BIGINT, false)),
          List.of(0),
          List.of(),
          null);

  /** The table takes about 500 kB, and one range would serve all recent misses. */
  @ParameterizedTest
  @CsvSource({"100000000, true", "700000, false"})
  void prefersTheWholeTableOnlyIfItFitsEasily(long byteLimit, boolean expectsWholeTable)
      throws InterruptedException {
    LoadPlanner planner = new LoadPlanner(new FileStorage(CopyLimits.createInMemory(byteLimit)));

    assertThat(planFirstLoad(planner, byteLimit).isWholeTable()).isEqualTo(expectsWholeTable);
  }

  /** The table would take a quarter of the budget, which is still empty. */
  @ParameterizedTest
  @CsvSource({"100000, true", "100000000, false"})
  void startsWithRangesIfTheTablesOfAllPublishersDoNotFit(
      long otherByteCount, boolean expectsWholeTable) throws InterruptedException {
    LoadPlanner planner = new LoadPlanner(new FileStorage(CopyLimits.createInMemory(2_000_000)));
    planner
        .getBudget()
        .receiveClaim(
            new BudgetClaim("other", 2_000_000, 0, 0, otherByteCount, true, List.of()), 0);

    assertThat(planFirstLoad(planner, 2_000_000).isWholeTable()).isEqualTo(expectsWholeTable);
  }

  private static Region planFirstLoad(LoadPlanner planner, long byteLimit)
      throws InterruptedException {
    BackendCopies backend = new MemoryFeed().createCopies();
    backend.setByteLimit(byteLimit);
    TableCopy copy =
        TableCopy.create(TABLE, ChangeTracking.Coarse.PARTS, backend.getAccess(), null);
    List<Constraint> constraints = List.of(new Constraint(0, KeyRanges.createRange(7, 7)));
    long nanos = Duration.ofMillis(20).toNanos();
    for (int count = 0; count < 100; count++) {
      planner.recordMiss(
          backend, new Miss(copy, constraints, BitSet.valueOf(new long[] {1}), nanos, 200_000));
    }

    List<PlannedLoad> loads;
    while ((loads = planner.planLoads(planner.enforceLimits())).isEmpty()) {
      Thread.sleep(10);
    }

    assertThat(loads).hasSize(1);
    return loads.getFirst().candidates().getFirst().region();
  }
}
