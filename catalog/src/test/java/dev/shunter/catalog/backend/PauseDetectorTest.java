package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void reportsAPauseToTheFirstCallerAndToLaterOnes() {
    var detector = new PauseDetector(0);
    assertThat(detector.findPauseEnd(SECOND_NANOS)).isZero();
    assertThat(detector.findPauseEnd(2 * SECOND_NANOS)).isZero();
    assertThat(detector.findPauseEnd(10 * SECOND_NANOS)).isEqualTo(10 * SECOND_NANOS);
    assertThat(detector.findPauseEnd(11 * SECOND_NANOS)).isEqualTo(10 * SECOND_NANOS);
  }
}
