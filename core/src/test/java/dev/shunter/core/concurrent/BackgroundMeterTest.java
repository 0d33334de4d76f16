package dev.shunter.core.concurrent;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** STR10: shared statements and loads of copies have one memory limit. */
final class BackgroundMeterTest {
  /** Over half of the limit. */
  private static final long BYTE_COUNT = Runtime.getRuntime().maxMemory() / 24;

  @Test
  void sharesOneLimitAndReleasesIt() {
    Runnable largeRead = () -> WorkMeter.requireTemporaryBytes(BYTE_COUNT);
    BackgroundMeter.runTask(
        () -> {
          largeRead.run();
          assertThatThrownBy(() -> BackgroundMeter.runTask(largeRead))
              .hasMessageContaining("background work needs");
        });
    BackgroundMeter.runTask(largeRead);
  }
}
