package dev.shunter.tables;

import com.google.common.collect.Sets;
import dev.shunter.access.OwnerQuota;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.account.StoredView;
import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.DeclaredSchemas;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.RelationName;
import dev.shunter.tables.workspace.StoredFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits one transaction's changes of saved tables: first the files, then one catalog entry. */
final class TableCommit {
  /** Each try that fails lets another transaction commit. */
  private static final int MAXIMUM_TRY_COUNT = 200;

  private static final OwnerQuota<StoredTable> ENTRY_QUOTA =
      new OwnerQuota<>(
          "table definitions and file lists",
          OwnerQuota::countStoredBytes,
          StoredTable.SECTION.maximumByteCount() / 2,
          SqlState.PROGRAM_LIMIT_EXCEEDED);

  /** Signals that a table has a newer version than the one that a replacement was prepared for. */
  private static final class OutdatedVersionException extends RuntimeException {}

  /** {@code next} is null for a dropped table. */
  private record Replacement(SavedChange change, @Nullable StoredTable next) {}

  private final TableSession session;
  private final SavedTables saved;
  private final Map<RelationName, Optional<View>> viewChanges;
  private final Map<RelationName, Replacement> replacements = new HashMap<>();
  private final Map<RelationName, List<? extends Segment>> appends = new HashMap<>();

  TableCommit(
      TableSession session, SavedTables saved, Map<RelationName, Optional<View>> viewChanges) {
    this.viewChanges = viewChanges;
    this.session = session;
    this.saved = saved;
  }

  /** {@code otherChanges} adds what the transaction changes besides tables. */
  void commitChanges(
      Map<RelationName, SavedChange> changes,
      Map<RelationName, CreatedTable> tables,
      Consumer<CatalogTransaction> otherChanges) {
    changes.forEach(
        (name, change) -> {
          if (change.isAppendOnly() && tables.get(name) instanceof CreatedTable table) {
            appends.put(name, FileLayout.prepareAppend(saved.requireWorkspace(), table));
          }
        });
    saved.appendQueue.runInOrder(
        appends.keySet(), () -> commitEntries(changes, tables, otherChanges));
  }

  private void commitEntries(
      Map<RelationName, SavedChange> changes,
      Map<RelationName, CreatedTable> tables,
      Consumer<CatalogTransaction> otherChanges) {
    for (int tryCount = 1; ; tryCount++) {
      changes.forEach((name, change) -> prepareReplacement(name, change, tables.get(name)));
      boolean isLastTry = tryCount == MAXIMUM_TRY_COUNT;
      try {
        WorkMeter.getCurrent()
            .runBlocking(
                () ->
                    saved.store.commitChanges(
                        transaction -> {
                          writeEntries(transaction, isLastTry);
                          otherChanges.accept(transaction);
                        }));
        return;
      } catch (OutdatedVersionException _) {
        // The next try applies the change to the newer version, or reports the conflict.
      }
    }
  }

