package dev.shunter.segments.replication;

import dev.shunter.core.connector.BarrierRequest;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.table.BackendAccess;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.BarrierTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads barriers one at a time, each for all requests that waited at its start. The next does not
 * wait while one only proves an instant for its joint scopes. Thread-safe.
 */
final class BarrierQueue {
  static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** From one start to the next, while requests never cease. */
  private static final long SHORTEST_PERIOD_NANOS = Duration.ofMillis(5).toNanos();

  /** Receives the events of a queue's readings, outside its monitor. Must not block. */
  interface Listener {
    void handleBarrier(Barrier barrier);

    /** The reading of {@code scopes} has run for longer than {@link BarrierTimes#getLateNanos}. */
    void handleLateReading(BarrierQueue queue, Set<CopySource.Scope> scopes);

    /** {@code scopes} is empty if the reading got no slot. Precedes its failed requests. */
    void handleFailedReading(Set<CopySource.Scope> scopes, Throwable failure);

    void handleFailedRequest(ScopeRequest request);
  }

  /** Its scopes are constant once it is no longer {@link #nextReading}. */
  private static final class Reading {
    /** Those without an answer. Guarded by the queue. */
    final List<ScopeRequest> requests = new ArrayList<>();

    final Set<CopySource.Scope> scopes = new LinkedHashSet<>();
    final Set<CopySource.Scope> jointScopes = new HashSet<>();
    final CompletableFuture<Map<CopySource.Scope, TableState>> result = new CompletableFuture<>();

    /** 0 until the reading has a slot. */
    volatile long startOrder;

    volatile long periodEndNanos;
  }

  private final BackendCopies copies;
  private final BackendAccess backend;
  private final BarrierTimes times;
  private final AtomicLong lastBarrierId;
  private final long flowKey;
  private final Listener listener;
  private @Nullable Reading startedReading;

  /** It has the state of each scope, and another task runs the readings after it. */
  private @Nullable Reading provingReading;

  private @Nullable Reading nextReading;
  private boolean isRunning;
  private boolean isAbandoned;

  BarrierQueue(BackendCopies copies, AtomicLong lastBarrierId, long flowKey, Listener listener) {
    this.copies = copies;
    this.lastBarrierId = lastBarrierId;
    this.flowKey = flowKey;
    this.listener = listener;
    backend = copies.getAccess();
    times = copies.getBarriers().getTimes();
  }

  /** Returns false if the queue has been abandoned. */
  boolean addRequest(ScopeRequest request) {
    Reading reading;
    boolean isNew;
    boolean needsTask;
    synchronized (this) {
      if (isAbandoned) {
        return false;
      }
      isNew = nextReading == null;
      reading = nextReading == null ? new Reading() : nextReading;
      nextReading = reading;
      reading.requests.add(request);
      reading.scopes.addAll(request.scopes());
      if (request.scopes().size() > 1) {
        reading.jointScopes.addAll(request.scopes());
      }
      needsTask = !isRunning;
      isRunning = true;
    }
    if (needsTask) {
      backend.getScheduler().startTask(this::runReadings);
    }
    if (isNew) {
      var _ = reading.result.whenComplete((states, _) -> finishReading(reading, states));
      backend.failOnOutage(reading.result);
    }
    return true;
  }

  /** Fails all requests, and accepts no more. The running reading ends by its own deadline. */
  void abandonRequests() {
    List<Reading> readings;
    synchronized (this) {
      isAbandoned = true;
      readings =
          Stream.of(provingReading, startedReading, nextReading).filter(Objects::nonNull).toList();
    }
    readings.forEach(reading -> reading.result.cancel(false));
  }

  private void finishReading(Reading reading, @Nullable Map<CopySource.Scope, TableState> states) {
    closeReading(reading);
    List<ScopeRequest> requests = takeRequests(reading, _ -> true);
    if (states == null) {
      requests.forEach(listener::handleFailedRequest);
    } else {
      answerRequests(reading, requests, reading.jointScopes, states);
    }
  }

