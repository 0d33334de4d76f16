package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.FactRecordingConnector.Facts;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Selects a table's data files from a listing. Discovery and queries apply the same rules, so a
 * change of layout or schema is noticed by the first query that lists it.
 */
public final class TableFiles {
  private static final Pattern COMMIT_MARKER = Pattern.compile("(.*/|)_(started|committed)_(\\d+)");

  private final LakeLayout layout;
  private final ObjectStore store;
  private final FileSummaries summaries;
  private final TableVersions versions;
  private final UnfinishedFiles unfinishedFiles;
  private final SchemaChanges schemaChanges;
  private final FileExclusions exclusions;

  public TableFiles(
      LakeLayout layout,
      ObjectStore store,
      FileSummaries summaries,
      UnfinishedFiles unfinishedFiles,
      TableVersions versions) {
    this.versions = versions;
    this.layout = layout;
    this.store = store;
    schemaChanges = new SchemaChanges(store, summaries, unfinishedFiles);
    exclusions = new FileExclusions(layout);
    this.summaries = summaries;
    this.unfinishedFiles = unfinishedFiles;
  }

  /** Tests whether an object that {@code prefix} covers can affect which files are selected. */
  public static boolean isSignificant(StoredObject object, String prefix) {
    return !DataPaths.isHidden(object.path().substring(DataPaths.removeStem(prefix).length()))
        || TableFormat.findRoot(object.path()) != null
        || COMMIT_MARKER.matcher(object.path()).matches();
  }

  static void requireReadable(StoredObject object) {
    if (object.size() < 0) {
      throw new UnservedTableException(
          "\"" + object.path() + "\" cannot be read: " + object.version());
    }
  }

  /**
   * Interprets a listing of all or a part of {@code table}.
   *
   * @throws SqlException HV000, on which the server reads the tables again, if the listing
   *     contradicts {@code table}
   */
  public TableEntries selectEntries(
      Table table, List<StoredObject> objects, boolean isWholeTable, ReadScope scope) {
    TableHandle handle = (TableHandle) requireNonNull(table.handle());
    try {
      if (handle.log() == null) {
        return selectPlainEntries(table, handle, objects, isWholeTable, scope);
      }
      TableVersion version = versions.getVersion(handle.log(), objects, scope);
      if (!version.columns().equals(table.columns())) {
        throw new UnservedTableException("its schema has changed; repeat the query");
      }
      return new TableEntries(version.files(), List.of(), false, Set.of(), false);
    } catch (UnservedTableException e) {
      throw createFailure(table, e);
    }
  }

  /**
   * Throws HV000 if one of {@code columns}, which no file in a query's listings stores with exactly
   * its type, has vanished or narrowed. Reads no rows, so it needs no snapshot and awaits no
   * writer.
   */
  public void verifyColumns(Table table, Set<TableColumn> columns, ReadScope scope) {
    String prefix = ((TableHandle) requireNonNull(table.handle())).prefix();
    if (!schemaChanges.hasDefiningFiles(prefix, columns, scope)) {
      List<TableColumn> _ = readCurrentColumns(table, scope);
    }
  }

  /**
   * Lists the whole of {@code table}, and returns the columns that its files give it. Throws HV000
   * unless they include each of its columns with its type. Needs no snapshot either.
   */
  public List<TableColumn> readCurrentColumns(Table table, ReadScope scope) {
    String prefix = ((TableHandle) requireNonNull(table.handle())).prefix();
    try {
      List<StoredObject> objects =
          DataPaths.removePendingReplacements(DataPaths.listCoveredObjects(store, prefix));
      Map<DataFile, Summary> files =
          schemaChanges.restoreSummaries(prefix, objects, selectFiles(prefix, objects, scope));
      List<TableColumn> columns = TableSchemas.deriveColumns(files);
      SchemaChanges.rejectChangedColumns(table, columns);
      schemaChanges.updateDefiningFiles(prefix, files);
      return columns;
    } catch (UnservedTableException e) {
      throw createFailure(table, e);
    }
  }

  /** Returns the files of the plain table at {@code prefix} that another planner has listed. */
  public List<DataFile> resolveFiles(String prefix, Set<StoredObject> objects, ReadScope scope) {
    List<DataFile> files =
        objects.stream().map(object -> DataFile.parsePath(object, prefix)).toList();
    return files.stream().anyMatch(file -> file.partitionValues().containsValue(DataFile.NULL_TEXT))
        ? List.copyOf(summaries.summarizeFiles(files, scope).keySet())
        : files;
  }

