package dev.shunter.tables;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.account.OwnedObject;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.configuration.WorkspaceConfiguration;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.pgcatalog.SavedTableRow;
import dev.shunter.sql.RelationName;
import dev.shunter.tables.workspace.StoredFile;
import dev.shunter.tables.workspace.Workspace;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed tables and materialized views of the cluster. Thread-safe. */
public final class SavedTables implements AutoCloseable {
  /** A materialized view whose refresh interval has passed since its last commit. */
  public record DueRefresh(RelationName name, String owner, Duration interval, Instant changedAt) {}

  /**
   * The definitions and size classes of all tables, and the schemas. An instance lasts while those
   * are the same.
   */
  static final class Listing {
    final List<TableHandle> handles;
    final Map<String, StoredSchema> schemas;
    final Set<String> usedSchemas;
    final Set<RelationName> names;

    /** Sessions with the same views share a catalog, and keep it reachable. */
    private final Cache<CatalogSnapshot, CatalogSnapshot> catalogs =
        Caffeine.newBuilder().executor(Runnable::run).weakKeys().weakValues().build();

    private Listing(List<TableHandle> handles, Map<String, StoredSchema> schemas) {
      this.schemas = schemas;
      this.handles = handles;
      names =
          handles.stream()
              .map(handle -> handle.definition().name())
              .collect(Collectors.toUnmodifiableSet());
      usedSchemas =
          Stream.concat(
                  schemas.keySet().stream(),
                  handles.stream().map(handle -> handle.definition().name().schema()))
              .collect(Collectors.toUnmodifiableSet());
    }

    CatalogSnapshot extendCatalog(CatalogSnapshot base) {
      return catalogs.get(base, _ -> TableHandle.extendCatalog(base, handles, schemas.keySet()));
    }
  }

  /** {@code handles} has the keys of {@code entries}. */
  record Snapshot(
      long revision,
      Map<String, StoredTable> entries,
      UserDirectory users,
      Map<String, TableHandle> handles,
      Listing listing) {}

  final CatalogStore store;
  final AppendQueue appendQueue = new AppendQueue();

  private final Supplier<UserDirectory> users;
  private final @Nullable Workspace workspace;
  private volatile Snapshot snapshot;

  public SavedTables(
      CatalogStore store,
      Supplier<UserDirectory> users,
      @Nullable WorkspaceConfiguration configuration,
      Supplier<String> logId) {
    this.store = store;
    this.users = users;
    workspace = configuration == null ? null : new Workspace(configuration, store, logId);
    snapshot =
        createSnapshot(
            new Snapshot(0, Map.of(), users.get(), Map.of(), new Listing(List.of(), Map.of())));
  }

  /** Returns the schemas that have a table, and those of CREATE SCHEMA. */
  public Set<String> listSchemas() {
    return getSnapshot().listing().usedSchemas;
  }

  /** Returns {@code base} with the committed tables. */
  public CatalogSnapshot extendCatalog(CatalogSnapshot base) {
    return getSnapshot().listing().extendCatalog(base);
  }

  /** Returns the oldest first. */
  public List<DueRefresh> listDueRefreshes(Instant now) {
    Snapshot current = getSnapshot();
    List<DueRefresh> refreshes = new ArrayList<>();
    for (StoredTable table : current.entries().values()) {
      if (table.materialization() instanceof Materialization(_, _, var interval, var isPopulated)
          && isPopulated
          && interval.isPositive()
          && Duration.between(table.changedAt(), now).abs().compareTo(interval) >= 0) {
        refreshes.add(
            new DueRefresh(
                new RelationName(table.schema(), table.name()),
                table.resolveOwner(current.users()),
                interval,
                table.changedAt()));
      }
    }
    refreshes.sort(Comparator.comparing(DueRefresh::changedAt));
    return refreshes;
  }

