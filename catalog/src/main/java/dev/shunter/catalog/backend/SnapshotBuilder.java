package dev.shunter.catalog.backend;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.DefinitionLoader;
import dev.shunter.catalog.RelationIndex;
import dev.shunter.catalog.SchemaOwners;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationListing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the snapshot of one configuration's backends and views up to date. Thread-safe. */
final class SnapshotBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotBuilder.class);

  private final Discovery systemTables;
  private final Map<String, ManagedBackend> backends;
  private final List<View> views;
  private final SchemaOwners owners;
  private final long connectorGeneration;
  private final Set<String> loggedWarnings = new HashSet<>();
  private Map<String, BackendTables.State> builtStates = Map.of();
  private @Nullable CatalogSnapshot snapshot;
  private Map<String, RelationListing> indexedListings = Map.of();
  private RelationIndex index = new RelationIndex(Map.of());
  private List<Discovery> listedConflicts = List.of();

  SnapshotBuilder(
      Discovery systemTables,
      Map<String, ManagedBackend> backends,
      List<View> views,
      SchemaOwners owners,
      long connectorGeneration) {
    this.systemTables = systemTables;
    this.backends = backends;
    this.views = views;
    this.owners = owners;
    this.connectorGeneration = connectorGeneration;
  }

  /** Returns a snapshot of what the backends have read, which is new only if that has changed. */
  synchronized CatalogSnapshot updateSnapshot() {
    Map<String, BackendTables.State> states = new LinkedHashMap<>();
    backends.forEach((name, managed) -> states.put(name, managed.discovery.getState()));
    if (snapshot == null || !states.equals(builtStates)) {
      snapshot = createSnapshot(states);
      builtStates = states;
    }
    return snapshot;
  }

  private CatalogSnapshot createSnapshot(Map<String, BackendTables.State> states) {
    Map<String, Supplier<String>> undiscovered = new HashMap<>();
    List<Discovery> discoveries = new ArrayList<>(List.of(systemTables));
    Map<String, RelationListing> listings = new LinkedHashMap<>();
    Set<ExposedName> unservedNames = new HashSet<>();
    states.forEach(
        (name, state) -> {
          Discovery restricted = owners.restrictDiscovery(name, state.definitions());
          logWarnings(name, restricted, state.definitions().warnings());
          discoveries.add(restricted);
          unservedNames.addAll(state.unservedNames());
          if (state.listing() instanceof RelationListing listing) {
            listings.put(name, listing);
          }
          if (!state.isComplete()) {
            undiscovered.put(name, getBackend(name)::describeUnavailability);
          }
        });
    updateIndex(listings);
    discoveries.addAll(listedConflicts);
    return new CatalogSnapshot(
        connectorGeneration,
        List.copyOf(backends.keySet()),
        discoveries,
        views,
        undiscovered,
        new DefinitionLoader(index, unservedNames, this::loadTables));
  }

  private void updateIndex(Map<String, RelationListing> listings) {
    if (listings.equals(indexedListings)) {
      return;
    }
    Map<String, RelationListing> ownedListings = new LinkedHashMap<>();
    List<Discovery> conflicts = new ArrayList<>();
    listings.forEach(
        (name, listing) -> {
          SchemaOwners.RestrictedListing restricted = owners.restrictListing(name, listing);
          logWarnings(name, restricted.conflicts(), List.of());
          ownedListings.put(name, restricted.listing());
          conflicts.add(restricted.conflicts());
        });
    index = new RelationIndex(ownedListings);
    listedConflicts = conflicts;
    indexedListings = listings;
  }

  /** Omits {@code connectorWarnings}, which only {@code check-config} prints. */
  private void logWarnings(String backend, Discovery restricted, List<String> connectorWarnings) {
    for (String warning : restricted.warnings()) {
      if (!connectorWarnings.contains(warning) && loggedWarnings.add(warning)) {
        LOGGER.warn("Backend {}: {}", backend, warning);
      }
    }
  }

  /** Returns a snapshot that has read {@code namesByBackend}. */
  private CatalogSnapshot loadTables(Map<String, Set<ExposedName>> namesByBackend) {
    namesByBackend.forEach(
        (name, names) -> {
          ManagedBackend managed = getBackend(name);
          TableRefresher.requireRead(managed, managed.discovery.startLoad(names));
        });
    return updateSnapshot();
  }

  private ManagedBackend getBackend(String name) {
    return Objects.requireNonNull(backends.get(name));
  }
}