  private static SqlException createFailure(Table table, UnservedTableException cause) {
    return new SqlException(
        SqlState.FDW_ERROR, "cannot read table " + table + ": " + cause.getMessage(), cause);
  }

  SchemaChanges getSchemaChanges() {
    return schemaChanges;
  }

  void setExclusionTest(Predicate<String> test) {
    exclusions.setTest(test);
  }

  public void setFacts(Facts facts) {
    exclusions.setFacts(facts);
  }

  TableVersions getVersions() {
    return versions;
  }

  private TableEntries selectPlainEntries(
      Table table,
      TableHandle handle,
      List<StoredObject> listing,
      boolean isWholeTable,
      ReadScope scope) {
    String prefix = handle.prefix();
    List<StoredObject> objects =
        DataPaths.removeStem(prefix).equals(prefix)
            ? listing
            : listing.stream()
                .filter(object -> DataPaths.isCovered(object.path(), prefix))
                .toList();
    boolean isStable =
        objects.stream().allMatch(object -> object.isDirectory() || store.hasStableVersion(object));
    Map<DataFile, Summary> files = selectFiles(prefix, objects, scope);
    rejectExcludedFiles(prefix, files.keySet());
    rejectOtherStems(table.name(), handle, selectParquetFiles(files));
    rejectConflicts(table.name(), prefix, handle.stem(), files, () -> listFiles(prefix), scope);
    for (StoredObject object : objects) {
      if (!DataPaths.isFileCandidate(object)
          && !object.isDirectory()
          && DataPaths.hasDataName(object)
          && layout.findTablePrefix(object.path()) != null) {
        unfinishedFiles.awaitWriter(object, scope);
      }
    }
    if (files.isEmpty() && !DataPaths.removeStem(prefix).equals(prefix)) {
      throw new UnservedTableException("its files were removed or renamed");
    }
    if (DataPaths.hasPatterns(prefix)) {
      rejectUnselectedFiles(table.name(), prefix, listing);
    } else if (objects.size() < listing.size()) {
      isStable &= verifyOtherStems(table.name(), prefix, listing, scope);
    }
    Set<String> newNames = new HashSet<>();
    files.forEach(
        (file, summary) -> {
          if (summary.failure() instanceof SnapshotChangedException change) {
            if (unfinishedFiles.canHaveWriter(file.object())) {
              unfinishedFiles.awaitWriter(file.object(), scope);
            }
            throw change;
          } else if (summary.hasFailed(ParquetFile.INCOMPLETE_STATE)) {
            unfinishedFiles.awaitWriter(file.object(), scope);
          } else if (!Collections.disjoint(summary.independentNames(), handle.listingNames())) {
            throw new UnservedTableException(
                "directories define the columns %s, but \"%s\" stores values of %s that may differ; rewrite the file, or set the table's partitioned_by to a list without them"
                    .formatted(
                        handle.listingNames(), file.object().path(), summary.independentNames()));
          } else if (!Collections.disjoint(summary.independentNames(), handle.partitionNames())
              || !fitsPartitionTypes(file, table)) {
            throw new SqlException(
                SqlState.FDW_ERROR,
                "the schema of table %s has changed: the partition values of \"%s\" have another type, or differ from its stored values"
                    .formatted(table, file.object().path()));
          }
          summary.columns().forEach(column -> newNames.add(column.name()));
          newNames.addAll(file.partitionValues().keySet());
        });
    table.columns().forEach(column -> newNames.remove(column.name()));
    if (!layout.isDeclared(prefix)
        && handle.columnOrigin() != TableHandle.ColumnOrigin.DECLARATION) {
      SchemaChanges.rejectRespelledColumns(table, newNames);
    }
    boolean hasNewColumn = !newNames.isEmpty();
    if (handle.columnOrigin() == TableHandle.ColumnOrigin.DECLARATION) {
      hasNewColumn = false;
    } else if (isWholeTable
        && !files.isEmpty()
        && files.values().stream().allMatch(summary -> summary.failure() == null)) {
      List<TableColumn> currentColumns = TableSchemas.deriveColumns(files);
      SchemaChanges.rejectChangedColumns(table, currentColumns);
      hasNewColumn = !currentColumns.equals(table.columns());
    } else {
      SchemaChanges.rejectWiderColumns(table, files);
    }
    List<DataFile> directories =
        objects.stream()
            .filter(object -> object.isDirectory() && layout.findTablePrefix(object.path()) != null)
            .map(object -> DataFile.parsePath(object, handle.prefix()))
            // A directory without usable values is never pruned, and may turn out to be empty.
            .map(
                directory ->
                    fitsPartitionTypes(directory, table) && !hasAmbiguousNull(directory, table)
                        ? directory
                        : new DataFile(directory.object(), Map.of(), null))
            .toList();
    return new TableEntries(
        List.copyOf(files.keySet()),
        directories,
        hasNewColumn,
        Set.copyOf(SchemaChanges.findDefiningFiles(files).keySet()),
        !isStable
            || files.values().stream()
                .anyMatch(summary -> summary.hasFailed(SqlState.INSUFFICIENT_PRIVILEGE)));
  }

