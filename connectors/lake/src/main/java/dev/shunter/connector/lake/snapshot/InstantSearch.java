package dev.shunter.connector.lake.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.connector.SnapshotChangedException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Repeats listings until their intervals share an instant. See journal/lake-snapshots.md. */
record InstantSearch(String backendName, SharedListings listings, ReadScope scope) {
  private static final int CONCURRENT_LISTING_COUNT = 8;

  /** The search fails only after both this time and this many rounds. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final int MINIMUM_ROUND_COUNT = 8;

  /** Returns listings of {@code keys} that started after {@code earliestNanos}. */
  Map<ListingKey, Listing> fetchListings(Collection<ListingKey> keys, long earliestNanos) {
    Map<ListingKey, Listing> results = new HashMap<>();
    for (List<ListingKey> group : Iterables.partition(keys, CONCURRENT_LISTING_COUNT)) {
      List<CompletableFuture<Listing>> requests =
          group.stream().map(key -> listings.requestListing(key, earliestNanos)).toList();
      for (int index = 0; index < group.size(); index++) {
        results.put(group.get(index), scope.awaitResult(requests.get(index)));
      }
    }
    return results;
  }

  /** Returns a listing for each key of {@code initial}; all of them hold at one instant. */
  Map<ListingKey, Listing> findListings(Map<ListingKey, Listing> initial) {
    Map<ListingKey, Listing> candidates = new HashMap<>(initial);
    Set<ListingKey> changingKeys = new HashSet<>();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    for (int round = 0; ; round++) {
      List<ListingKey> unprovenKeys = listUnprovenKeys(candidates);
      if (unprovenKeys.isEmpty()) {
        return candidates;
      }
      if (round >= MINIMUM_ROUND_COUNT && System.nanoTime() - deadlineNanos > 0) {
        throw SnapshotChangedException.createNonRetryable(
            backendName,
            "files kept changing during the listings of \"%s\"; write less often, filter by partition, start temporary names with \"_\", or use Delta Lake or Iceberg"
                .formatted(unprovenKeys.getFirst().prefix()));
      }
      Map<ListingKey, Listing> inner =
          candidates.keySet().containsAll(changingKeys)
              ? null
              : findInnerListings(changingKeys, candidates);
      Map<ListingKey, Listing> later =
          inner == null
              ? fetchListings(unprovenKeys, getInstantNanos(candidates))
              : fetchListings(candidates.keySet(), listings.getNanos());
      if (inner != null
          && combineListings(candidates, inner, later)
              instanceof Map<ListingKey, Listing> combined) {
        return combined;
      }
      later.forEach(
          (key, listing) ->
              changingKeys.addAll(
                  findChangedKeys(key, requireNonNull(candidates.put(key, listing)), listing)));
    }
  }

  /**
   * Finds an instant for the directories that change, which takes less time than a listing of their
   * table. Includes the keys whose outer listing is too old to be confirmed. Null if there is none.
   */
  private @Nullable Map<ListingKey, Listing> findInnerListings(
      Set<ListingKey> changingKeys, Map<ListingKey, Listing> outer) {
    long startNanos = listings.getNanos();
    Set<ListingKey> keys = new HashSet<>(changingKeys);
    keys.addAll(
        Maps.filterValues(outer, listing -> !listing.canBeConfirmedAt(startNanos)).keySet());
    Map<ListingKey, Listing> inner = fetchListings(keys, startNanos);
    for (int round = 0; round < MINIMUM_ROUND_COUNT; round++) {
      inner.putAll(fetchListings(listUnprovenKeys(inner), getInstantNanos(inner)));
    }
    return listUnprovenKeys(inner).isEmpty() ? inner : null;
  }

  /**
   * Returns the state at the instant of {@code inner}, which lies between {@code earlier} and
   * {@code later}; null unless those agree everywhere else.
   */
  private static @Nullable Map<ListingKey, Listing> combineListings(
      Map<ListingKey, Listing> earlier,
      Map<ListingKey, Listing> inner,
      Map<ListingKey, Listing> later) {
    long instantNanos = inner.values().stream().mapToLong(Listing::untilNanos).min().orElseThrow();
    Map<ListingKey, Listing> combined = new HashMap<>();
    for (Map.Entry<ListingKey, Listing> entry : earlier.entrySet()) {
      ListingKey key = entry.getKey();
      Listing first = entry.getValue();
      Listing last = requireNonNull(later.get(key));
      if (inner.get(key) instanceof Listing listing) {
        combined.put(key, listing);
      } else if (first.canBeConfirmedAt(last.untilNanos())
          && last.pendingRepeatCount() == 0
          && inner.keySet().containsAll(findChangedKeys(key, first, last))) {
        combined.put(
            key,
            Listing.createFirst(replaceDirectories(key, first, inner), instantNanos, instantNanos));
      } else {
        return null;
      }
    }
    return combined;
  }

  private static List<StoredObject> replaceDirectories(
      ListingKey key, Listing outer, Map<ListingKey, Listing> inner) {
    SortedMap<String, StoredObject> objects = new TreeMap<>();
    outer.objects().getObjects().forEach(object -> objects.put(object.path(), object));
    inner.forEach(
        (innerKey, listing) -> {
          if (key.narrowTo(innerKey.prefix()).equals(innerKey)) {
            objects.keySet().removeIf(path -> path.startsWith(innerKey.prefix()));
            listing.objects().getObjects().forEach(object -> objects.put(object.path(), object));
          }
        });
    return List.copyOf(objects.values());
  }

  private static Set<ListingKey> findChangedKeys(ListingKey key, Listing earlier, Listing later) {
    if (earlier.objects().equals(later.objects())) {
      return Set.of();
    }
    return Sets.symmetricDifference(
            Set.copyOf(earlier.objects().getObjects()), Set.copyOf(later.objects().getObjects()))
        .stream()
        .map(object -> key.narrowTo(object.path()))
        .collect(Collectors.toSet());
  }

  private static List<ListingKey> listUnprovenKeys(Map<ListingKey, Listing> candidates) {
    long instantNanos = getInstantNanos(candidates);
    return List.copyOf(
        Maps.filterValues(candidates, listing -> listing.untilNanos() < instantNanos).keySet());
  }

  private static long getInstantNanos(Map<ListingKey, Listing> candidates) {
    return candidates.values().stream().mapToLong(Listing::sinceNanos).max().orElseThrow();
  }
}
