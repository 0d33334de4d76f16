package dev.shunter.connector.lake.table;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the files of a plain table give it other columns than at its discovery. Thread-safe.
 */
final class SchemaChanges {
  /** A file that stores a column with exactly its type, and its last readable schema. */
  record DefiningFile(DataFile file, Summary summary) {}

  private final ObjectStore store;
  private final FileSummaries summaries;
  private final UnfinishedFiles unfinishedFiles;

  /** By table prefix, one file for each column. */
  private final Map<String, Map<TableColumn, DefiningFile>> definingFiles =
      new ConcurrentHashMap<>();

  /** By table prefix, the files whose footer the last discovery could not read. */
  private final Map<String, Set<StoredObject>> unreadableObjects = new ConcurrentHashMap<>();

  SchemaChanges(ObjectStore store, FileSummaries summaries, UnfinishedFiles unfinishedFiles) {
    this.store = store;
    this.summaries = summaries;
    this.unfinishedFiles = unfinishedFiles;
  }

  void recordDiscovery(String prefix, Map<DataFile, Summary> files) {
    definingFiles.put(prefix, findDefiningFiles(files));
    unreadableObjects.put(
        prefix,
        Maps.filterValues(files, summary -> summary.failure() != null).keySet().stream()
            .map(DataFile::object)
            .collect(Collectors.toSet()));
  }

  /** Keeps the entries of the columns that {@code files} lack, for a concurrent discovery. */
  void updateDefiningFiles(String prefix, Map<DataFile, Summary> files) {
    definingFiles.merge(
        prefix,
        findDefiningFiles(files),
        (previous, current) -> {
          previous.forEach(current::putIfAbsent);
          return current;
        });
  }

  /**
   * Returns {@code files} with the last readable summary of each defining file that has no readable
   * footer, or is among {@code objects} and was just truncated. Such a file changes no column.
   */
  Map<DataFile, Summary> restoreListedSummaries(
      String prefix, List<StoredObject> objects, Map<DataFile, Summary> files) {
    Map<String, Summary> previousSummaries = new HashMap<>();
    for (DefiningFile entry : definingFiles.getOrDefault(prefix, Map.of()).values()) {
      previousSummaries.put(entry.file().object().path(), entry.summary());
    }
    Map<String, DataFile> filesByPath =
        Maps.uniqueIndex(files.keySet(), file -> file.object().path());
    Map<DataFile, Summary> restoredFiles = new LinkedHashMap<>();
    for (StoredObject object : objects) {
      DataFile file = filesByPath.get(object.path());
      Summary summary = file == null ? null : files.get(file);
      if (previousSummaries.get(object.path()) instanceof Summary previous
          && (summary == null ? isTruncated(object) : summary.failure() != null)) {
        restoredFiles.put(DataFile.parsePath(object, prefix), previous);
      } else if (file != null && summary != null) {
        restoredFiles.put(file, summary);
      }
    }
    return restoredFiles;
  }

  /**
   * As {@link #restoreListedSummaries}, and with the removed defining files if a new file cannot be
   * read: it may be the successor of one, under another name.
   */
  Map<DataFile, Summary> restoreSummaries(
      String prefix, List<StoredObject> objects, Map<DataFile, Summary> files) {
    Map<DataFile, Summary> restoredFiles = restoreListedSummaries(prefix, objects, files);
    Set<String> paths =
        files.keySet().stream().map(file -> file.object().path()).collect(Collectors.toSet());
    Set<StoredObject> oldObjects = unreadableObjects.getOrDefault(prefix, Set.of());
    if (Maps.filterValues(restoredFiles, summary -> summary.failure() != null).keySet().stream()
        .map(DataFile::object)
        .anyMatch(
            object -> !oldObjects.contains(object) || unfinishedFiles.canHaveWriter(object))) {
      for (DefiningFile entry : definingFiles.getOrDefault(prefix, Map.of()).values()) {
        if (!paths.contains(entry.file().object().path())) {
          restoredFiles.putIfAbsent(entry.file(), entry.summary());
        }
      }
    }
    return restoredFiles;
  }

