package dev.shunter.server.query.race;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionMonitorTest {
  private final CongestionMonitor monitor = new CongestionMonitor();

  private void completeQueries(int latePerTen) {
    for (int index = 0; index < 200; index++) {
      monitor.addCompletion(index % 10 < latePerTen ? 900_000_000 : 1_000_000, 1e6, 0);
    }
  }

  @Test
  void someSlowPlansAreNoCongestion() {
    completeQueries(4);
    assertThat(monitor.isCongested(0)).isFalse();
  }

  @Test
  void congestionEndsWithTheLatenessOrBecomesNormal() {
    completeQueries(9);
    assertThat(monitor.isCongested(0)).isTrue();
    assertThat(monitor.isCongested(CongestionMonitor.LONGEST_CONGESTION.toNanos())).isFalse();
    completeQueries(1);
    assertThat(monitor.isCongested(0)).isFalse();
  }
}
