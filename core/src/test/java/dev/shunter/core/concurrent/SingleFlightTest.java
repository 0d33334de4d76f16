package dev.shunter.core.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SingleFlightTest {
  private final SingleFlight<String> computations = new SingleFlight<>();
  private final AtomicReference<@Nullable String> cache = new AtomicReference<>();
  private final CompletableFuture<String> firstResult = new CompletableFuture<>();

  @BeforeEach
  void startFirstComputation() {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    var _ =
        CompletableFuture.supplyAsync(
            () ->
                computations.getOrCompute(
                    "key",
                    cache::get,
                    () -> {
                      start.complete(true);
                      cache.set(firstResult.join());
                      return firstResult.join();
                    }),
            Thread::startVirtualThread);
    start.join();
  }

  @Test
  void sharesARunningComputation() {
    assertThat(getValueWhile(() -> firstResult.complete("first"))).isEqualTo("first");
  }

  @Test
  void computesAgainIfTheRunningComputationFails() {
    assertThat(getValueWhile(() -> firstResult.cancel(false))).isEqualTo("second");
  }

  @Test
  void endsTheWaitOfACancelledStatement() {
    assertThatThrownBy(
            () ->
                getValueWhile(
                    () -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
  }

  /** Requests the key, and runs {@code limitCheck} once that request waits. */
  private String getValueWhile(Runnable limitCheck) {
    WorkMeter meter =
        new WorkMeter() {
          @Override
          public void checkLimits() {
            limitCheck.run();
          }
        };
    return meter.runAsCurrent(() -> computations.getOrCompute("key", cache::get, () -> "second"));
  }
}
