package dev.shunter.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionOrderTest {
  private static QueryRecord createRecord(long startNanos, long endNanos, long version) {
    return new QueryRecord(
        Query.createAdHoc("test", "SELECT 1"),
        startNanos,
        startNanos,
        endNanos,
        0,
        version,
        new Answer(List.of(), List.of()),
        null);
  }

  @Test
  void allowsAnyOrderAmongOverlappingQueries() {
    assertThat(
            VersionOrder.countRegressions(List.of(createRecord(0, 10, 5), createRecord(9, 20, 4))))
        .isZero();
  }

  @Test
  void countsALowerVersionAfterAReturnedOne() {
    List<QueryRecord> records =
        List.of(createRecord(11, 20, 4), createRecord(0, 10, 5), createRecord(21, 30, 5));
    assertThat(VersionOrder.countRegressions(records)).isEqualTo(1);
  }
}
