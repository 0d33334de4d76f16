package dev.shunter.pgcatalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.engine.report.QueryRecord;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The runs that a user who is no administrator sees in the query views. */
class QueryRowsTest {
  /** USER131, OPS761. */
  @ParameterizedTest
  @CsvSource({
    "false, true, , true",
    "false, true, 22012, true",
    "false, false, , true",
    "false, false, 22012, false",
    "true, true, , false",
    "true, true, 57014, false",
    "true, false, , false"
  })
  void hidesExperimentsAndTheFailedRunsOfAHiddenPlan(
      boolean isExperiment, boolean isPlanVisible, @Nullable String errorCode, boolean expected) {
    QueryRecord query =
        new QueryRecord(
            1,
            Instant.EPOCH,
            "ana",
            "TABLE t",
            null,
            "",
            "",
            "",
            "",
            "",
            "",
            1,
            isExperiment,
            0,
            0,
            0,
            0,
            0,
            null,
            10,
            1,
            10,
            0,
            errorCode,
            "planner1",
            null,
            0,
            0,
            0,
            null,
            isPlanVisible,
            null);

    assertThat(QueryRows.isVisibleToItsUser(query)).isEqualTo(expected);
  }
}
