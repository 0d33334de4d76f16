package dev.shunter.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private static final Duration STEP = Duration.ofSeconds(8);
  private static final Duration CONFIRMATION = Duration.ofSeconds(60);

  @Test
  void reportsOnlyARateThatHeldForTheConfirmationDuration() {
    assertThat(findHighestRate(3000, 3000, 1200)).isBetween(3000 / 1.08, 3000.0);
    assertThat(findHighestRate(3000, 2500, 1200)).isBetween(2100.0, 2500.0);
    assertThat(findHighestRate(3000, 1200, 1200)).isEqualTo(1200);
    assertThat(findHighestRate(400, 400, 0)).isBetween(400 / 1.08, 400.0);
    assertThat(findHighestRate(400, 0, 0)).isZero();
  }

  private static double findHighestRate(double shortLimit, double longLimit, double confirmedRate) {
    return RateSearch.findHighestRate(
        (rate, duration) -> rate <= (duration.equals(STEP) ? shortLimit : longLimit),
        1200,
        confirmedRate,
        STEP,
        CONFIRMATION);
  }
}