  /**
   * Throws if a file of another stem in {@code listing} may belong to the table at {@code prefix}.
   * Returns false if the result can change without the listing.
   */
  private boolean verifyOtherStems(
      String tableName, String prefix, List<StoredObject> listing, ReadScope scope) {
    String directory = DataPaths.removeStem(prefix);
    String stem = requireNonNull(DataPaths.findStem(prefix));
    Map<String, StoredObject> currentObjects =
        Maps.uniqueIndex(store.listObjects(directory, true), StoredObject::path);
    // A file that has vanished since the listing counts as empty.
    StemGroups groups =
        groupByStem(
            directory,
            listing.stream()
                .map(object -> currentObjects.getOrDefault(object.path(), object))
                .toList(),
            scope);
    groups.rejectRelatedStems(tableName, stem);
    List<StoredObject> unreadableObjects = groups.findUnreadableRelatedFiles(stem);
    if (!unreadableObjects.isEmpty()) {
      unfinishedFiles.awaitWriter(unreadableObjects.getFirst(), scope);
      throw groups.createConflict(
          tableName, stem, unreadableObjects, "has a similar name and no readable footer");
    }
    return !groups.hasUnreadableFile();
  }

  /**
   * Throws for a file that no declaration selects, and whose own table would have the name that
   * {@code prefix} has taken. Patterns may omit a file with a suffix such as {@code .bak}.
   */
  private void rejectUnselectedFiles(String tableName, String prefix, List<StoredObject> listing) {
    for (StoredObject object : listing) {
      if (!object.isDirectory()
          && DataPaths.hasDataName(object)
          && FileName.parseName(object.getFileName()).suffix().isEmpty()
          && layout.findTablePrefix(object.path()) instanceof String owner
          && !layout.isDeclared(owner)
          && (layout.getStemTableName(owner, object).equals(tableName)
              || (layout.getTableName(owner).equals(tableName)
                  && (!owner.equals(DataPaths.removeStem(prefix))
                      || FileStems.hasStem(owner, DataFile.parsePath(object, owner), ""))))) {
        throw new UnservedTableException(
            "\"%s\" may belong to it, but no declaration selects that file; add its name to tables.%s.files, or declare %s"
                .formatted(
                    object.path(),
                    tableName,
                    new Declarations().addInnerTable(List.of(object), List.of())));
      }
    }
  }

  /** Groups the Parquet files among {@code objects} that are neither declared nor excluded. */
  StemGroups groupByStem(String directory, List<StoredObject> objects, ReadScope scope) {
    List<DataFile> candidates =
        objects.stream()
            .filter(
                object ->
                    object.size() >= 0
                        && DataPaths.isFileCandidate(object)
                        && layout.findTablePrefix(object.path()) instanceof String owner
                        && !layout.isDeclared(owner)
                        && !exclusions.isExcludedFromOwner(object, owner))
            .map(object -> DataFile.parsePath(object, directory))
            .toList();
    return new StemGroups(
        directory,
        Maps.filterValues(
            summaries.summarizeFiles(
                candidates.stream().filter(file -> !DataPaths.hasTextName(file.object())).toList(),
                scope),
            summary -> !summary.hasFailed(ParquetFile.OTHER_FORMAT_STATE)),
        candidates);
  }

