package dev.shunter.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.number.NonFiniteNumerics;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ValueHasherTest {
  /** QRY19. A conversion to decimal text took several milliseconds for each value. */
  @Test
  void hashesNonFiniteNumericsQuickly() {
    ValueHasher hasher = new ValueHasher(new byte[16]);
    List<BigDecimal> values =
        List.of(
            NonFiniteNumerics.NAN, NonFiniteNumerics.INFINITY, NonFiniteNumerics.NEGATIVE_INFINITY);
    Set<Long> hashes = new HashSet<>();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < 500; index++) {
      // A new instance has no cached text.
      values.forEach(value -> hashes.add(hasher.hashValue(new BigDecimal(value.unscaledValue()))));
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    assertThat(hashes).hasSize(values.size());
    assertThat(Duration.ofNanos(cpuNanos)).isLessThan(Duration.ofSeconds(2));
  }
}
