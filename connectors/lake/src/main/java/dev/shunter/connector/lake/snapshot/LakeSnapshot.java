package dev.shunter.connector.lake.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.table.TableEntries;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.SnapshotChangedException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The listings of one session, which all describe the store at one instant. Thread-safe. */
public final class LakeSnapshot {
  private static final int CONCURRENT_LISTING_COUNT = 8;

  /** The search for a common instant fails only after both this time and this many rounds. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(2);

  private static final int MINIMUM_ROUND_COUNT = 8;

  private final String backendName;
  private final SharedListings listings;
  private final ReadScope scope;
  private final Set<ListingKey> expectedKeys;
  private final Map<ListingKey, Listing> pinnedListings = new ConcurrentHashMap<>();
  private volatile boolean isBroken;

  /** The first call of {@link #pinListings} also pins {@code expectedKeys}. */
  public LakeSnapshot(
      String backendName, SharedListings listings, Set<ListingKey> expectedKeys, ReadScope scope) {
    this.backendName = backendName;
    this.listings = listings;
    this.expectedKeys = expectedKeys;
    this.scope = scope;
  }

  /** Returns the objects of each key. They agree with earlier results unless {@link #isBroken}. */
  public List<ListedObjects> pinListings(List<? extends ListingKey> keys) {
    Set<ListingKey> missingKeys = new HashSet<>(keys);
    missingKeys.addAll(expectedKeys);
    missingKeys.removeIf(pinnedListings::containsKey);
    if (!missingKeys.isEmpty()) {
      // Keys that need two listings go first, so that the others need only one.
      var _ =
          fetchListings(
              missingKeys.stream().filter(key -> !listings.hasRecentListing(key)).toList());
      addListings(fetchListings(missingKeys));
    }
    return keys.stream().map(key -> requireNonNull(pinnedListings.get(key)).objects()).toList();
  }

  /** Tests whether pinning {@code key} now would cause no request of its own. */
  public boolean isFree(ListingKey key) {
    return pinnedListings.containsKey(key)
        || expectedKeys.contains(key)
        || (pinnedListings.isEmpty() && expectedKeys.isEmpty() && listings.isListedSoon(key));
  }

  /** Returns the entries of an earlier listing. They may be outdated, so they are only a hint. */
  public @Nullable TableEntries findPreviousEntries(ListingKey key, Table table) {
    ListedObjects objects = listings.findPreviousObjects(key);
    return objects == null ? null : objects.findKnownEntries(table);
  }

  public Set<ListingKey> getPinnedKeys() {
    return Collections.unmodifiableSet(pinnedListings.keySet());
  }

  /** Tests whether a listing that was already returned had changed when a later one was pinned. */
  public boolean isBroken() {
    return isBroken;
  }

  /** Repeats the listings that end too early, until the intervals of all of them intersect. */
  private synchronized void addListings(Map<ListingKey, Listing> candidates) {
    candidates.putAll(pinnedListings);
    long deadlineNanos = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
    for (int round = 0; ; round++) {
      long instantNanos =
          candidates.values().stream().mapToLong(Listing::sinceNanos).max().orElseThrow();
      List<ListingKey> unprovenKeys =
          candidates.entrySet().stream()
              .filter(entry -> entry.getValue().untilNanos() < instantNanos)
              .map(Map.Entry::getKey)
              .toList();
      if (unprovenKeys.isEmpty()) {
        break;
      }
      if (round >= MINIMUM_ROUND_COUNT && System.nanoTime() - deadlineNanos > 0) {
        throw SnapshotChangedException.createNonRetryable(
            backendName,
            "files kept changing during the listings of \"%s\"; write less often, filter by partition, start temporary names with \"_\", or use Delta Lake or Iceberg"
                .formatted(unprovenKeys.getFirst().prefix()));
      }
      candidates.putAll(fetchListings(unprovenKeys));
    }
    pinnedListings.forEach(
        (key, pinned) -> {
          if (!pinned.objects().hasSameContent(requireNonNull(candidates.get(key)).objects())) {
            isBroken = true;
          }
        });
    pinnedListings.putAll(candidates);
  }

  private Map<ListingKey, Listing> fetchListings(Collection<ListingKey> keys) {
    Map<ListingKey, Listing> results = new HashMap<>();
    for (List<ListingKey> group : Iterables.partition(keys, CONCURRENT_LISTING_COUNT)) {
      List<CompletableFuture<Listing>> requests =
          group.stream().map(listings::requestListing).toList();
      for (int index = 0; index < group.size(); index++) {
        results.put(group.get(index), scope.awaitResult(requests.get(index)));
      }
    }
    return results;
  }
}
