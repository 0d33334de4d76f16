package dev.shunter.core.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SharedCheckTest {
  private final SharedCheck sharedCheck = new SharedCheck();
  private final AtomicInteger runCount = new AtomicInteger();

  /** HIST1, HIST6. */
  @Test
  void anUnreachableBackendFailsAllWaitersWithoutFurtherChecks() {
    SqlException error = new BackendUnavailableException("events", "timeout", null);

    assertThat(failCheckWithWaiters(error)).containsOnly(error.getMessage());
    assertThat(runCount).hasValue(0);

    runCheck(() -> {}, runCount::incrementAndGet);
    assertThat(runCount).hasValue(1);
  }

  @Test
  void theCancellationOfOneSessionFailsNoWaiter() {
    assertThat(failCheckWithWaiters(new SqlException(SqlState.QUERY_CANCELED, "canceled")))
        .containsOnly("success");
    assertThat(runCount).hasValue(1);
  }

  /** Returns the outcome of each of 8 sessions that wait while a check throws {@code error}. */
  private List<String> failCheckWithWaiters(SqlException error) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ =
        startCheck(
            () -> {},
            () -> {
              start.complete(true);
              end.join();
              throw error;
            });
    start.join();
    List<CompletableFuture<String>> outcomes = Stream.generate(this::startWaiter).limit(8).toList();
    end.complete(true);
    return outcomes.stream().map(CompletableFuture::join).toList();
  }

  /** Returns after the second poll for cancellation, which only a waiting session makes. */
  private CompletableFuture<String> startWaiter() {
    AtomicInteger pollCount = new AtomicInteger();
    CompletableFuture<Boolean> secondPoll = new CompletableFuture<>();
    CompletableFuture<String> outcome =
        startCheck(
            () -> {
              if (pollCount.incrementAndGet() == 2) {
                secondPoll.complete(true);
              }
            },
            runCount::incrementAndGet);
    secondPoll.join();
    return outcome;
  }

  private CompletableFuture<String> startCheck(Runnable cancellationCheck, Runnable check) {
    return CompletableFuture.supplyAsync(
        () -> runCheck(cancellationCheck, check), Thread::startVirtualThread);
  }

  private String runCheck(Runnable cancellationCheck, Runnable check) {
    try {
      sharedCheck.runUnlessCovered(
          new SharedCheck.Reading(null, System.nanoTime()), cancellationCheck, check);
      return "success";
    } catch (SqlException exception) {
      return String.valueOf(exception.getMessage());
    }
  }
}
