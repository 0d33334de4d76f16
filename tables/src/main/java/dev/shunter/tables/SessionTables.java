package dev.shunter.tables;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.shunter.access.User;
import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.DeclaredSchemas;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.TableCommand.CommitAction;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one session sees, and their versions within its transaction. Other threads may
 * call only {@link #extendCatalog} and {@link #readSegments}.
 */
public final class SessionTables {
  private static final int MAXIMUM_TABLE_COUNT = 10_000;
  private static final int ENTRY_BYTE_COUNT = 256;

  /** What a rollback restores. */
  public static final class State {
    private static final State EMPTY = new State(Map.of(), Map.of(), Map.of());

    /** The temporary tables, and the saved ones that the transaction has created or changed. */
    private final Map<RelationName, CreatedTable> tables;

    /** A name that {@code tables} lacks is that of a dropped table. */
    private final Map<RelationName, SavedChange> changes;

    /** Whether each schema that the transaction has created or dropped exists. */
    private final Map<String, Boolean> schemaChanges;

    private final Supplier<List<TableHandle>> handles;

    private State(
        Map<RelationName, CreatedTable> tables,
        Map<RelationName, SavedChange> changes,
        Map<String, Boolean> schemaChanges) {
      this.schemaChanges = schemaChanges;
      this.changes = changes;
      this.tables = tables;
      handles =
          Suppliers.memoize(
              () -> tables.values().stream().map(CreatedTable::createHandle).toList());
    }

    /** Estimates the memory that a savepoint of this state retains, apart from rows. */
    public long estimateByteCount() {
      long byteCount = (long) ENTRY_BYTE_COUNT * (changes.size() + schemaChanges.size());
      for (CreatedTable table : tables.values()) {
        byteCount += ENTRY_BYTE_COUNT + (long) Long.BYTES * table.segments().size();
      }
      return byteCount;
    }
  }

  final TableSpace space;

  final SavedTables saved;
  final UsedRights rights;

  private final TableSession session;
  private final Supplier<User> user;
  private final SessionCatalogs catalogs = new SessionCatalogs();
  private final AtomicReference<SavedTables.@Nullable Snapshot> pinnedVersions =
      new AtomicReference<>();
  private final Set<LocalSegment> segments = new HashSet<>(0);

  /** Those created since the last savepoint, which only the current state can refer to. */
  private final Set<LocalSegment> recentSegments = new HashSet<>(0);

  private volatile State state = State.EMPTY;
  private State committedState = State.EMPTY;
  private boolean hasWritten;

  /** {@code user} returns the account whose quota applies. */
  public SessionTables(
      TableSpace space, SavedTables saved, TableSession session, Supplier<User> user) {
    this.saved = saved;
    rights = new UsedRights(session);
    this.session = session;
    this.space = space;
    this.user = user;
  }

  /** Returns {@code base} with the tables that this session sees. */
  public CatalogSnapshot extendCatalog(CatalogSnapshot base) {
    State current = state;
    return catalogs.extendCatalog(
        base,
        saved.getSnapshot().listing(),
        current.changes.keySet(),
        current.schemaChanges,
        current.handles.get());
  }

  /** Makes the next read of a saved table choose the versions of all of them anew. */
  public void unpinVersions() {
    pinnedVersions.setRelease(null);
  }

  /** Tests whether a commit would change the cluster's tables. */
  public boolean hasUncommittedChanges() {
    return !state.changes.isEmpty() || !state.schemaChanges.isEmpty();
  }

  /**
   * Tests whether the transaction has created, changed or dropped a saved table of {@code name}.
   */
  public boolean hasUncommittedChange(RelationName name) {
    return state.changes.containsKey(name);
  }

  /** Returns the names of saved tables that the transaction has dropped or renamed. */
  public List<RelationName> listDroppedNames() {
    return state.changes.keySet().stream().filter(name -> !state.tables.containsKey(name)).toList();
  }

  /** Tests whether the cluster has another table of {@code name} than the transaction replaces. */
  public boolean hasUnexpectedTable(RelationName name) {
    return saved.getSnapshot().entries().get(TableDefinition.quoteName(name))
            instanceof StoredTable table
        && !(state.changes.get(name) instanceof SavedChange(StoredTable expected, _)
            && expected != null
            && expected.id().equals(table.id()));
  }

  /** Makes the commit fail if {@code owner} has been dropped by then. */
  public void requireOwnerAtCommit(User owner) {
    rights.addOwner(owner);
  }

  /** Makes the commit run the first {@code check} of each {@code key}, on its latest catalog. */
  public void addCommitCheck(String key, Runnable check) {
    rights.addCheck(key, _ -> check.run());
  }

  /** Makes the commit fail if another transaction drops or renames {@code table} before it. */
  public void requireTableAtCommit(Table table) {
    if (table.handle() instanceof TableHandle(TableDefinition definition, _)
        && !definition.isTemporary()) {
      RelationName name = definition.name();
      rights.addCheck(
          "grant " + definition.id() + name,
          _ -> {
            if (!hasUncommittedChange(name)
                && !(saved.getSnapshot().entries().get(TableDefinition.quoteName(name))
                        instanceof StoredTable stored
                    && stored.id().equals(definition.id()))) {
              throw TableCommit.createConflict(name);
            }
          });
    }
  }

  /** Creates or drops the entry of a schema, whatever relations it has. */
  public void changeSchema(String name, boolean isPresent) {
    saved.store.requireWritable(StoredSchema.SECTION);
    Map<String, Boolean> schemaChanges = new HashMap<>(state.schemaChanges);
    schemaChanges.put(name, isPresent);
    state = new State(state.tables, state.changes, schemaChanges);
    hasWritten = true;
  }

  /**
   * Commits the changes of saved tables together with {@code otherChanges}.
   *
   * @param viewChanges the views that {@code otherChanges} stores; an empty value drops one
   */
  public void commitChanges(
      Map<RelationName, Optional<View>> viewChanges, Consumer<CatalogTransaction> otherChanges) {
    new TableCommit(session, saved, viewChanges)
        .commitChanges(
            state.changes,
            state.tables,
            transaction -> {
              rights.requireRights();
              writeSchemas(transaction);
              otherChanges.accept(transaction);
            });
  }

  /** Estimates the memory of the tables' definitions. */
  public long estimateByteCount() {
    return Math.max(estimateDefinitions(state), estimateDefinitions(committedState));
  }

  /** Returns the current state, whose rows are kept until the transaction ends. */
  public State createSavepoint() {
    recentSegments.clear();
    return state;
  }

  public void restoreState(State savepoint) {
    state = savepoint;
    finishStatement();
  }

  /** Frees the rows that the statement has replaced, or has stored before it failed. */
  public void finishStatement() {
    freeUnusedSegments(recentSegments);
  }

  public void finishTransaction(boolean isCommit) {
    unpinVersions();
    rights.clearRights();
    if (!hasWritten) {
      return;
    }
    if (isCommit) {
      if (hasUncommittedChanges()) {
        state =
            new State(
                Map.copyOf(Maps.filterKeys(state.tables, SessionViews::isTemporary)),
                Map.of(),
                Map.of());
      }
      state.tables.values().forEach(this::applyCommitAction);
    } else {
      state = committedState;
    }
    committedState = state;
    recentSegments.clear();
    freeUnusedSegments(segments);
    hasWritten = false;
  }

  /** Returns the tables that the next commit drops. */
  public Set<RelationName> listExpiringTables() {
    return hasWritten
        ? Maps.filterValues(
                state.tables, table -> table.definition().commitAction() == CommitAction.DROP)
            .keySet()
        : Set.of();
  }

  public void dropTemporaryTables() {
    state.tables.values().stream()
        .filter(table -> table.definition().isTemporary())
        .forEach(this::removeTable);
  }

  /** Frees all rows. */
  public void close() {
    state = State.EMPTY;
    freeUnusedSegments(segments);
  }

  /** Returns the current version of the table that a template or the catalog describes. */
  CreatedTable requireTable(TableDefinition definition) {
    State current = state;
    RelationName name = definition.name();
    CreatedTable table =
        definition.isTemporary() || current.changes.containsKey(name)
            ? current.tables.get(name)
            : saved.findTable(pinVersions(), name);
    if (table == null || !table.definition().equals(definition)) {
      throw TableCommit.createConflict(name);
    }
    return current.changes.get(name) instanceof SavedChange change
            && pinnedVersions.get() instanceof SavedTables.Snapshot versions
        ? change.applyTo(saved.findTable(versions, name), table)
        : table;
  }

  /**
   * Returns the rows that a query reads. A write that reads nothing skips the wait for other
   * planners' commits, since its own commit is validated against them.
   */
  List<Segment> readSegments(TableDefinition definition) {
    if (!definition.isTemporary()) {
      pinVersions();
    }
    return requireTable(definition).segments();
  }

  List<TableDefinition> listDefinitions() {
    return Lists.transform(
        listHandles(state, saved.getSnapshot().listing()), TableHandle::definition);
  }

  void putTable(CreatedTable table) {
    changeTable(table, false, SavedChange.Kind.REWRITE);
  }

  /** As {@link #putTable}, for a table that has only gained rows since {@link #requireTable}. */
  void putExtendedTable(CreatedTable table, boolean skipsConflicts) {
    changeTable(
        table,
        false,
        skipsConflicts ? SavedChange.Kind.CONDITIONAL_APPEND : SavedChange.Kind.APPEND);
  }

  void removeTable(CreatedTable table) {
    changeTable(table, true, SavedChange.Kind.REWRITE);
  }

  private void writeSchemas(CatalogTransaction transaction) {
    state.schemaChanges.forEach(
        (name, isPresent) -> {
          if (isPresent) {
            transaction.putEntry(StoredSchema.SECTION, name, new StoredSchema(Instant.now()));
            new DeclaredSchemas(saved.store).addSchema(transaction, name);
          } else {
            transaction.removeEntry(StoredSchema.SECTION, name);
          }
        });
  }

  private void changeTable(CreatedTable table, boolean isRemoved, SavedChange.Kind kind) {
    RelationName name = table.definition().name();
    Map<RelationName, CreatedTable> tables = new LinkedHashMap<>(state.tables);
    tables.compute(name, (_, _) -> isRemoved ? null : table);
    if (tables.size() > MAXIMUM_TABLE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + MAXIMUM_TABLE_COUNT + " temporary and changed tables");
    }
    Map<RelationName, SavedChange> changes = new HashMap<>(state.changes);
    if (!table.definition().isTemporary()) {
      changes.merge(
          name,
          new SavedChange(table.origin(), table.origin() == null ? SavedChange.Kind.REWRITE : kind),
          (first, last) ->
              new SavedChange(first.expected(), Comparators.max(first.kind(), last.kind())));
    }
    state = new State(tables, changes, state.schemaChanges);
    hasWritten = true;
  }

  /** Returns versions that include every commit that returned before the statement began. */
  private SavedTables.Snapshot pinVersions() {
    if (pinnedVersions.get() == null) {
      session.awaitCatalogChanges();
    }
    return Objects.requireNonNull(
        pinnedVersions.updateAndGet(pinned -> pinned == null ? saved.getSnapshot() : pinned));
  }

  private static List<TableHandle> listHandles(State source, SavedTables.Listing listing) {
    return Stream.concat(
            listing.handles.stream()
                .filter(handle -> !source.changes.containsKey(handle.definition().name())),
            source.handles.get().stream())
        .toList();
  }

  SegmentWriter createWriter() {
    return new SegmentWriter(
        batch -> {
          LocalSegment segment = space.createSegment(user.get(), batch);
          segments.add(segment);
          recentSegments.add(segment);
          return segment;
        });
  }

  private void applyCommitAction(CreatedTable table) {
    CommitAction action = table.definition().commitAction();
    if (action == CommitAction.DROP) {
      removeTable(table);
    } else if (action == CommitAction.DELETE_ROWS && !table.segments().isEmpty()) {
      putTable(table.withSegments(List.of()));
    }
  }

  private void freeUnusedSegments(Set<LocalSegment> candidates) {
    if (!candidates.isEmpty()) {
      Set<LocalSegment> unused = new HashSet<>(candidates);
      state.tables.values().forEach(table -> table.segments().forEach(unused::remove));
      for (LocalSegment segment : unused) {
        segments.remove(segment);
        recentSegments.remove(segment);
        segment.close();
      }
    }
  }

  private static long estimateDefinitions(State source) {
    long byteCount = 0;
    for (CreatedTable table : source.tables.values()) {
      byteCount += table.definition().estimateByteCount();
    }
    return byteCount;
  }
}
