package dev.shunter.server.backend;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.ExposedName;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;

/**
 * Asks one backend whether it has relations. Searches run one at a time, and all queued requests
 * share the next one. After a search has exceeded the timeout, requests fail at once until a search
 * ends in time or the queue is empty. Thread-safe.
 */
final class RelationSearch {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final String backendName;
  private final UnaryOperator<Set<ExposedName>> search;
  private final Set<ExposedName> queuedNames = new HashSet<>();
  private CompletableFuture<Set<ExposedName>> nextResult = new CompletableFuture<>();
  private boolean isRunning;
  private long deadlineNanos;

  /**
   * @param search returns the existing ones among the given names
   */
  RelationSearch(String backendName, UnaryOperator<Set<ExposedName>> search) {
    this.backendName = backendName;
    this.search = search;
  }

  /**
   * Returns whether a search that starts after this call finds {@code name}. Fails with HV00N if
   * that search fails, or exceeds the timeout.
   */
  synchronized CompletableFuture<Boolean> requestSearch(ExposedName name) {
    queuedNames.add(name);
    long nowNanos = System.nanoTime();
    if (!isRunning) {
      isRunning = true;
      deadlineNanos = nowNanos + TIMEOUT_NANOS;
      startSearch();
    }
    return nextResult
        .thenApply(found -> found.contains(name))
        .orTimeout(deadlineNanos - nowNanos, TimeUnit.NANOSECONDS)
        .exceptionally(
            failure -> {
              throw createRefusal(
                  backendName,
                  name,
                  failure instanceof TimeoutException
                      ? "no response within 3 s"
                      : ManagedBackend.describeFailure(
                          Objects.requireNonNullElse(failure.getCause(), failure)));
            });
  }

  static BackendUnavailableException createRefusal(
      String backendName, ExposedName name, String reason) {
    var refusal = new BackendUnavailableException(backendName, reason, null);
    refusal.withHint(
        "The search path needs it to tell whether the schema %s has a relation \"%s\". Qualify the name with its schema."
            .formatted(name.schema(), name.name()));
    return refusal;
  }

  private void startSearch() {
    Thread.startVirtualThread(this::runSearch);
  }

  private void runSearch() {
    Set<ExposedName> names;
    CompletableFuture<Set<ExposedName>> result;
    synchronized (this) {
      names = Set.copyOf(queuedNames);
      queuedNames.clear();
      result = nextResult;
      nextResult = new CompletableFuture<>();
    }
    long startNanos = System.nanoTime();
    result.completeAsync(() -> search.apply(names), Runnable::run);
    long endNanos = System.nanoTime();
    synchronized (this) {
      if (endNanos - startNanos < TIMEOUT_NANOS) {
        deadlineNanos = endNanos + TIMEOUT_NANOS;
      }
      isRunning = !queuedNames.isEmpty();
      if (isRunning) {
        startSearch();
      }
    }
  }
}
