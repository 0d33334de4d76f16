package dev.shunter.server.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.planner.search.BackendOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OperatorBreakerTest {
  private static final long MILLISECOND = 1_000_000;

  private final OperatorBreaker breaker =
      new OperatorBreaker(new BackendOperator("routes", BackendOperator.Kind.JOIN));

  private void recordStalls(int count) {
    for (int index = 0; index < count; index++) {
      breaker.recordStall(MILLISECOND, 0);
    }
  }

  @Test
  void opensOnlyAfterStallsWithoutACompletionBetween() {
    recordStalls(OperatorBreaker.OPENING_STALL_COUNT - 1);
    breaker.recordCompletion(0, 2 * MILLISECOND);
    recordStalls(OperatorBreaker.OPENING_STALL_COUNT - 1);
    assertThat(breaker.isOpen(0)).isFalse();
    recordStalls(1);
    assertThat(breaker.isOpen(0)).isTrue();
  }

  @Test
  void closesAfterAFastCompletionWithRowsOrWithoutFurtherStalls() {
    recordStalls(OperatorBreaker.OPENING_STALL_COUNT);
    assertThat(breaker.isOpen(OperatorBreaker.EXPIRY_NANOS)).isFalse();
    breaker.recordCompletion(0, 1);
    breaker.recordCompletion(1, 2 * MILLISECOND);
    assertThat(breaker.isOpen(0)).isTrue();
    breaker.recordCompletion(1, 1);
    assertThat(breaker.isOpen(0)).isFalse();
  }

  @Test
  void probesSlowToOneASecond() {
    recordStalls(OperatorBreaker.OPENING_STALL_COUNT);
    long[] probeMillis =
        LongStream.range(0, 10_000)
            .filter(millis -> breaker.tryAcquireProbe(millis * MILLISECOND))
            .toArray();
    assertThat(probeMillis[0]).isEqualTo(20);
    assertThat(probeMillis[probeMillis.length - 1] - probeMillis[probeMillis.length - 2])
        .isEqualTo(1000);
  }
}