  /**
   * Throws if two of a table's {@code files} may hold the same rows or different datasets. A
   * declaration states that they are one dataset, and its patterns that none is a copy.
   */
  void rejectConflicts(
      String tableName,
      String prefix,
      @Nullable String commonStem,
      Map<DataFile, Summary> files,
      Supplier<List<StoredObject>> directoryFiles,
      ReadScope scope) {
    if (!DataPaths.isDirectory(DataPaths.removeStem(prefix))) {
      return;
    }
    FileConflicts conflicts =
        new FileConflicts(
            tableName,
            prefix,
            files,
            directoryFiles,
            (file, other) -> summaries.hasEqualFooters(file, other, scope));
    if (store.hasLinks()) {
      conflicts.rejectLinks();
    }
    if (!DataPaths.hasPatterns(prefix)) {
      conflicts.rejectCopies();
    }
    if (!layout.isDeclared(prefix)) {
      conflicts.rejectDifferences(commonStem);
    }
  }

  /** Lists the files in the directory of {@code prefix} that no inner declaration selects. */
  private List<StoredObject> listFiles(String prefix) {
    return layout.selectFiles(prefix, store.listObjects(DataPaths.removeStem(prefix), true));
  }

  /** Tests for a value of which only the footers show whether it is NULL or a text. */
  private static boolean hasAmbiguousNull(DataFile directory, Table table) {
    return directory.partitionValues().containsValue(DataFile.NULL_TEXT)
        && table.columns().stream()
            .anyMatch(
                column ->
                    DataFile.NULL_TEXT.equals(directory.partitionValues().get(column.name()))
                        && !DataFile.isNullValue(DataFile.NULL_TEXT, column.type()));
  }

