package dev.shunter.connector.lake.snapshot;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.connector.SharingPacer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists objects for concurrent queries with one request in flight per key. A query only shares a
 * listing that starts after its own call, so it never sees an outdated list.
 */
public final class SharedListings {
  private static final int MAXIMUM_OBJECT_COUNT = 500_000;
  private static final int PAGE_OBJECT_COUNT = 1000;
  private static final int MAXIMUM_PACER_COUNT = 4096;

  /** A listing that has not started, so that further queries can join it. */
  private static final class Request {
    final CompletableFuture<Listing> result = new CompletableFuture<>();
    int queryCount;
  }

  private final ObjectStore store;
  private final long originNanos = System.nanoTime();

  /** The keys that have a running listing loop. */
  private final Set<ListingKey> runningKeys = new HashSet<>();

  private final Map<ListingKey, Request> unstartedListings = new HashMap<>();
  private final Cache<ListingKey, SharingPacer> pacers =
      Caffeine.newBuilder().maximumSize(MAXIMUM_PACER_COUNT).executor(Runnable::run).build();
  private final Cache<ListingKey, Listing> previousListings =
      Caffeine.newBuilder()
          .maximumWeight(MAXIMUM_OBJECT_COUNT)
          .weigher(
              (ListingKey _, Listing listing) ->
                  Math.min(listing.objects().getObjects().size() + 1, MAXIMUM_OBJECT_COUNT / 4))
          .executor(Runnable::run)
          .build();

  public SharedListings(ObjectStore store) {
    this.store = store;
  }

  synchronized CompletableFuture<Listing> requestListing(ListingKey key) {
    if (runningKeys.add(key)) {
      Thread.startVirtualThread(() -> runListings(key));
    }
    Request request = unstartedListings.computeIfAbsent(key, _ -> new Request());
    request.queryCount++;
    return request.result;
  }

  /**
   * Tests whether other queries are about to list {@code key} anyway, in a single request. Under
   * load, that is expected after each listing that several of them shared.
   */
  synchronized boolean isListedSoon(ListingKey key) {
    boolean isExpected =
        unstartedListings.containsKey(key)
            || (pacers.getIfPresent(key) instanceof SharingPacer pacer
                && pacer.wasShared()
                && pacer.getGatherNanos(System.nanoTime()) > 0);
    return isExpected
        && findPreviousObjects(key) instanceof ListedObjects previous
        && previous.getObjects().size() <= PAGE_OBJECT_COUNT;
  }

  /** Tests whether the next listing of {@code key} can confirm the previous one. */
  boolean hasRecentListing(ListingKey key) {
    return previousListings.getIfPresent(key) instanceof Listing previous
        && previous.canBeConfirmedAt(System.nanoTime() - originNanos);
  }

  @Nullable ListedObjects findPreviousObjects(ListingKey key) {
    return previousListings.getIfPresent(key) instanceof Listing previous
        ? previous.objects()
        : null;
  }

  private void runListings(ListingKey key) {
    SharingPacer pacer = pacers.get(key, _ -> new SharingPacer());
    do {
      pacer.waitForTurn();
      Request request = takeRequest(key);
      try {
        long startNanos = System.nanoTime();
        Listing listing = listObjects(key);
        pacer.recordStatement(System.nanoTime() - startNanos, 0, request.queryCount);
        previousListings.put(key, listing);
        request.result.complete(listing);
      } catch (RuntimeException | Error e) {
        request.result.completeExceptionally(e);
      }
    } while (!stopIfIdle(key));
  }

  private Listing listObjects(ListingKey key) {
    long startNanos = System.nanoTime() - originNanos;
    List<StoredObject> objects = key.listObjects(store);
    long endNanos = System.nanoTime() - originNanos;
    Listing previous = previousListings.getIfPresent(key);
    return previous == null
        ? Listing.createFirst(objects, startNanos, endNanos)
        : previous.createNext(objects, startNanos, endNanos, store.hasDirectoryVersions());
  }

  private synchronized Request takeRequest(ListingKey key) {
    return requireNonNull(unstartedListings.remove(key));
  }

  private synchronized boolean stopIfIdle(ListingKey key) {
    return !unstartedListings.containsKey(key) && runningKeys.remove(key);
  }
}
