package dev.shunter.core.connector;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts the requests whose connection the network has dropped without a reset. A slow request is
 * silent too, but the server lists it as running. At one look-up a response may be in transit, so
 * an abort takes two, without a byte in between. Thread-safe.
 *
 * @param <R> a request, or the connection that waits for it
 */
public final class DropMonitor<R> {
  /** The silence before the first look-up, and the time between two look-ups of one request. */
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(DropMonitor.class);
  private static final long INTERVAL_NANOS = INTERVAL.toNanos();
  private static final long BACKOFF_LIFETIME_NANOS = Duration.ofMinutes(30).toNanos();

  /** On a slow link, the server waits one more interval for each such part of a request. */
  private static final int REQUEST_BYTES_PER_INTERVAL = 64 << 10;

  /** The requests of one connector, and how its engine lists them. */
  public interface Requests<R> {
    Collection<R> listRequests();

    /** Returns for how long {@code request} has waited for the next byte, or 0 if it does not. */
    long getSilentNanos(R request);

    default long getByteCount(R request) {
      return 0;
    }

    /**
     * Returns a value that a repetition of {@code request} shares, or null. A request also seems
     * dropped on a slow link or behind a load balancer. So that it ends at last, each abort doubles
     * the silence that later requests with an equal key may have.
     */
    default @Nullable Object findBackoffKey(R request) {
      return null;
    }

    /**
     * Asks the server, within seconds, whether it runs each of {@code requests}. The result omits
     * those about which it proves nothing. An exception proves nothing about any.
     */
    Map<R, Boolean> lookUpRequests(List<R> requests);

    /** Makes the caller of {@code request} fail or repeat it. */
    void abortRequest(R request);
  }

  private record Lookup(boolean isRunning, long endNanos) {}

  private record Backoff(long intervalCount, long startNanos) {}

  private final String backend;
  private final Requests<R> requests;
  private final LongSupplier clock;
  private final Lock inspectionLock = new ReentrantLock();
  private final Map<R, Lookup> lastLookups = new HashMap<>();
  private final Map<Object, Backoff> backoffsByKey = new HashMap<>();

  public DropMonitor(String backend, Requests<R> requests) {
    this(backend, requests, System::nanoTime);
  }

  DropMonitor(String backend, Requests<R> requests, LongSupplier clock) {
    this.backend = backend;
    this.requests = requests;
    this.clock = clock;
  }

  /** As {@link #inspectRequests}, without blocking. */
  public void startInspection() {
    Thread.startVirtualThread(this::inspectRequests);
  }

  /** Looks up the silent requests, unless another thread does. Follows each passed health check. */
  public void inspectRequests() {
    if (!inspectionLock.tryLock()) {
      return;
    }
    try {
      List<R> dueRequests = selectDueRequests();
      if (!dueRequests.isEmpty()) {
        requests.lookUpRequests(dueRequests).forEach(this::recordLookup);
      }
    } catch (RuntimeException exception) {
      LOGGER.debug("Could not look up the silent requests of backend {}", backend, exception);
    } finally {
      inspectionLock.unlock();
    }
  }

  private List<R> selectDueRequests() {
    long nowNanos = clock.getAsLong();
    backoffsByKey.values().removeIf(each -> nowNanos - each.startNanos > BACKOFF_LIFETIME_NANOS);
    List<R> silentRequests = requests.listRequests().stream().filter(this::isSilent).toList();
    lastLookups.keySet().retainAll(Set.copyOf(silentRequests));
    return silentRequests.stream()
        .filter(
            request ->
                !(lastLookups.get(request) instanceof Lookup last)
                    || nowNanos - last.endNanos >= INTERVAL_NANOS)
        .toList();
  }

  private boolean isSilent(R request) {
    long silentNanos = requests.getSilentNanos(request);
    return silentNanos > INTERVAL_NANOS
        && silentNanos / INTERVAL_NANOS
            >= getIntervalCount(requests.findBackoffKey(request))
                + requests.getByteCount(request) / REQUEST_BYTES_PER_INTERVAL;
  }

  private long getIntervalCount(@Nullable Object backoffKey) {
    return backoffsByKey.get(backoffKey) instanceof Backoff backoff ? backoff.intervalCount : 1;
  }

  private void recordLookup(R request, boolean isRunning) {
    long nowNanos = clock.getAsLong();
    Lookup previous = lastLookups.put(request, new Lookup(isRunning, nowNanos));
    if (isRunning
        || previous == null
        || previous.isRunning
        || requests.getSilentNanos(request) <= nowNanos - previous.endNanos) {
      return;
    }
    // The requests that one outage has dropped double their common backoff once.
    if (requests.findBackoffKey(request) instanceof Object key
        && !(backoffsByKey.get(key) instanceof Backoff backoff
            && nowNanos - backoff.startNanos < requests.getSilentNanos(request))) {
      backoffsByKey.put(key, new Backoff(2 * getIntervalCount(key), nowNanos));
    }
    LOGGER.warn("Backend {}: a response is lost, so its request runs again", backend);
    requests.abortRequest(request);
  }
}
