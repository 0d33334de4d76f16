package dev.shunter.segments.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ResetPauseTest {
  private static final long LOAD_NANOS = Duration.ofSeconds(30).toNanos();

  private final ResetPause pause = new ResetPause();

  @Test
  void endsOnceTheMissesHaveCostTheWastedLoad() {
    pause.recordLoad(LOAD_NANOS, 0);
    pause.updateResetCount(1, 0, 0);

    pause.recordMiss(LOAD_NANOS - 1);
    assertThat(pause.isPaused(0)).isTrue();
    pause.recordMiss(1);
    assertThat(pause.isPaused(0)).isFalse();
  }

  @Test
  void lastsTenLoadsIfEachLoadIsLost() {
    for (int count = 1; count <= 12; count++) {
      pause.recordLoad(LOAD_NANOS, 0);
      pause.updateResetCount(count, 0, 0);
    }
    pause.recordMiss(1000 * LOAD_NANOS);

    assertThat(pause.isPaused(10 * LOAD_NANOS - 1)).isTrue();
    assertThat(pause.isPaused(10 * LOAD_NANOS)).isFalse();
  }

  @Test
  void doesNotFollowALoadThatHasPaid() {
    pause.recordLoad(LOAD_NANOS, 0);
    pause.updateResetCount(1, LOAD_NANOS, 0);

    assertThat(pause.isPaused(0)).isFalse();
  }
}
