package dev.shunter.connector.lake;

import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.connector.lake.snapshot.LakeSnapshot;
import dev.shunter.connector.lake.snapshot.ListedObjects;
import dev.shunter.connector.lake.snapshot.ListingKey;
import dev.shunter.connector.lake.snapshot.ListingKey.Directory;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.connector.lake.table.DataPaths;
import dev.shunter.connector.lake.table.LogEntry;
import dev.shunter.connector.lake.table.TableEntries;
import dev.shunter.connector.lake.table.TableFiles;
import dev.shunter.connector.lake.table.TableHandle;
import dev.shunter.connector.lake.table.TableHandle.ColumnOrigin;
import dev.shunter.connector.lake.table.TypeWidening;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the files that a fragment's predicate does not exclude by their paths. */
final class FileFinder {
  /** A request costs about as much as listing this many directories within another request. */
  private static final int DIRECTORIES_PER_REQUEST = 6;

  private final LakeFragment fragment;
  private final ZoneTest zoneTest;
  private final EvaluationContext context;

  FileFinder(LakeFragment fragment, ZoneTest zoneTest, EvaluationContext context) {
    this.fragment = fragment;
    this.zoneTest = zoneTest;
    this.context = context;
  }

  /** Returns the listings that {@code fragments} need whatever the values in their predicates. */
  static Set<ListingKey> findCertainKeys(List<PlanNode> fragments) {
    Set<ListingKey> keys = new HashSet<>();
    List<PlanNode> nodes = new ArrayList<>();
    fragments.forEach(fragment -> Plans.visitAll(fragment, nodes::add));
    for (PlanNode node : nodes) {
      if (node instanceof PlanNode.Scan scan
          && scan.table().handle() instanceof TableHandle table
          && (table.log() != null || table.listingNames().isEmpty())) {
        keys.add(createTableKey(table));
      }
    }
    return keys;
  }

  /** Returns the listing that names all files of {@code table}. */
  static ListingKey createTableKey(TableHandle table) {
    return table.log() == null
        ? createWholeKey(table.prefix())
        : new ListingKey.Log(table.prefix(), table.log());
  }

  /** Tests whether {@link #findFiles} can avoid a listing of the whole table. */
  static boolean canNarrowListings(LakeFragment fragment) {
    return !needsAllFiles(fragment) && hasListingCondition(fragment, Set.of());
  }

  /** Returns the files in path order. */
  List<DataFile> findFiles(LakeSnapshot snapshot, TableFiles tableFiles, ReadScope scope) {
    TableHandle handle = fragment.getHandle();
    Stream<DataFile> files =
        handle.log() == null
            ? walkDirectories(snapshot, tableFiles, scope).stream()
            : snapshot
                .pinListings(List.of(createTableKey(handle)))
                .getFirst()
                .getEntries(fragment.getTable(), true, tableFiles, scope)
                .files()
                .stream()
                .filter(this::canMatch);
    return files.sorted(Comparator.comparing(file -> file.object().path())).toList();
  }

  /**
   * Descends level by level, and tests the names of the directories that exist. Constructing a name
   * from the predicate would miss other spellings, and files outside the usual layout.
   */
  private List<DataFile> walkDirectories(
      LakeSnapshot snapshot, TableFiles tableFiles, ReadScope scope) {
    List<DataFile> files = new ArrayList<>();
    Directory wholeKey = createWholeKey(fragment.getHandle().prefix());
    Set<TableColumn> unverifiedColumns = new HashSet<>(fragment.getScannedColumns());
    List<Directory> keys = List.of(createKey(fragment.getHandle().prefix(), Set.of(), snapshot));
    boolean hasListedWholeTable = false;
    while (!keys.isEmpty()) {
      List<ListedObjects> listings = snapshot.pinListings(addPredictedKeys(keys, snapshot));
      List<Directory> nextKeys = new ArrayList<>();
      for (int index = 0; index < keys.size(); index++) {
        Directory key = keys.get(index);
        if (key.prefix().equals(fragment.getHandle().prefix()) && listings.get(index).isEmpty()) {
          throw new SqlException(
              SqlState.UNDEFINED_TABLE, "table " + fragment.getTable() + " was removed or moved");
        }
        TableEntries entries =
            getEntries(listings.get(index), key.equals(wholeKey), tableFiles, scope);
        hasListedWholeTable |= key.equals(wholeKey);
        unverifiedColumns.removeAll(entries.storedColumns());
        List<Directory> innerKeys = findInnerKeys(key, entries, snapshot);
        nextKeys.addAll(innerKeys);
        if (!innerKeys.contains(new Directory(key.prefix(), true))) {
          entries.files().stream().filter(this::canMatch).forEach(files::add);
        }
      }
      keys = nextKeys;
    }
    ColumnOrigin origin = fragment.getHandle().columnOrigin();
    if (hasListedWholeTable || origin == ColumnOrigin.DECLARATION) {
      return files;
    }
    Table table = fragment.getTable();
    if (needsAllFiles(fragment)) {
      rejectNewColumn(!tableFiles.readCurrentColumns(table, scope).equals(table.columns()));
    } else if (!files.isEmpty()) {
      tableFiles.verifyColumns(table, unverifiedColumns, scope);
    }
    return files;
  }

