package dev.shunter.catalog;

import dev.shunter.catalog.RelationIndex.Entry;
import dev.shunter.core.connector.ExposedName;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the definitions that one snapshot lists and does not hold. Each comes from the first
 * later snapshot that was asked for it, so repeated look-ups agree. Thread-safe.
 */
public final class DefinitionLoader {
  private static final int MAXIMUM_READ_AHEAD_SHIFT = 14;

  private final RelationIndex index;
  private final Set<ExposedName> unservedNames;
  private final Function<Map<String, Set<ExposedName>>, CatalogSnapshot> reader;
  private final Map<ExposedName, CatalogSnapshot> sourcesByName = new ConcurrentHashMap<>();
  private final AtomicInteger singleLoadCount = new AtomicInteger();
  private volatile @Nullable CatalogSnapshot latestSource;

  /**
   * @param unservedNames the names in {@code index} that were read and are not served
   * @param reader takes names by backend, and returns a snapshot that has read them
   */
  public DefinitionLoader(
      RelationIndex index,
      Set<ExposedName> unservedNames,
      Function<Map<String, Set<ExposedName>>, CatalogSnapshot> reader) {
    this.index = index;
    this.unservedNames = unservedNames;
    this.reader = reader;
  }

  static DefinitionLoader createEmpty() {
    return new DefinitionLoader(
        RelationIndex.EMPTY,
        Set.of(),
        names -> {
          throw new IllegalStateException("an empty index does not list " + names);
        });
  }

  /** Returns a loader of {@code subset} that applies {@code restriction} to each snapshot read. */
  DefinitionLoader restrictTo(RelationIndex subset, UnaryOperator<CatalogSnapshot> restriction) {
    return new DefinitionLoader(subset, unservedNames, reader.andThen(restriction));
  }

  RelationIndex getIndex() {
    return index;
  }

  boolean isUnserved(Entry entry) {
    return unservedNames.contains(entry.getName());
  }

  @Nullable CatalogSnapshot findLatestSource() {
    return latestSource;
  }

  /** Returns a snapshot that has read {@code entry}. */
  CatalogSnapshot loadEntry(Entry entry) {
    loadEntries(List.of(entry));
    return Objects.requireNonNull(sourcesByName.get(entry.getName()));
  }

  /**
   * As {@link #loadEntry}, for a function that a listing may call for each of its rows. Every
   * second call doubles the number of following entries that are read too.
   */
  CatalogSnapshot loadWithReadAhead(Entry entry) {
    if (!sourcesByName.containsKey(entry.getName())) {
      int count = 1 << Math.min(singleLoadCount.getAndIncrement() / 2, MAXIMUM_READ_AHEAD_SHIFT);
      List<Entry> entries = index.getEntries();
      loadEntries(
          entries.subList(entry.position(), Math.min(entry.position() + count, entries.size())));
    }
    return loadEntry(entry);
  }

  void loadEntries(Collection<Entry> entries) {
    Map<String, Set<ExposedName>> namesByBackend = new HashMap<>();
    for (Entry entry : entries) {
      if (!sourcesByName.containsKey(entry.getName())) {
        namesByBackend.computeIfAbsent(entry.backend(), _ -> new HashSet<>()).add(entry.getName());
      }
    }
    if (!namesByBackend.isEmpty()) {
      CatalogSnapshot source = reader.apply(namesByBackend);
      latestSource = source;
      namesByBackend
          .values()
          .forEach(names -> names.forEach(name -> sourcesByName.putIfAbsent(name, source)));
    }
  }
}
