package dev.shunter.executor.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementTimesTest {
  private static final long MILLISECOND = 1_000_000;

  private final StatementTimes times = new StatementTimes();
  private final long startNanos = System.nanoTime();

  @Test
  void suspendsMergingOnlyIfNoMergedStatementBeatsItsParts() {
    recordStatements(20, 1, 1);
    recordStatements(15, 10, 4);
    recordStatements(1, 3, 4);
    assertThat(times.isMergingAllowed(startNanos)).isTrue();
    recordStatements(16, 10, 4);
    assertThat(times.isMergingAllowed(startNanos)).isFalse();
  }

  @Test
  void suspendsMergingAfterOneVerySlowStatement() {
    recordStatements(20, 1, 1);
    recordStatements(1, 5000, 4);
    assertThat(times.isMergingAllowed(startNanos)).isFalse();
  }

  private void recordStatements(int count, long millis, int lookupCount) {
    for (int index = 0; index < count; index++) {
      times.recordStatement(millis * MILLISECOND, lookupCount);
    }
  }
}
