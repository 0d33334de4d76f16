package dev.shunter.core.inference;

import dev.shunter.core.inference.InferredColumns.InferredColumn;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The names and types of one backend's inferred columns. Samples and queries propose types, a
 * discovery commits them, and only what is committed is served. Thread-safe.
 */
public final class InferredCatalog {
  /** Starts the path of a table's second name, which it has while a declaration takes the first. */
  private static final String SHADOWED_PREFIX = "$shadowed:";

  private final Map<SchemaKey, Proposal> proposals = new HashMap<>();
  private volatile CommittedTables tables = new CommittedTables(new MemoryTableStore());
  private volatile Set<String> droppedTables = Set.of();

  /** Must precede the first discovery. */
  public void setStore(InferredTableStore store) {
    tables = new CommittedTables(store);
  }

  /** Returns the {@link SchemaKey#table} of each entry. */
  public Set<String> listTables() {
    return tables.listNames();
  }

  /**
   * Returns the entries whose tables the latest listing has not found. Views and grants can use
   * their names, so only an administrator removes them.
   */
  public Set<String> listDroppedTables() {
    return droppedTables;
  }

  /** Sets {@link #listDroppedTables}, and discards the proposals of {@code tableNames}. */
  public synchronized void recordDroppedTables(Set<String> tableNames) {
    droppedTables = tableNames;
    proposals.keySet().removeIf(key -> tableNames.contains(key.table()));
  }

  /** Derives the entry of {@code table} from an earlier release's facts, unless it has one. */
  public void migrateTable(String table, Function<ReleasedFacts, InferredTable> migration) {
    tables.migrateTable(table, migration);
  }

  public InferredTable getTable(String table) {
    return tables.getTable(table);
  }

  /** Tests whether nothing has been committed or proposed for the identity of {@code key}. */
  public synchronized boolean isNewIdentity(SchemaKey key) {
    return getTable(key.table()).findVersion(key.identity()) == null && !proposals.containsKey(key);
  }

  /** Returns a modifiable copy of the committed and the proposed types, by path. */
  public synchronized SequencedMap<String, String> getProposedTypes(SchemaKey key) {
    SequencedMap<String, String> types = new LinkedHashMap<>(getCommittedTypes(key));
    proposals
        .getOrDefault(key, Proposal.EMPTY)
        .typesByPath()
        .forEach((path, typeName) -> types.merge(path, typeName, InferredTypes::widenType));
    return types;
  }

  /** Has no effect unless {@code path} is new, or its type widens to {@code typeName}. */
  public synchronized void proposeType(SchemaKey key, String path, String typeName) {
    Map<String, String> committedTypes = getCommittedTypes(key);
    String committed = committedTypes.get(path);
    if (committed == null || !committed.equals(InferredTypes.widenType(committed, typeName))) {
      proposals
          .computeIfAbsent(key, _ -> new Proposal(committedTypes.keySet(), new LinkedHashMap<>()))
          .typesByPath()
          .merge(path, typeName, InferredTypes::widenType);
    }
  }

  /**
   * Commits the proposals of {@code keys} in batches, and discards those of the same tables' other
   * identities. A table that cannot be committed keeps its proposals, and gets a {@linkplain
   * #findRefusalReason reason}.
   */
  public void commitProposals(Collection<SchemaKey> keys, PathSyntax syntax) {
    Set<String> tableNames = keys.stream().map(SchemaKey::table).collect(Collectors.toSet());
    Map<SchemaKey, Proposal> submitted = new LinkedHashMap<>();
    synchronized (this) {
      keys.forEach(
          key -> submitted.put(key, proposals.getOrDefault(key, Proposal.EMPTY).copyTypes()));
      proposals
          .keySet()
          .removeIf(key -> tableNames.contains(key.table()) && !submitted.containsKey(key));
    }
    Map<String, UnaryOperator<InferredTable>> updates = new LinkedHashMap<>();
    submitted.forEach(
        (key, proposal) -> updates.put(key.table(), createUpdate(key, proposal, syntax, Set.of())));
    tables.commitUpdates(updates);
    submitted.forEach(this::removeCommittedTypes);
  }