  static SqlException createConflict(RelationName name) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE, "table \"" + name + "\" was changed concurrently")
        .withHint("Retry the transaction.");
  }

  private void prepareReplacement(
      RelationName name, SavedChange change, @Nullable CreatedTable table) {
    SavedTables.Snapshot snapshot = saved.getSnapshot();
    StoredTable current = snapshot.entries().get(TableDefinition.quoteName(name));
    if (replacements.get(name) instanceof Replacement prepared
        && isSameVersion(prepared.change().expected(), current)) {
      return;
    }
    CreatedTable written = table;
    if (table != null && change.isAppendOnly()) {
      written = appendTo(saved.findTable(snapshot, name), table, change.kind());
    } else if (!isSameVersion(change.expected(), current)) {
      if (session.isScheduled() || !isOnlyRefreshed(change.expected(), current)) {
        throw createConflict(name);
      }
      if (table != null && table.changedAt() != null) {
        written = adoptRows(Objects.requireNonNull(saved.findTable(snapshot, name)), table);
      }
    }
    replacements.put(
        name,
        new Replacement(
            new SavedChange(current, change.kind()),
            written == null
                ? null
                : StoredTable.convertTable(
                    written,
                    FileLayout.writeFiles(saved.requireWorkspace(), written),
                    snapshot.users(),
                    session.isScheduled())));
  }

  /** A user cannot coordinate with the schedule, so its refreshes are no conflicts. */
  private static boolean isOnlyRefreshed(
      @Nullable StoredTable expected, @Nullable StoredTable current) {
    return expected != null
        && current != null
        && expected.userVersion().equals(current.userVersion());
  }

  /** Returns the rows of {@code refreshed} under the definition of {@code altered}. */
  private static CreatedTable adoptRows(CreatedTable refreshed, CreatedTable altered) {
    TableDefinition definition = altered.definition();
    // The refreshed rows were not validated against a new column type or key.
    if (!refreshed.definition().columns().equals(definition.columns())
        || !refreshed.definition().listKeys().containsAll(definition.listKeys())) {
      throw createConflict(definition.name());
    }
    return refreshed.withDefinition(definition);
  }

  /** Adds the rows that {@code table} has gained in this transaction to {@code current}. */
  private CreatedTable appendTo(
      @Nullable CreatedTable current, CreatedTable table, SavedChange.Kind kind) {
    StoredTable origin = Objects.requireNonNull(table.origin());
    Map<String, Long> startSequences = origin.sequences();
    boolean hasUsedSequences = !table.sequences().equals(startSequences);
    if (current == null
        || !current.definition().equals(table.definition())
        || (hasUsedSequences && !current.sequences().equals(startSequences))) {
      throw createConflict(table.definition().name());
    }
    if (hasUsedSequences) {
      current.sequences().putAll(table.sequences());
    }
    // The statements have checked the keys against the files of their own version.
    List<Segment> uncheckedFiles = new ArrayList<>(current.segments());
    Set<StoredFile> checkedFiles = Set.copyOf(origin.files());
    uncheckedFiles.removeIf(segment -> checkedFiles.contains(((FileSegment) segment).file()));
    // A statement has already reported its rows, so the commit cannot skip one.
    if (!uncheckedFiles.isEmpty()
        && !new RowValidator(session, table.definition(), _ -> "")
            .findConflicts(
                List.copyOf(table.listLocalSegments()),
                uncheckedFiles,
                _ -> kind == SavedChange.Kind.CONDITIONAL_APPEND)
            .isEmpty()) {
      throw createConflict(table.definition().name());
    }
    List<Segment> segments = new ArrayList<>(current.segments());
    segments.addAll(Objects.requireNonNull(appends.get(table.definition().name())));
    return current.withSegments(segments);
  }

  private void writeEntries(CatalogTransaction transaction, boolean isLastTry) {
    Map<String, StoredTable> before = transaction.getEntries(StoredTable.SECTION);
    Map<String, StoredTable> after = new HashMap<>(before);
    Set<String> newFileNames = new HashSet<>();
    Set<String> oldFileNames = new HashSet<>();
    replacements.forEach(
        (name, replacement) -> {
          String key = TableDefinition.quoteName(name);
          StoredTable expected = replacement.change().expected();
          if (!isSameVersion(expected, before.get(key))) {
            throw isLastTry ? createConflict(name) : new OutdatedVersionException();
          }
          if (expected != null) {
            expected.files().forEach(file -> oldFileNames.add(file.name()));
          }
          if (replacement.next() instanceof StoredTable next) {
            next.files().forEach(file -> newFileNames.add(file.name()));
            transaction.putEntry(StoredTable.SECTION, key, next);
            after.put(key, next);
            new DeclaredSchemas(saved.store).addSchema(transaction, name.schema());
          } else {
            transaction.removeEntry(StoredTable.SECTION, key);
            after.remove(key);
          }
        });
    requireDistinctNames(after.keySet(), transaction.getEntries(StoredView.SECTION).keySet());
    requireDependencies(after, transaction.getEntries(StoredView.SECTION).values());
    if (replacements.values().stream().anyMatch(replacement -> replacement.next() != null)) {
      saved
          .requireWorkspace()
          .requireUnexpired(transaction, Sets.difference(newFileNames, oldFileNames));
      checkQuotas(before.values(), after.values());
    }
  }

  /** One transaction can drop or rename a table while another creates a view of it. */
  private void requireDependencies(
      Map<String, StoredTable> tables, Collection<StoredView> committedViews) {
    Map<RelationName, View.Creation> creations = new HashMap<>();
    committedViews.forEach(
        view -> creations.put(new RelationName(view.schema(), view.name()), view.creation()));
    viewChanges.forEach(
        (name, view) -> creations.compute(name, (_, _) -> view.map(View::creation).orElse(null)));
    creations.keySet().removeIf(SessionViews::isTemporary);
    for (StoredTable table : tables.values()) {
      if (table.materialization() instanceof Materialization query) {
        creations.put(new RelationName(table.schema(), table.name()), query.creation());
      }
    }
    creations.forEach(
        (dependent, creation) -> {
          for (View.Dependency dependency : creation.dependencies()) {
            RelationName name = new RelationName(dependency.schema(), dependency.name());
            if (dependency.tableId() instanceof String id
                && !(tables.get(TableDefinition.quoteName(name)) instanceof StoredTable table
                    && table.id().equals(id))
                && (replacements.containsKey(name)
                    || replacements.containsKey(dependent)
                    || viewChanges.containsKey(dependent))) {
              throw createConflict(name);
            }
          }
        });
  }

  /** Concurrent transactions can create a table and a view of one name. */
  private void requireDistinctNames(Set<String> tableKeys, Set<String> committedViewKeys) {
    for (RelationName name : Sets.union(replacements.keySet(), viewChanges.keySet())) {
      String key = TableDefinition.quoteName(name);
      boolean hasView =
          viewChanges.get(name) instanceof Optional<View> view
              ? view.isPresent()
              : committedViewKeys.contains(key);
      if (hasView && tableKeys.contains(key)) {
        throw createConflict(name);
      }
    }
  }

  private void checkQuotas(Collection<StoredTable> before, Collection<StoredTable> after) {
    UserDirectory users = saved.getSnapshot().users();
    OwnerQuota<StoredTable> fileQuota =
        new OwnerQuota<>(
            "table files (workspace.user_size)",
            StoredTable::countFileBytes,
            saved.requireWorkspace().getUserByteLimit(),
            SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    for (OwnerQuota<StoredTable> quota : List.of(fileQuota, ENTRY_QUOTA)) {
      quota.checkChange(before, after, table -> table.resolveOwner(users));
    }
  }

  private static boolean isSameVersion(@Nullable StoredTable first, @Nullable StoredTable second) {
    return first == null
        ? second == null
        : (second != null && first.version().equals(second.version()));
  }
}
