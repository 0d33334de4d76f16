package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Selects a table's data files from a listing. Discovery and queries apply the same rules, so a
 * change of layout or schema is noticed by the first query that lists it.
 */
public final class TableFiles {
  private static final Pattern COMMIT_MARKER = Pattern.compile("(.*/|)_(started|committed)_(\\d+)");

  /**
   * The files in a listing of a table.
   *
   * @param files the data files, including those whose footer cannot be read
   * @param omittedFiles those that are not Parquet, and whose names do not make them data files
   */
  record Selection(Map<DataFile, Summary> files, List<StoredObject> omittedFiles) {}

  private final LakeLayout layout;
  private final ObjectStore store;
  private final FileSummaries summaries;
  private final TableVersions versions;
  private final UnfinishedFiles unfinishedFiles;
  private final SchemaChanges schemaChanges;
  private final FileExclusions exclusions = new FileExclusions();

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
    this.summaries = summaries;
    this.unfinishedFiles = unfinishedFiles;
  }

  /** Tests whether an object that {@code prefix} covers can affect which files are selected. */
  public static boolean isSignificant(StoredObject object, String prefix) {
    return !DataPaths.isHidden(object.path().substring(DataPaths.removePatterns(prefix).length()))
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
          schemaChanges.restoreSummaries(
              prefix, objects, selectFiles(table.name(), prefix, objects, scope).files());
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
        DataPaths.removePatterns(prefix).equals(prefix)
            ? listing
            : listing.stream()
                .filter(object -> DataPaths.isCovered(object.path(), prefix))
                .toList();
    boolean isStable =
        objects.stream().allMatch(object -> object.isDirectory() || store.hasStableVersion(object));
    Selection selection = selectFiles(table.name(), prefix, objects, scope);
    Map<DataFile, Summary> files = selection.files();
    requireOneTable(table.name(), prefix, selection, isWholeTable);
    for (StoredObject object : objects) {
      if (!DataPaths.isFileCandidate(object)
          && !object.isDirectory()
          && DataPaths.hasDataName(object)
          && layout.findTablePrefix(object.path()) != null) {
        unfinishedFiles.awaitWriter(object, scope);
      }
    }
    if (DataPaths.hasPatterns(prefix)) {
      if (files.isEmpty()) {
        throw new UnservedTableException("its files were removed or renamed");
      }
      rejectUnselectedFiles(table.name(), listing);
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
          } else if (layout.needsEvidence(prefix)
              && summary.hasReadableRows()
              && !file.partitionValues().keySet().containsAll(handle.listingNames())) {
            throw new UnservedTableException(
                "\"%s\" is not partitioned by %s, as its other files are"
                    .formatted(file.object().path(), handle.listingNames()));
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
    if (layout.needsEvidence(prefix)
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
   * Throws for a file that no declaration selects, and whose path starts with the name of a table
   * that patterns declare. They may omit a file with a suffix such as {@code .bak}.
   */
  private void rejectUnselectedFiles(String tableName, List<StoredObject> listing) {
    for (StoredObject object : listing) {
      if (!object.isDirectory()
          && (DataPaths.hasParquetExtension(object)
              || GeneratedNames.isFileName(object.getFileName()))
          && layout.findTablePrefix(object.path()) instanceof String owner
          && !layout.isDeclared(owner)
          && isNamedAfter(tableName, owner, object)) {
        throw new UnservedTableException(
            "\"%s\" may belong to it, but no declaration selects that file; add its name to tables.%s.files, or declare %s"
                .formatted(object.path(), tableName, new Declarations().addFile(object)));
      }
    }
  }

  private boolean isNamedAfter(String tableName, String owner, StoredObject file) {
    String ownerName = layout.getTableName(owner);
    if (ownerName.equals(tableName)) {
      return true;
    }
    String name = ownerName + "_" + TableSplit.removeNumbers(file.getFileName());
    return tableName.startsWith(ownerName + "_")
        && !GeneratedNames.isFileName(file.getFileName())
        && name.matches(Pattern.quote(tableName) + "(\\P{L}.*)?");
  }

  /**
   * Throws unless the files of {@code selection} are one table. A declared path states that they
   * are one dataset, and declared patterns that none is a backup.
   */
  void requireOneTable(String tableName, String prefix, Selection selection, boolean isWholeTable) {
    String directory = DataPaths.removePatterns(prefix);
    if (!DataPaths.isDirectory(directory)) {
      return;
    }
    if (!layout.isDeclared(prefix)
        && selection.files().keySet().stream()
            .anyMatch(file -> exclusions.isExcluded(file.object(), directory))) {
      throw new UnservedTableException(
          "\"%s\" holds a file whose own table name is excluded; declare the paths that are tables under tables"
              .formatted(prefix));
    }
    FileCopies copies = new FileCopies(tableName, directory, selection.files());
    if (store.hasLinks()) {
      copies.rejectLinks();
    }
    if (!DataPaths.hasPatterns(prefix)) {
      copies.rejectBackups();
    }
    if (layout.needsEvidence(prefix)) {
      createRule(tableName, directory, selection).requireOneTable(isWholeTable);
    } else if (!layout.isDeclared(prefix)) {
      createRule(tableName, directory, selection).requireOneFormat();
    }
  }

  /** A file with a Parquet extension and other content is damaged, and fails its readers. */
  private static DirectoryRule createRule(String tableName, String directory, Selection selection) {
    Map<DataFile, Summary> parquetFiles = new LinkedHashMap<>();
    List<StoredObject> otherFiles = new ArrayList<>(selection.omittedFiles());
    otherFiles.removeIf(DataPaths::hasAuxiliaryName);
    selection
        .files()
        .forEach(
            (file, summary) -> {
              if (summary.hasFailed(ParquetFile.OTHER_FORMAT_STATE)
                  && !DataPaths.hasParquetExtension(file.object())) {
                otherFiles.add(file.object());
              } else {
                parquetFiles.put(file, summary);
              }
            });
    return new DirectoryRule(tableName, directory, parquetFiles, otherFiles);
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
   * Selects among the {@code objects} under a table's prefix, or throws {@link
   * UnservedTableException}.
   */
  Selection selectFiles(
      String tableName, String prefix, Collection<StoredObject> objects, ReadScope scope) {
    List<StoredObject> ownObjects =
        objects.stream().filter(object -> !layout.isInNestedTable(object.path(), prefix)).toList();
    if (!layout.isPlainParquet(prefix)) {
      rejectOverwrittenOutput(ownObjects);
      ownObjects.forEach(object -> rejectFormatMarker(prefix, object));
    }
    List<DataFile> candidates = new ArrayList<>();
    for (StoredObject object : ownObjects) {
      if (DataPaths.isFileCandidate(object)
          && layout.findTablePrefix(object.path()) != null
          && !DataPaths.isDirectoryMarker(object, ownObjects)) {
        requireReadable(object);
        layout.rejectSecondDeclaration(object.path(), prefix);
        candidates.add(DataFile.parsePath(object, prefix));
      }
    }
    Map<DataFile, Summary> files = summaries.summarizeFiles(candidates, scope);
    List<DataFile> omittedFiles =
        List.copyOf(
            Maps.filterEntries(
                    files,
                    entry ->
                        entry.getValue().hasFailed(ParquetFile.OTHER_FORMAT_STATE)
                            && !DataPaths.hasDataName(entry.getKey().object()))
                .keySet());
    omittedFiles.forEach(files::remove);
    if (!layout.isPlainParquet(prefix)) {
      files.forEach((file, summary) -> rejectFormatFile(tableName, prefix, file, summary));
    }
    return new Selection(files, omittedFiles.stream().map(DataFile::object).toList());
  }

  private void rejectFormatMarker(String prefix, StoredObject object) {
    if (TableFormat.findRoot(object.path()) instanceof TableFormat.Root root) {
      throw root.prefix().length() > DataPaths.removePatterns(prefix).length()
              && !layout.isDeclared(prefix)
          ? new UnservedTableException(
              "\"%s\" holds another table; declare %s"
                  .formatted(
                      root.prefix(),
                      new Declarations()
                          .addPath(layout.getTableName(root.prefix()), root.prefix())))
          : new UnservedTableException(root.format().describeRefusal());
    }
  }

  private void rejectFormatFile(String tableName, String prefix, DataFile file, Summary summary) {
    if (summary.format() != null) {
      throw new UnservedTableException(summary.format().describeRefusal());
    }
    if (summary.mayBeIcebergData()) {
      throw new UnservedTableException(
          "\"%s\" has field ids, like the data files of Iceberg, which include deleted rows; set iceberg_catalog, or if it is plain Parquet, %s"
              .formatted(
                  file.object().path(),
                  layout.isDeclared(prefix)
                      ? "add format: parquet to tables." + tableName
                      : "declare " + new Declarations().addPlainParquet(tableName, prefix)));
    }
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
