package dev.shunter.bench.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.TableRows;
import dev.shunter.sandbox.write.Commit;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackendStatesTest {
  private static final List<Change> CHANGES =
      List.of(
          new Change.Insert(
              new TableRows(DatasetSchema.loadFreight().getTable("sales.orders"), List.of())));

  private final BackendStates states =
      new BackendStates(
          List.of(
              List.of(createCommit(10, 20), createCommit(50, 60)), List.of(createCommit(15, 30))));

  @Test
  void allowsEitherOrderOnlyForOverlappingCommits() {
    assertThat(listStates("TABLE sales.orders", 0, 100))
        .containsExactlyInAnyOrder(
            List.of(0, 0), List.of(1, 0), List.of(0, 1), List.of(1, 1), List.of(2, 1));
  }

  @Test
  void requiresAcknowledgedCommitsAndExcludesLaterOnes() {
    assertThat(listStates("TABLE sales.orders", 21, 49))
        .containsExactlyInAnyOrder(List.of(1, 0), List.of(1, 1));
    assertThat(listStates("TABLE sales.orders", 61, 62)).containsExactly(List.of(2, 1));
  }

  @Test
  void ignoresCommitsToOtherTables() {
    assertThat(listStates("TABLE sales.carriers", 0, 100)).containsExactly(List.of(0, 0));
  }

  private List<List<Integer>> listStates(String text, long startNanos, long endNanos) {
    return states.listPossibleStates(
        new QueryRecord(
            Query.createAdHoc("test", text), startNanos, startNanos, endNanos, 0, -1, null, null));
  }

  static Commit createCommit(long startNanos, long endNanos) {
    return new Commit("orders", "sales", CHANGES, startNanos, startNanos, endNanos, null);
  }
}
