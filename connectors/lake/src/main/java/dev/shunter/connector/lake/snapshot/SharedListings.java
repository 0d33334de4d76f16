package dev.shunter.connector.lake.snapshot;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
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

  private final ObjectStore store;
  private final long originNanos = System.nanoTime();

  /** The keys that have a running listing loop. */
  private final Set<ListingKey> runningKeys = new HashSet<>();

  private final Map<ListingKey, CompletableFuture<Listing>> unstartedListings = new HashMap<>();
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
    return unstartedListings.computeIfAbsent(key, _ -> new CompletableFuture<>());
  }

  /** Tests whether a request for {@code key} would join another query's, and so cost nothing. */
  synchronized boolean isRequested(ListingKey key) {
    return unstartedListings.containsKey(key);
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
    for (var request = takeRequest(key); request != null; request = takeRequest(key)) {
      try {
        Listing listing = listObjects(key);
        previousListings.put(key, listing);
        request.complete(listing);
      } catch (RuntimeException | Error e) {
        request.completeExceptionally(e);
      }
    }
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

  private synchronized @Nullable CompletableFuture<Listing> takeRequest(ListingKey key) {
    CompletableFuture<Listing> request = unstartedListings.remove(key);
    if (request == null) {
      runningKeys.remove(key);
    }
    return request;
  }
}
