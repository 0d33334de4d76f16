package dev.shunter.core.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class PeriodicTaskTest {
  @Test
  void continuesAfterAnError() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(2);
    try (PeriodicTask task = new PeriodicTask("test")) {
      task.start(
          Duration.ofMillis(50),
          () -> {
            runs.countDown();
            throw new StackOverflowError();
          });
      assertThat(runs.await(20, TimeUnit.SECONDS)).isTrue();
    }
  }
}
