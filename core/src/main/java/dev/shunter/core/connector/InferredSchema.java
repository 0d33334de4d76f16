package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the fields of a backend without a schema: a set of facts, each of which gives
 * a field of a table one attribute, such as a type that was seen in it. The connector derives its
 * columns from the set alone, and the server replicates the set, so all planners have the same
 * columns. Thread-safe.
 */
public final class InferredSchema {
  /** The handle of a table whose columns may be inferred. */
  public interface Handle {
    /** Identifies the table among the facts; null if its columns are declared. */
    @Nullable String schemaKey();

    /** Tests whether the column's type is a placeholder, because no value of it was sampled. */
    default boolean isUntyped(int columnIndex) {
      return false;
    }
  }

  /** Searches an inferred table for facts that discovery has missed. */
  public interface ColumnSearch {
    /** Adds the facts of the field that would be {@code columnName}, if {@code table} has one. */
    void searchColumn(Table table, String columnName, long deadlineNanos);

    /** Adds the facts of the rows that {@code table} has gained since its last sample. */
    void sampleNewRows(Table table);

    /**
     * Widens each of the bigint columns {@code columnIndexes} that holds a fraction in any row.
     * Returns false if {@code timeout} ended the search.
     */
    boolean searchFractions(Table table, Set<Integer> columnIndexes, Duration timeout);

    /**
     * As {@link #searchFractions}, but in the state that {@link BackendSession#findSnapshotId}
     * named. Only if {@link #readsPastSnapshots}.
     */
    default boolean searchSnapshotFractions(
        Table table, Set<Integer> columnIndexes, Duration timeout, String snapshotId) {
      throw new UnsupportedOperationException("table " + table + " has no past snapshots");
    }

    default boolean readsPastSnapshots() {
      return false;
    }

    /** Tests whether the facts now give other columns than those of {@code table}. */
    boolean isOutdated(Table table);
  }

  /**
   * Tests whether {@code plan} scans an engine without a schema. An integer column there may hold a
   * fraction, so an integer bound or key that is derived from another type could hide a row.
   */
  public static boolean mayHoldFractions(PlanNode plan) {
    return (plan instanceof PlanNode.Scan scan && scan.table().handle() instanceof Handle)
        || Plans.getChildren(plan).stream().anyMatch(InferredSchema::mayHoldFractions);
  }

  /** Tests whether the columns of {@code table} are inferred, so that their types can widen. */
  public static boolean isInferred(Table table) {
    return table.handle() instanceof Handle handle && handle.schemaKey() != null;
  }

  /** No engine allows this character in a name. */
  private static final String SEPARATOR = "\0";

  /** Half of what the cluster stores. Below it, a table that returns finds its facts again. */
  private static final int REMOVAL_THRESHOLD = 1 << 16;

  private volatile Set<String> removedPrefixes = ConcurrentHashMap.newKeySet();
  private volatile NavigableSet<String> facts = new ConcurrentSkipListSet<>();
  private final ColumnSearch columnSearch;

  public InferredSchema(ColumnSearch columnSearch) {
    this.columnSearch = columnSearch;
  }

  public ColumnSearch getColumnSearch() {
    return columnSearch;
  }

  /** Replaces this schema's set of facts by that of {@code other}, so that both always agree. */
  public void shareFacts(InferredSchema other) {
    facts = other.facts;
    removedPrefixes = other.removedPrefixes;
  }

  /** Returns all facts in their stored form. */
  public Set<String> getFacts() {
    return Set.copyOf(facts);
  }

  /** Adds facts in the form of {@link #getFacts}, and returns whether any was new. */
  public boolean addFacts(Collection<String> storedFacts) {
    return facts.addAll(storedFacts);
  }

  /** Forgets facts in the form of {@link #getFacts}, which the cluster has rejected. */
  public void removeFacts(Collection<String> rejectedFacts) {
    rejectedFacts.forEach(facts::remove);
  }

  /** Forgets all facts, which the server does only before it has replicated any. */
  public void clearFacts() {
    facts.clear();
  }

  /**
   * Returns the tables that have facts, or none while there is room for more. The caller must then
   * list the backend's tables, and pass those that are missing to {@link #removeTable}.
   */
  public Set<String> listRemovalCandidates() {
    return facts.size() < REMOVAL_THRESHOLD ? Set.of() : listTables("");
  }

  /** Returns the tables that have facts and start with {@code prefix}. */
  public Set<String> listTables(String prefix) {
    return facts.tailSet(prefix).stream()
        .takeWhile(fact -> fact.startsWith(prefix))
        .map(fact -> fact.substring(0, fact.indexOf(SEPARATOR)))
        .collect(Collectors.toSet());
  }

  public void removeTable(String table) {
    selectFacts(table).clear();
    removedPrefixes.add(table + SEPARATOR);
  }

  /** Returns the prefixes of the facts that were removed since the last call. */
  public List<String> takeRemovedPrefixes() {
    List<String> prefixes = List.copyOf(removedPrefixes);
    prefixes.forEach(removedPrefixes::remove);
    return prefixes;
  }

  private Set<String> selectFacts(String table) {
    return facts.subSet(table + SEPARATOR, table + "\1");
  }

  public void addAttribute(String table, String field, String attribute) {
    facts.add(String.join(SEPARATOR, table, field, attribute));
  }

  /** Returns a modifiable copy of the attributes of each field of {@code table}. */
  public SortedMap<String, Set<String>> getAttributes(String table) {
    SortedMap<String, Set<String>> attributes = new TreeMap<>();
    for (String fact : selectFacts(table)) {
      String[] parts = fact.split(SEPARATOR, -1);
      attributes.computeIfAbsent(parts[1], _ -> new TreeSet<>()).add(parts[2]);
    }
    return attributes;
  }
}