  /** Tests whether no defining file of {@code columns} is removed or has lost its column. */
  boolean hasDefiningFiles(String prefix, Set<TableColumn> columns, ReadScope scope) {
    Map<TableColumn, DefiningFile> entries = definingFiles.getOrDefault(prefix, Map.of());
    Map<String, Set<TableColumn>> columnsByPath = new HashMap<>();
    for (TableColumn column : columns) {
      if (entries.get(column) instanceof DefiningFile entry) {
        columnsByPath
            .computeIfAbsent(entry.file().object().path(), _ -> new HashSet<>())
            .add(column);
      }
    }
    return columnsByPath.entrySet().stream()
        .allMatch(
            entry ->
                store.listObjects(entry.getKey(), false).stream()
                    .anyMatch(
                        object ->
                            object.path().equals(entry.getKey())
                                && canStoreColumns(
                                    DataFile.parsePath(object, prefix), entry.getValue(), scope)));
  }

  private boolean canStoreColumns(DataFile file, Set<TableColumn> columns, ReadScope scope) {
    if (file.object().size() <= 0) {
      return isTruncated(file.object());
    }
    return summaries.summarizeFiles(List.of(file), scope).values().stream()
        .allMatch(
            summary ->
                summary.failure() != null || Set.copyOf(summary.columns()).containsAll(columns));
  }

  private boolean isTruncated(StoredObject object) {
    return object.size() == 0 && unfinishedFiles.canHaveWriter(object);
  }

  static Map<TableColumn, DefiningFile> findDefiningFiles(Map<DataFile, Summary> files) {
    Map<TableColumn, DefiningFile> entries = new HashMap<>();
    Set<Summary> visitedSummaries = Sets.newIdentityHashSet();
    files.forEach(
        (file, summary) -> {
          if (visitedSummaries.add(summary)) {
            summary
                .columns()
                .forEach(column -> entries.putIfAbsent(column, new DefiningFile(file, summary)));
          }
        });
    return entries;
  }

  /** Throws HV000 if one of {@code files}, which are a part of {@code table}, widens a column. */
  static void rejectWiderColumns(Table table, Map<DataFile, Summary> files) {
    Map<String, Type> storedTypes =
        TableSchemas.mergeColumns(Maps.filterValues(files, Summary::hasRows));
    for (TableColumn column : table.columns()) {
      Type storedType = storedTypes.getOrDefault(column.name(), Type.UNKNOWN);
      if (TypeWidening.findCommonType(column.type(), storedType) instanceof Type commonType
          && !commonType.equals(column.type())) {
        throw createFailure(column, storedType);
      }
    }
  }

  /** Throws HV000 if one of {@code newNames} may hold the values of a column of {@code table}. */
  static void rejectRespelledColumns(Table table, Set<String> newNames) {
    for (String name : newNames) {
      if (table.columns().stream().anyMatch(column -> column.name().equalsIgnoreCase(name))) {
        throw new UnservedTableException(
            "its schema has changed: the new column \"%s\" differs from another only in case; repeat the query"
                .formatted(name));
      }
    }
  }

  /**
   * Throws HV000 unless {@code currentColumns} include every column of {@code table} with its type.
   */
  static void rejectChangedColumns(Table table, List<TableColumn> currentColumns) {
    Map<String, Type> currentTypes =
        currentColumns.stream().collect(Collectors.toMap(TableColumn::name, TableColumn::type));
    for (TableColumn column : table.columns()) {
      if (!column.type().equals(currentTypes.get(column.name()))) {
        throw createFailure(column, currentTypes.get(column.name()));
      }
    }
  }

  private static UnservedTableException createFailure(
      TableColumn column, @Nullable Type storedType) {
    return new UnservedTableException(
        "its schema has changed: column \"%s\" has type %s, but %s; repeat the query"
            .formatted(
                column.name(),
                column.type(),
                storedType == null ? "no file stores it" : "the lake stores it as " + storedType));
  }
}