  private void answerEarly(Reading reading, Map<CopySource.Scope, TableState> states) {
    answerRequests(
        reading,
        takeRequests(
            reading,
            request ->
                request.scopes().size() == 1 && states.keySet().containsAll(request.scopes())),
        Set.of(),
        states);
    if (!reading.jointScopes.isEmpty()
        && states.keySet().containsAll(reading.scopes)
        && tryStartProof(reading)) {
      backend
          .getScheduler()
          .startTask(
              () -> {
                waitForPeriodEnd(reading);
                runReadings();
              });
    }
  }

  private synchronized boolean tryStartProof(Reading reading) {
    if (provingReading != null || reading.result.isDone()) {
      return false;
    }
    provingReading = reading;
    return true;
  }

  /** Returns false unless {@code reading}, which has ended, was the {@link #provingReading}. */
  private synchronized boolean tryEndProof(Reading reading) {
    if (!reading.equals(provingReading)) {
      return false;
    }
    provingReading = null;
    return true;
  }

  private void answerRequests(
      Reading reading,
      List<ScopeRequest> requests,
      Set<CopySource.Scope> jointScopes,
      Map<CopySource.Scope, TableState> states) {
    if (requests.isEmpty()) {
      return;
    }
    try {
      listener.handleBarrier(
          new Barrier(
              lastBarrierId.incrementAndGet(), reading.startOrder, requests, jointScopes, states));
    } catch (RuntimeException failure) {
      listener.handleFailedReading(reading.scopes, failure);
      requests.forEach(listener::handleFailedRequest);
    }
  }

  private synchronized List<ScopeRequest> takeRequests(
      Reading reading, Predicate<ScopeRequest> filter) {
    List<ScopeRequest> taken = reading.requests.stream().filter(filter).toList();
    reading.requests.removeIf(filter);
    return taken;
  }

  private void runReadings() {
    while (takeNextReading() instanceof Reading reading) {
      reading.periodEndNanos = backend.getScheduler().getNanos() + SHORTEST_PERIOD_NANOS;
      long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
      try {
        reading.result.complete(
            backend.runWideBarrier(
                flowKey, deadlineNanos, spares -> readBarrier(reading, spares, deadlineNanos)));
      } catch (RuntimeException | Error failure) {
        closeReading(reading);
        listener.handleFailedReading(reading.startOrder > 0 ? reading.scopes : Set.of(), failure);
        reading.result.completeExceptionally(failure);
      }
      if (tryEndProof(reading)) {
        return;
      }
      waitForPeriodEnd(reading);
    }
  }

  private void waitForPeriodEnd(Reading reading) {
    long pauseNanos = reading.periodEndNanos - backend.getScheduler().getNanos();
    if (pauseNanos > 0 && hasNextReading()) {
      backend.getScheduler().pauseTask(pauseNanos);
    }
  }

  private Map<CopySource.Scope, TableState> readBarrier(
      Reading reading, SpareConnections spares, long deadlineNanos) {
    closeReading(reading);
    reading.startOrder = lastBarrierId.incrementAndGet();
    copies.recordBarrier();
    Future<?> lateness =
        backend
            .getScheduler()
            .scheduleAction(
                () -> listener.handleLateReading(this, reading.scopes), times.getLateNanos());
    try {
      return copies
          .getBarriers()
          .readStates(
              new BarrierRequest(
                  reading.scopes,
                  reading.jointScopes,
                  deadlineNanos,
                  spares,
                  states -> answerEarly(reading, states)));
    } finally {
      lateness.cancel(false);
    }
  }

  private synchronized @Nullable Reading takeNextReading() {
    isRunning = nextReading != null;
    startedReading = nextReading;
    return nextReading;
  }

  private synchronized boolean hasNextReading() {
    return nextReading != null;
  }

  private synchronized void closeReading(Reading reading) {
    if (reading.equals(nextReading)) {
      nextReading = null;
    }
  }
}
