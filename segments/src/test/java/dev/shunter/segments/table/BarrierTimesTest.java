package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource.Scope;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A late shared barrier is repeated for each set of tables. All durations are simulated. */
final class BarrierTimesTest {
  private static final long UNLOADED_NANOS = Duration.ofMillis(2).toNanos();
  private static final long LOADED_NANOS = Duration.ofMillis(100).toNanos();

  private final BarrierTimes times = new BarrierTimes(() -> 0);
  private final List<Scope> scopes =
      Stream.of("a", "b", "c", "d")
          .map(
              name ->
                  new Table(
                      "b", "s", name, RepeatedRunTest.TABLE.columns(), List.of(), List.of(), null))
          .map(table -> new Scope(table, null))
          .toList();

  /** COPY301. */
  @Test
  void oneSlowTableDoesNotRaiseTheLimitOfABarrier() {
    recordRounds(scopes, UNLOADED_NANOS, 1);
    recordRounds(scopes.subList(0, 1), LOADED_NANOS, 1000);
    assertThat(times.getLateNanos()).isLessThan(LOADED_NANOS);
  }

  /** COPY660: no table is locked, so the repeats only add statements to a busy backend. */
  @Test
  void barrierIsNotRepeatedOnceAllTablesHaveProvedEquallySlow() {
    recordRounds(scopes, UNLOADED_NANOS, 1);
    recordRounds(scopes, LOADED_NANOS, 20);
    assertThat(times.getLateNanos())
        .as("the duration at which a barrier is repeated")
        .isGreaterThan(LOADED_NANOS);
  }

  private void recordRounds(List<Scope> readScopes, long nanos, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      readScopes.forEach(scope -> times.recordReading(Set.of(scope), nanos));
    }
  }
}
