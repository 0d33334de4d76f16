package dev.shunter.catalog.backend;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What reads have found in one backend. Reads can overlap, so each name keeps the result of the one
 * that started last. Thread-safe.
 */
final class BackendTables {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackendTables.class);

  /**
   * The published state.
   *
   * @param definitions the relations that have been read, in the order of their names
   * @param listing null unless the backend is read table by table
   * @param unservedNames the names in {@code listing} that were read without yielding a table
   * @param isComplete whether {@code definitions} or {@code listing} has every relation
   */
  record State(
      Discovery definitions,
      @Nullable RelationListing listing,
      Set<ExposedName> unservedNames,
      boolean isComplete) {
    int countTables() {
      return listing == null ? definitions.tables().size() : listing.relations().size();
    }

    /** Tests whether the backend is known to have no table in {@code schema}. */
    boolean lacksSchema(String schema) {
      return isComplete
          && definitions.tables().stream().noneMatch(table -> table.schema().equals(schema))
          && (listing == null
              || listing.relations().stream().noneMatch(one -> one.name().schema().equals(schema)));
    }
  }

  /** The result of a read for one name, which has neither value if the relation does not exist. */
  private record Entry(
      long readNumber, @Nullable Table table, @Nullable UnservedRelation unserved) {
    boolean isAbsent() {
      return table == null && unserved == null;
    }

    boolean hasSameOutcome(Entry other) {
      return Objects.equals(table, other.table) && Objects.equals(unserved, other.unserved);
    }
  }

  private final String backendName;
  private final Runnable onChange;
  private final AtomicLong lastReadNumber = new AtomicLong();
  private final Map<ExposedName, Entry> entries = new ConcurrentSkipListMap<>();
  private volatile Map<ExposedName, Long> listedVersions = Map.of();
  private volatile long listingReadNumber;
  private volatile long outdatingReadNumber;
  private volatile long changeCount;
  private boolean isPublished = true;
  private volatile State state = new State(new Discovery(List.of()), null, Set.of(), false);

  /** Runs {@code onChange} before any other read returns, so that no caller misses its change. */
  BackendTables(String backendName, Runnable onChange) {
    this.backendName = backendName;
    this.onChange = onChange;
  }

  State getState() {
    return state;
  }

  /** Tests whether a read has found a change since the last poll started. */
  boolean isListingOutdated() {
    return outdatingReadNumber > listingReadNumber;
  }

  /** Returns a number that grows whenever a read finds that the backend has changed. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns the number of a read that is about to start. */
  long startRead() {
    return lastReadNumber.incrementAndGet();
  }

  /** Tests whether the state has the outcome of a read of {@code name}. */
  synchronized boolean isRead(ExposedName name) {
    return entries.containsKey(name);
  }

  @Nullable Table findTable(ExposedName name) {
    return entries.get(name) instanceof Entry entry ? entry.table() : null;
  }

  /** Returns the names that have been read, and whose versions differ in {@code listing}. */
  Set<ExposedName> selectChangedNames(RelationListing listing) {
    Map<ExposedName, Long> versions = indexVersions(listing);
    Set<ExposedName> names = new HashSet<>();
    entries.forEach(
        (name, entry) -> {
          Long version = versions.get(name);
          if (version == null
              ? !entry.isAbsent()
              : entry.isAbsent() || !version.equals(listedVersions.get(name))) {
            names.add(name);
          }
        });
    return names;
  }

  /** Returns the {@code count} relations whose last reads are the oldest. */
  List<ExposedName> listOldestNames(int count) {
    return entries.entrySet().stream()
        .filter(entry -> !entry.getValue().isAbsent())
        .sorted(Comparator.comparingLong(entry -> entry.getValue().readNumber()))
        .limit(count)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Applies a read of {@code names}, and ignores the other relations of {@code result}. */
  synchronized void applyRead(long readNumber, Set<ExposedName> names, Discovery result) {
    Map<ExposedName, Entry> found = indexEntries(readNumber, result);
    if (state.isComplete() && names.stream().anyMatch(name -> isChanged(name, found.get(name)))) {
      outdatingReadNumber = Math.max(outdatingReadNumber, readNumber);
      changeCount++;
    }
    if (putEntries(readNumber, names, found) || !isPublished) {
      publishState(state.definitions(), state.listing(), state.isComplete());
    }
  }

  /** Applies a read of all relations. */
  synchronized void applyDiscovery(long readNumber, Discovery result) {
    Map<ExposedName, Entry> found = indexEntries(readNumber, result);
    Set<ExposedName> names = new HashSet<>(entries.keySet());
    names.addAll(found.keySet());
    listedVersions = Map.of();
    listingReadNumber = readNumber;
    putEntries(readNumber, names, found);
    removeAbsentEntries(readNumber);
    State previous = state;
    publishState(result, null, true);
    if (!state.equals(previous)) {
      changeCount++;
      LOGGER.info("Backend {} has {} tables", backendName, state.definitions().tables().size());
    }
  }

  synchronized void applyListing(long readNumber, RelationListing listing) {
    listingReadNumber = readNumber;
    if (!listing.equals(state.listing()) || !isPublished) {
      changeCount++;
      LOGGER.info(
          "Backend {} has {} tables, each of which is read on its first use",
          backendName,
          listing.relations().size());
      listedVersions = indexVersions(listing);
      publishState(
          new Discovery(List.of(), List.of(), listing.objectNames(), List.of()), listing, true);
    }
    removeAbsentEntries(readNumber);
  }

  /**
   * Tests whether {@code found} contradicts the state. The first read of a listed name does not.
   */
  private boolean isChanged(ExposedName name, @Nullable Entry found) {
    return entries.get(name) instanceof Entry previous
        ? (found == null ? !previous.isAbsent() : !previous.hasSameOutcome(found))
        : (found != null) != listedVersions.containsKey(name);
  }

  private void removeAbsentEntries(long readNumber) {
    entries
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().isAbsent()
                    && entry.getValue().readNumber() <= readNumber
                    && !listedVersions.containsKey(entry.getKey()));
  }

  /** Returns whether the state changes. An unchanged table keeps its instance. */
  private boolean putEntries(
      long readNumber, Set<ExposedName> names, Map<ExposedName, Entry> found) {
    boolean isChanged = false;
    for (ExposedName name : names) {
      Entry previous = entries.get(name);
      Entry entry = found.getOrDefault(name, new Entry(readNumber, null, null));
      if (previous == null) {
        if (readNumber < listingReadNumber && !listedVersions.containsKey(name)) {
          // A later poll has not found the name.
          continue;
        }
        isChanged |= !entry.isAbsent() || listedVersions.containsKey(name);
      } else if (previous.readNumber() > readNumber) {
        continue;
      } else if (previous.hasSameOutcome(entry)) {
        entries.put(name, new Entry(readNumber, previous.table(), previous.unserved()));
        continue;
      } else {
        isChanged = true;
      }
      entries.put(name, entry);
      if (entry.unserved() instanceof UnservedRelation relation) {
        LOGGER.warn("Backend {}: {}", backendName, relation.formatMessage());
      }
    }
    return isChanged;
  }

  /** Takes only the object names and the warnings from {@code overview}. */
  private void publishState(
      Discovery overview, @Nullable RelationListing listing, boolean isComplete) {
    List<Table> tables = new ArrayList<>();
    List<UnservedRelation> unservedRelations = new ArrayList<>();
    Set<ExposedName> unservedNames = new HashSet<>();
    entries.forEach(
        (name, entry) -> {
          if (entry.table() instanceof Table table) {
            tables.add(table);
          } else if (listedVersions.containsKey(name)) {
            unservedNames.add(name);
          }
          if (entry.unserved() instanceof UnservedRelation relation) {
            unservedRelations.add(relation);
          }
        });
    State next =
        new State(
            new Discovery(tables, unservedRelations, overview.objectNames(), overview.warnings()),
            listing,
            unservedNames,
            isComplete);
    if (!next.equals(state) || !isPublished) {
      state = next;
      isPublished = false;
      onChange.run();
      isPublished = true;
    }
  }

  private static Map<ExposedName, Entry> indexEntries(long readNumber, Discovery result) {
    Map<ExposedName, Entry> found = new HashMap<>();
    for (Table table : result.tables()) {
      found.putIfAbsent(ExposedName.getFrom(table), new Entry(readNumber, table, null));
    }
    for (UnservedRelation relation : result.unservedRelations()) {
      found.merge(
          new ExposedName(relation.schema(), relation.name()),
          new Entry(readNumber, null, relation),
          (first, _) -> new Entry(readNumber, first.table(), relation));
    }
    return found;
  }

  private static Map<ExposedName, Long> indexVersions(RelationListing listing) {
    return listing.relations().stream()
        .collect(
            Collectors.toMap(ListedRelation::name, ListedRelation::version, (first, _) -> first));
  }
}
