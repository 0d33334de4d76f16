package dev.shunter.segments.replication;

import dev.shunter.core.connector.CopySource;
import dev.shunter.segments.table.BackendAccess;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.BarrierTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads barriers one at a time, each for all requests that waited at its start. Thread-safe. */
final class BarrierQueue {
  static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  /** Receives the events of a queue's readings, outside its monitor. Must not block. */
  interface Listener {
    void handleBarrier(Barrier barrier);

    /** The reading of {@code scopes} has run for longer than {@link BarrierTimes#getLateNanos}. */
    void handleLateReading(BarrierQueue queue, Set<CopySource.Scope> scopes);

    /** {@code scopes} is empty if the reading got no slot. Precedes its failed requests. */
    void handleFailedReading(Set<CopySource.Scope> scopes, Throwable failure);

    void handleFailedRequest(BarrierRequest request);
  }

  /** Its requests are constant once it is no longer {@link #nextReading}. */
  private static final class Reading {
    final List<BarrierRequest> requests = new ArrayList<>();
    final Set<CopySource.Scope> scopes = new LinkedHashSet<>();
    final Set<CopySource.Scope> jointScopes = new HashSet<>();
    final CompletableFuture<Barrier> result = new CompletableFuture<>();
    boolean hasSlot;
  }

  private final BackendCopies copies;
  private final BackendAccess backend;
  private final BarrierTimes times;
  private final AtomicLong lastBarrierId;
  private final long flowKey;
  private final Listener listener;
  private @Nullable Reading startedReading;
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
  boolean addRequest(BarrierRequest request) {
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
      var _ = reading.result.whenComplete((barrier, _) -> finishReading(reading, barrier));
      backend.failOnOutage(reading.result);
    }
    return true;
  }

  /** Fails all requests, and accepts no more. The running reading ends by its own deadline. */
  void abandonRequests() {
    List<Reading> readings;
    synchronized (this) {
      isAbandoned = true;
      readings = Stream.of(startedReading, nextReading).filter(Objects::nonNull).toList();
    }
    readings.forEach(reading -> reading.result.cancel(false));
  }

  private void finishReading(Reading reading, @Nullable Barrier barrier) {
    closeReading(reading);
    if (barrier == null) {
      reading.requests.forEach(listener::handleFailedRequest);
      return;
    }
    try {
      listener.handleBarrier(barrier);
    } catch (RuntimeException failure) {
      listener.handleFailedReading(reading.scopes, failure);
      reading.requests.forEach(listener::handleFailedRequest);
    }
  }

  private void runReadings() {
    while (takeNextReading() instanceof Reading reading) {
      long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
      try {
        reading.result.complete(
            backend.runBarrier(flowKey, deadlineNanos, () -> readBarrier(reading, deadlineNanos)));
      } catch (RuntimeException | Error failure) {
        closeReading(reading);
        listener.handleFailedReading(reading.hasSlot ? reading.scopes : Set.of(), failure);
        reading.result.completeExceptionally(failure);
      }
      if (hasNextReading()) {
        // Under load, barriers then take half of a connection's time instead of all.
        backend.getScheduler().pauseTask(Math.min(times.getFastestNanos(), LONGEST_PAUSE_NANOS));
      }
    }
  }

  private Barrier readBarrier(Reading reading, long deadlineNanos) {
    closeReading(reading);
    reading.hasSlot = true;
    long id = lastBarrierId.incrementAndGet();
    copies.recordBarrier();
    Future<?> lateness =
        backend
            .getScheduler()
            .scheduleAction(
                () -> listener.handleLateReading(this, reading.scopes), times.getLateNanos());
    try {
      return new Barrier(
          id,
          reading.requests,
          reading.scopes,
          reading.jointScopes,
          copies.getBarriers().readStates(reading.scopes, reading.jointScopes, deadlineNanos));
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