  /** Returns the tables that exist after {@code transaction}. */
  public Stream<OwnedObject> listOwnedObjects(CatalogTransaction transaction) {
    return transaction.getResultingEntries(StoredTable.SECTION).entrySet().stream()
        .map(
            entry ->
                new OwnedObject(
                    entry.getValue().resolveOwner(users.get()),
                    (entry.getValue().materialization() == null ? "table " : "materialized view ")
                        + entry.getKey()));
  }

  public List<SavedTableRow> listRows() {
    Snapshot current = getSnapshot();
    return current.entries().values().stream()
        .map(
            table ->
                new SavedTableRow(
                    table.schema(),
                    table.name(),
                    AccountId.getUserName(table.resolveOwner(current.users())),
                    table.materialization() != null,
                    table.countRows(),
                    table.countFileBytes(),
                    table.changedAt(),
                    table.materialization()
                                instanceof Materialization(_, _, var interval, var isPopulated)
                            && isPopulated
                            && interval.isPositive()
                        ? interval.toMillis() / 1000.0
                        : null))
        .toList();
  }

  /** See {@link Workspace#deleteUnusedFiles}. */
  public void deleteUnusedFiles() {
    if (workspace != null) {
      workspace.deleteUnusedFiles(
          transaction ->
              transaction.getEntries(StoredTable.SECTION).values().stream()
                  .flatMap(table -> table.files().stream())
                  .map(StoredFile::name)
                  .collect(Collectors.toSet()));
    }
  }

  @Override
  public void close() {
    if (workspace != null) {
      workspace.close();
    }
  }

  Workspace requireWorkspace() {
    if (workspace == null) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "saved tables need the workspace section in this planner's configuration")
          .withHint("A temporary table needs none.");
    }
    return workspace;
  }

  Snapshot getSnapshot() {
    Snapshot current = snapshot;
    return isCurrent(current) ? current : refreshSnapshot();
  }

  /** Returns a table whose sequences no one else uses. */
  @Nullable CreatedTable findTable(Snapshot source, RelationName name) {
    String key = TableDefinition.quoteName(name);
    if (!(source.entries().get(key) instanceof StoredTable stored)) {
      return null;
    }
    TableDefinition definition = Objects.requireNonNull(source.handles().get(key)).definition();
    List<Type> types = definition.listTypes();
    return new CreatedTable(
        definition,
        stored.files().stream()
            .<Segment>map(file -> new FileSegment(this::requireWorkspace, file, types))
            .toList(),
        new HashMap<>(stored.sequences()),
        stored,
        stored.changedAt());
  }

  /** Every statement of every session asks this several times. */
  private boolean isCurrent(Snapshot candidate) {
    return candidate.revision() == store.getRevision() && candidate.users().equals(users.get());
  }

  private synchronized Snapshot refreshSnapshot() {
    if (!isCurrent(snapshot)) {
      snapshot = createSnapshot(snapshot);
    }
    return snapshot;
  }

  @SuppressWarnings("ReferenceEquality")
  private Snapshot createSnapshot(Snapshot previous) {
    long revision = store.getRevision();
    UserDirectory currentUsers = users.get();
    Map<String, StoredTable> entries = store.getEntries(StoredTable.SECTION);
    Map<String, StoredSchema> schemas = store.getEntries(StoredSchema.SECTION);
    Map<String, TableHandle> handles = new TreeMap<>();
    entries.forEach(
        (key, table) ->
            handles.put(
                key,
                previous.handles().get(key) instanceof TableHandle handle
                        && table == previous.entries().get(key)
                        && handle.getOwner().equals(table.resolveOwner(currentUsers))
                    ? handle
                    : TableHandle.create(
                        table.resolveDefinition(currentUsers), table.countRows())));
    return new Snapshot(
        revision,
        entries,
        currentUsers,
        handles,
        handles.equals(previous.handles()) && schemas.equals(previous.listing().schemas)
            ? previous.listing()
            : new Listing(List.copyOf(handles.values()), schemas));
  }
}