  /** Throws HV000 if {@code listing} shows that the scanned columns are outdated. */
  private TableEntries getEntries(
      ListedObjects listing, boolean isWholeTable, TableFiles tableFiles, ReadScope scope) {
    TableEntries entries = listing.getEntries(fragment.getTable(), isWholeTable, tableFiles, scope);
    rejectNewColumn(entries.hasNewColumn());
    return entries;
  }

  /** A scan of all columns may stand for {@code *}. */
  private void rejectNewColumn(boolean hasNewColumn) {
    if (hasNewColumn
        && (fragment.readsAllColumns()
            || fragment.getHandle().columnOrigin() == ColumnOrigin.ALL_FILES)) {
      throw new SqlException(
          SqlState.FDW_ERROR,
          "table " + fragment.getTable() + " has a new column; repeat the query");
    }
  }

  private static Directory createWholeKey(String prefix) {
    return new Directory(prefix, DataPaths.isDirectory(DataPaths.removePatterns(prefix)));
  }

  /** Appends the listings that earlier ones led to, so that all levels are listed concurrently. */
  private List<Directory> addPredictedKeys(List<Directory> keys, LakeSnapshot snapshot) {
    List<Directory> allKeys = new ArrayList<>(keys);
    for (int index = 0; index < allKeys.size(); index++) {
      Directory key = allKeys.get(index);
      if (!snapshot.getPinnedKeys().contains(key)
          && snapshot.findPreviousEntries(key, fragment.getTable())
              instanceof TableEntries entries) {
        allKeys.addAll(findInnerKeys(key, entries, snapshot));
      }
    }
    return allKeys;
  }

  /** Returns the listings that cover the matching subdirectories which {@code key} omits. */
  private List<Directory> findInnerKeys(
      Directory key, TableEntries entries, LakeSnapshot snapshot) {
    if (key.isRecursive()) {
      return List.of();
    }
    List<DataFile> directories =
        entries.directories().stream()
            .filter(
                directory -> !directory.object().path().equals(key.prefix()) && canMatch(directory))
            .toList();
    // Only the files of one listing are compared with each other.
    if (directories.stream().map(DataFile::removePadding).distinct().count()
        < directories.stream().map(DataFile::partitionValues).distinct().count()) {
      return List.of(new Directory(key.prefix(), true));
    }
    List<Directory> keys =
        directories.stream()
            .map(
                directory ->
                    createKey(
                        directory.object().path(), directory.partitionValues().keySet(), snapshot))
            .toList();
    return keys.size()
            > Math.max(
                DIRECTORIES_PER_REQUEST, entries.directories().size() / DIRECTORIES_PER_REQUEST)
        ? List.of(new Directory(key.prefix(), true))
        : keys;
  }

  private Directory createKey(String prefix, Set<String> decidedNames, LakeSnapshot snapshot) {
    Directory recursiveKey = createWholeKey(prefix);
    return !snapshot.isFree(recursiveKey) && hasListingCondition(fragment, decidedNames)
        ? new Directory(prefix, false)
        : recursiveKey;
  }

  private static boolean hasListingCondition(LakeFragment fragment, Set<String> decidedNames) {
    Set<String> listingNames = fragment.getHandle().listingNames();
    return !listingNames.isEmpty()
        && fragment.getPredicate().getConjuncts().stream()
            .flatMap(conjunct -> conjunct.inputs().stream())
            .map(column -> fragment.getTableColumn(column).name())
            .anyMatch(name -> listingNames.contains(name) && !decidedNames.contains(name));
  }

  /** Tests whether a file in any partition can change the columns that {@code fragment} reads. */
  private static boolean needsAllFiles(LakeFragment fragment) {
    ColumnOrigin origin = fragment.getHandle().columnOrigin();
    return origin == ColumnOrigin.ALL_FILES
        || (origin == ColumnOrigin.LISTED_FILES
            && (fragment.readsAllColumns()
                || fragment.getScannedColumns().stream()
                    .anyMatch(
                        column ->
                            TypeWidening.changesValues(column.type())
                                && !fragment.getHandle().listingNames().contains(column.name()))));
  }

  /** Tests, without I/O, whether {@code file} can hold a row that passes the predicate. */
  boolean canMatch(DataFile file) {
    if (file.logEntry() instanceof LogEntry entry) {
      return zoneTest.canMatch(column -> entry.getRange(fragment.getTableColumn(column)));
    }
    if (file.partitionValues().isEmpty()) {
      return true;
    }
    if (!zoneTest.canMatch(
        column ->
            fragment.isPartitionValue(file, column)
                ? ValueRange.createConstant(
                    file.parsePartitionValue(fragment.getTableColumn(column)))
                : ValueRange.UNKNOWN)) {
      return false;
    }
    for (ScanPredicate.Conjunct conjunct : fragment.getPredicate().getConjuncts()) {
      if (conjunct.isDecidedByPartition(file, fragment)) {
        List<Vector> values =
            conjunct.inputs().stream()
                .map(fragment::getTableColumn)
                .map(
                    column ->
                        ColumnSource.createConstantVector(
                            column.type(), file.parsePartitionValue(column), 1))
                .toList();
        if (conjunct.retainMatches(values, new int[1], 1, context) == 0) {
          return false;
        }
      }
    }
    return true;
  }
}