  /**
   * Commits a table name for each of {@code paths}, and returns the names of all tables that the
   * database {@code key} has had, by path. A path whose name cannot be committed is missing.
   *
   * @param reservedNames the names of the other tables, which can change at any time
   */
  public Map<String, String> commitTableNames(
      SchemaKey key, List<String> paths, PathSyntax syntax, Set<String> reservedNames) {
    Map<String, String> names = commitNames(key, paths, syntax, reservedNames);
    List<String> shadowedPaths =
        names.keySet().stream()
            .filter(path -> !path.startsWith(SHADOWED_PREFIX))
            .filter(path -> reservedNames.contains(names.get(path)))
            .toList();
    Map<String, String> secondNames =
        shadowedPaths.isEmpty()
            ? Map.of()
            : commitNames(
                key,
                shadowedPaths.stream().map(SHADOWED_PREFIX::concat).toList(),
                path -> syntax.formatName(path.substring(SHADOWED_PREFIX.length())),
                reservedNames);
    shadowedPaths.forEach(
        path -> names.compute(path, (_, _) -> secondNames.get(SHADOWED_PREFIX + path)));
    names.keySet().removeIf(path -> path.startsWith(SHADOWED_PREFIX));
    names.values().removeAll(reservedNames);
    return names;
  }

  /** Returns the columns to serve. A replacement that cannot be committed has the former ones. */
  public InferredColumns getColumns(SchemaKey key) {
    return getTable(key.table()).createColumns(key);
  }

  /** Returns a clause that says why no change of {@code key} can be committed, or else null. */
  public @Nullable String findRefusalReason(SchemaKey key) {
    return tables.findRefusalReason(key.table());
  }

  /** Returns why the first columns of {@code key} were not committed, or null if it is served. */
  public @Nullable String findUnservedReason(SchemaKey key) {
    String reason = tables.findLatestRefusal(key.table());
    return reason != null && getColumns(key).columns().isEmpty() ? reason : null;
  }

  /** Tests whether a discovery would give the table of {@code served} other columns. */
  public boolean isOutdated(InferredColumns served) {
    // A concurrent commit removes a proposal only after it has changed the entry.
    return (hasProposal(served.key()) && findRefusalReason(served.key()) == null)
        || !served.equals(getColumns(served.key()));
  }

  /** Tests whether a commit has renamed or widened one of the columns {@code served}. */
  public boolean isRedefined(InferredColumns served) {
    InferredTable table = getTable(served.key().table());
    Map<String, String> types = table.getTypes(served.key().identity());
    for (InferredColumn column : served.columns()) {
      if (!column.path().equals(table.pathsByName().get(column.name()))
          || !column.typeName().equals(types.getOrDefault(column.path(), column.typeName()))) {
        return true;
      }
    }
    return false;
  }

  private synchronized boolean hasProposal(SchemaKey key) {
    return proposals.containsKey(key);
  }

  private Map<String, String> getCommittedTypes(SchemaKey key) {
    return getTable(key.table()).getTypes(key.identity());
  }

  private Map<String, String> commitNames(
      SchemaKey key, List<String> paths, PathSyntax syntax, Set<String> reservedNames) {
    Map<String, String> types = InferredTypes.createTableTypes(paths);
    var update = createUpdate(key, new Proposal(Set.of(), types), syntax, reservedNames);
    tables.commitUpdates(Map.of(key.table(), update));
    Map<String, String> names = new LinkedHashMap<>();
    getColumns(key).columns().forEach(table -> names.put(table.path(), table.name()));
    return names;
  }

  /** A table that has never had a column gets no entry. */
  private static UnaryOperator<InferredTable> createUpdate(
      SchemaKey key, Proposal proposal, PathSyntax syntax, Set<String> reservedNames) {
    return table ->
        table.equals(InferredTable.EMPTY) && proposal.typesByPath().isEmpty()
            ? table
            : table.addTypes(
                key.identity(),
                proposal.selectCompatibleTypes(table.getTypes(key.identity()), syntax),
                syntax,
                reservedNames);
  }

  private synchronized void removeCommittedTypes(SchemaKey key, Proposal submitted) {
    if (tables.findLatestRefusal(key.table()) == null
        && proposals.get(key) instanceof Proposal current) {
      submitted.typesByPath().forEach(current.typesByPath()::remove);
      if (current.typesByPath().isEmpty()) {
        proposals.remove(key);
      } else {
        proposals.put(key, new Proposal(getCommittedTypes(key).keySet(), current.typesByPath()));
      }
    }
  }
}
