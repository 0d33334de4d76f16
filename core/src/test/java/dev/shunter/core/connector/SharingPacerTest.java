package dev.shunter.core.connector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SharingPacerTest {
  private final SharingPacer pacer = new SharingPacer();
  private long nowNanos;

  @Test
  void delaysOnlySharedRoundsThatLoadHasSlowed() {
    assertThat(runRound(10, 8)).isZero();
    assertThat(runRound(10, 8)).isZero();
    assertThat(runRound(20, 8)).as("after one slow round").isZero();
    assertThat(runRound(20, 8)).isBetween(25L, 30L);
    assertThat(pacer.getDelayNanos(nowNanos + 30_000_000)).as("after an idle time").isZero();
    assertThat(runRound(20, 1)).isZero();
  }

  @Test
  void boundsTheDelay() {
    runRound(1, 1);
    runRound(5000, 1000);
    assertThat(runRound(5000, 1000)).isEqualTo(50);
  }

  /** Returns the delay of the next round, in milliseconds. */
  private long runRound(long millis, int requestCount) {
    long startNanos = nowNanos;
    nowNanos += millis * 1_000_000;
    pacer.recordRound(startNanos, nowNanos, requestCount);
    return pacer.getDelayNanos(nowNanos) / 1_000_000;
  }
}