  private static boolean fitsPartitionTypes(DataFile file, Table table) {
    TableHandle handle = (TableHandle) requireNonNull(table.handle());
    for (TableColumn column : table.columns()) {
      if (handle.partitionNames().contains(column.name())
          && file.partitionValues().get(column.name()) instanceof String value) {
        if (handle.inferredTypes().containsKey(column.name())
            && !TableSchemas.fitsInferredType(value, column.type())) {
          return false;
        }
        try {
          Object _ = file.parsePartitionValue(column);
        } catch (SqlException _) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns the data files among the {@code objects} under a table's prefix, including those whose
   * footer cannot be read, or throws {@link UnservedTableException}.
   */
  Map<DataFile, Summary> selectFiles(
      String prefix, Collection<StoredObject> objects, ReadScope scope) {
    String directory = DataPaths.removeStem(prefix);
    List<StoredObject> ownObjects =
        objects.stream()
            .filter(object -> !layout.isInNestedDeclaration(object.path(), prefix))
            .toList();
    rejectOverwrittenOutput(ownObjects);
    List<DataFile> candidates = new ArrayList<>();
    for (StoredObject object : ownObjects) {
      if (TableFormat.findRoot(object.path()) instanceof TableFormat.Root root) {
        throw root.prefix().length() > directory.length() && !layout.isDeclared(prefix)
            ? new UnservedTableException(
                "\"%s\" holds another table; declare %s"
                    .formatted(
                        root.prefix(),
                        new Declarations()
                            .addPath(layout.getTableName(root.prefix()), root.prefix())))
            : new UnservedTableException(root.format().describeRefusal());
      }
      if (DataPaths.isFileCandidate(object)
          && layout.findTablePrefix(object.path()) != null
          && !DataPaths.isDirectoryMarker(object, ownObjects)) {
        requireReadable(object);
        layout.rejectSecondDeclaration(object.path(), prefix);
        candidates.add(DataFile.parsePath(object, prefix));
      }
    }
    Map<DataFile, Summary> files = summaries.summarizeFiles(candidates, scope);
    List<DataFile> otherFiles =
        List.copyOf(
            Maps.filterEntries(
                    files,
                    entry ->
                        entry.getValue().hasFailed(ParquetFile.OTHER_FORMAT_STATE)
                            && !DataPaths.hasDataName(entry.getKey().object()))
                .keySet());
    otherFiles.forEach(files::remove);
    files.forEach(
        (file, summary) -> {
          if (summary.format() != null) {
            throw new UnservedTableException(summary.format().describeRefusal());
          }
          if (!layout.isDeclared(prefix)) {
            if (summary.mayBeIcebergData()) {
              throw new UnservedTableException(
                  "\"%s\" has field ids, like the data files of Iceberg, which include deleted rows; set iceberg_catalog, or if it is plain Parquet, declare %s"
                      .formatted(file.object().path(), declareTable(prefix, files.keySet())));
            }
            rejectNamedDirectory(prefix, file.object().path(), files.keySet());
          }
        });
    if (!layout.isDeclared(prefix)) {
      OtherFormats.rejectOmittedFile(
          Lists.transform(List.copyOf(files.keySet()), DataFile::object),
          Lists.transform(otherFiles, DataFile::object),
          () -> declareTable(prefix, files.keySet()));
    }
    return files;
  }

  /** Omits the files of other formats, which fail the table that they lie in. */
  static Set<DataFile> selectParquetFiles(Map<DataFile, Summary> files) {
    return Maps.filterValues(files, summary -> !summary.hasFailed(ParquetFile.OTHER_FORMAT_STATE))
        .keySet();
  }

  private static void rejectOtherStems(String tableName, TableHandle handle, Set<DataFile> files) {
    for (DataFile file : files) {
      if (handle.stem() instanceof String stem && !FileStems.hasStem(handle.prefix(), file, stem)) {
        throw new UnservedTableException(
            "the name of \"%s\" differs from those of its other files, so it may be another dataset; %s"
                .formatted(
                    file.object().path(),
                    "to read them as one table, declare "
                        + new Declarations().addPath(tableName, handle.prefix())));
      }
    }
  }

  /** Records that each stem of {@code files}, which are under {@code directory}, is a table. */
  void recordSeparateTables(String directory, Collection<DataFile> files) {
    files.forEach(file -> exclusions.recordSeparateTable(file.object(), directory));
  }

  /** The other files decide whether a file is a table, but must not decide whether it is hidden. */
  void rejectExcludedFiles(String prefix, Set<DataFile> files) {
    String directory = DataPaths.removeStem(prefix);
    if (DataPaths.isDirectory(directory)
        && !layout.isDeclared(prefix)
        && files.stream().anyMatch(file -> exclusions.isExcluded(file.object(), directory))) {
      throw new UnservedTableException(
          "\"%s\" holds a file whose own table name is excluded; declare the paths that are tables under tables"
              .formatted(prefix));
    }
  }

  private void rejectNamedDirectory(String prefix, String path, Set<DataFile> files) {
    String directory = DataPaths.removeStem(prefix);
    for (String name : DataPaths.splitDirectories(path.substring(directory.length()))) {
      directory += name + "/";
      if (!DataPaths.isPartition(name) && !DataPaths.isAnonymous(name)) {
        String innerName = layout.getTableName(directory);
        boolean isNameTaken =
            files.stream()
                .map(file -> layout.getStemTableName(DataPaths.removeStem(prefix), file.object()))
                .anyMatch(innerName::equals);
        throw new UnservedTableException(
            "\"%s\" may be a part of \"%s\" or another table; %s"
                .formatted(
                    directory,
                    DataPaths.removeStem(prefix),
                    Declarations.describeChoice(
                        declareTable(prefix, files),
                        new Declarations()
                            .addPath(innerName + (isNameTaken ? "_2" : ""), directory))));
      }
    }
  }

  private Declarations declareTable(String prefix, Set<DataFile> files) {
    return new Declarations()
        .addTable(
            layout.getTableName(prefix),
            prefix,
            files.stream().map(DataFile::object).toList(),
            DataPaths.findStem(prefix) == null ? List.of() : listFiles(prefix));
  }

  /** Databricks leaves replaced and uncommitted files in place, and lists the valid ones. */
  private static void rejectOverwrittenOutput(List<StoredObject> objects) {
    Map<String, String> committedIds = new HashMap<>();
    for (StoredObject object : objects) {
      Matcher marker = COMMIT_MARKER.matcher(object.path());
      if (marker.matches()) {
        // In path order, a directory's commits precede its starts.
        if (marker.group(2).equals("committed")) {
          committedIds.putIfAbsent(marker.group(1), marker.group(3));
        }
        if (!marker.group(3).equals(committedIds.get(marker.group(1)))) {
          throw new UnservedTableException(
              "\"%s\" has an unfinished or a second Databricks commit, so its files may include replaced rows"
                  .formatted(marker.group(1)));
        }
      }
    }
  }
}
