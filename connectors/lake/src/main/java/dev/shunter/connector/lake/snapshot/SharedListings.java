package dev.shunter.connector.lake.snapshot;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.concurrent.UpkeepThreads;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Lists objects for concurrent queries with one request in flight per key. A query only shares a
 * listing that starts after the query did, so it never sees an outdated list.
 */
public final class SharedListings {
  private static final int MAXIMUM_OBJECT_COUNT = 500_000;

  private record RunningListing(long startNanos, CompletableFuture<Listing> result) {}

  private final ObjectStore store;
  private final long originNanos = System.nanoTime();

  /** The keys that have a thread. */
  private final Set<ListingKey> runningKeys = new HashSet<>();

  /** The keys whose next listing a barrier awaits. */
  private final Set<ListingKey> upkeepKeys = new HashSet<>();

  private final Map<ListingKey, CompletableFuture<Listing>> unstartedListings = new HashMap<>();
  private final Map<ListingKey, RunningListing> runningListings = new HashMap<>();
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

  /** Returns the time on the clock of {@link Listing}s. */
  long getNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Returns a listing that started after {@code earliestNanos}. */
  synchronized CompletableFuture<Listing> requestListing(ListingKey key, long earliestNanos) {
    if (previousListings.getIfPresent(key) instanceof Listing previous
        && previous.untilNanos() > earliestNanos) {
      return CompletableFuture.completedFuture(previous);
    }
    if (runningListings.get(key) instanceof RunningListing running
        && running.startNanos > earliestNanos) {
      return running.result;
    }
    if (UpkeepThreads.isCurrent()) {
      upkeepKeys.add(key);
    }
    if (runningKeys.add(key)) {
      startThread(key);
    }
    return unstartedListings.computeIfAbsent(key, _ -> new CompletableFuture<>());
  }

  /** Tests whether the next listing of {@code key} can confirm the previous one. */
  boolean hasRecentListing(ListingKey key) {
    return previousListings.getIfPresent(key) instanceof Listing previous
        && previous.canBeConfirmedAt(getNanos());
  }

  @Nullable ListedObjects findPreviousObjects(ListingKey key) {
    return previousListings.getIfPresent(key) instanceof Listing previous
        ? previous.objects()
        : null;
  }

  private void startThread(ListingKey key) {
    Executor threads =
        upkeepKeys.contains(key) ? UpkeepThreads::startTask : Thread::startVirtualThread;
    threads.execute(() -> runListing(key));
  }

  private void runListing(ListingKey key) {
    RunningListing running = startListing(key);
    try {
      Listing listing = listObjects(key, running.startNanos);
      previousListings.put(key, listing);
      running.result.complete(listing);
    } catch (RuntimeException | Error e) {
      running.result.completeExceptionally(e);
    }
    finishListing(key);
  }

  private Listing listObjects(ListingKey key, long startNanos) {
    List<StoredObject> objects = key.listObjects(store);
    long endNanos = getNanos();
    Listing previous = previousListings.getIfPresent(key);
    return previous == null
        ? Listing.createFirst(objects, startNanos, endNanos)
        : previous.createNext(objects, startNanos, endNanos, store.hasDirectoryVersions());
  }

  private synchronized RunningListing startListing(ListingKey key) {
    upkeepKeys.remove(key);
    RunningListing running =
        new RunningListing(getNanos(), requireNonNull(unstartedListings.remove(key)));
    runningListings.put(key, running);
    return running;
  }

  private synchronized void finishListing(ListingKey key) {
    runningListings.remove(key);
    if (unstartedListings.containsKey(key)) {
      startThread(key);
    } else {
      runningKeys.remove(key);
    }
  }
}
