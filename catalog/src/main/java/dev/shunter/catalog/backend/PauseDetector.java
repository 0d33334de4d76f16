package dev.shunter.catalog.backend;

import java.time.Duration;

/** Detects pauses of this process from gaps between calls that come several times a second. */
final class PauseDetector {
  private static final Duration PAUSE_THRESHOLD = Duration.ofSeconds(1);

  private long lastCallNanos;
  private long pauseEndNanos;

  PauseDetector(long nowNanos) {
    lastCallNanos = nowNanos;
    pauseEndNanos = nowNanos;
  }

  /** Returns when the latest pause ended; without one, when this detector was created. */
  synchronized long findPauseEnd(long nowNanos) {
    if (nowNanos - lastCallNanos > PAUSE_THRESHOLD.toNanos()) {
      pauseEndNanos = nowNanos;
    }
    lastCallNanos = nowNanos;
    return pauseEndNanos;
  }
}
