package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Texts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run of discovery: derives the tables from a listing of the store. */
public final class TableDiscovery {
  private static final int MAXIMUM_RELISTING_COUNT = 8;

  private final LakeLayout layout;
  private final TableFiles tableFiles;
  private final TableSchemas schemas;
  private final String backendName;
  private final ObjectStore store;
  private final TableLogs logs;
  private final RelationFilter filter;
  private final @Nullable Set<String> selectedNames;
  private final IcebergDataPaths icebergDataPaths;
  private final NavigableMap<String, StoredObject> objects = new TreeMap<>();

  /** By name, the reasons that apply unless another table has the name. */
  private final Map<String, String> fallbackReasons = new TreeMap<>();

  private final Map<String, TableFormat> formatsByPrefix = new HashMap<>();
  private final Set<String> icebergPrefixes = new HashSet<>();
  private final Map<String, TableLog> catalogLogs = new TreeMap<>();
  private final Map<String, String> prefixesByName = new HashMap<>();
  private final Set<String> servedPrefixes = new HashSet<>();
  private final List<Table> tables = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final Set<UnservedRelation> unservedRelations = new LinkedHashSet<>();

  /**
   * @param selectedNames the only names for which the result must be complete, or null for all
   */
  public TableDiscovery(
      String backendName,
      LakeLayout layout,
      TableFiles tableFiles,
      TableSchemas schemas,
      ObjectStore store,
      TableLogs logs,
      RelationFilter filter,
      @Nullable Set<String> selectedNames) {
    this.store = store;
    this.logs = logs;
    this.backendName = backendName;
    this.layout = layout;
    this.tableFiles = tableFiles;
    this.schemas = schemas;
    this.filter = filter;
    this.selectedNames = selectedNames;
    icebergDataPaths =
        new IcebergDataPaths(
            () -> selectedNames == null ? objects.values() : store.listObjects("", true),
            tableFiles.getVersions().getFiles());
  }

  public Discovery discoverRelations() {
    tableFiles.setExclusionTest(name -> filter.isExcluded(backendName, name));
    catalogLogs.putAll(logs.listCatalogTables());
    catalogLogs.forEach(
        (path, log) ->
            addRelation(path.replace('/', '_'), path, name -> addLoggedTable(name, path, log)));
    for (StoredObject object :
        selectedNames == null
            ? store.listObjects("", true)
            : new PartialListing(store, layout, selectedNames).listObjects()) {
      objects.put(object.path(), object);
      if (TableFormat.findRoot(object.path()) instanceof TableFormat.Root root) {
        formatsByPrefix.putIfAbsent(root.prefix(), root.format());
        if (root.format() == TableFormat.ICEBERG) {
          icebergPrefixes.add(root.prefix());
        }
      }
    }
    List<String> prefixes = findTablePrefixes();
    prefixes.forEach(this::addStoredRelation);
    prefixes.forEach(this::reportNamedFiles);
    for (String name : layout.getDeclaredNames()) {
      if (!prefixesByName.containsKey(name)) {
        addUnserved(name, "its declared path holds no Parquet file");
      }
    }
    reportTemporaryDirectories();
    tables.forEach(this::reportLongName);
    fallbackReasons.keySet().removeAll(prefixesByName.keySet());
    fallbackReasons.forEach(this::addUnserved);
    return new Discovery(tables, List.copyOf(unservedRelations), Set.of(), warnings);
  }

  private void reportLongName(Table table) {
    String name = Texts.truncateName(table.name());
    String prefix = ((TableHandle) requireNonNull(table.handle())).prefix();
    if (!name.equals(table.name()) && !catalogLogs.containsKey(prefix)) {
      fallbackReasons.put(
          name,
          "the name of \"%s\" exceeds the 63 bytes of an identifier; declare %s"
              .formatted(prefix, new Declarations().addPath(name, prefix)));
    }
  }

  private void reportTemporaryDirectories() {
    for (StoredObject object : objects.values()) {
      if (DataPaths.findTemporaryDirectory(object.path()) instanceof String directory
          && DataPaths.hasParquetExtension(object)
          && !DataPaths.isHidden(directory.substring(0, directory.lastIndexOf('.')))
          && layout.findTablePrefix(object.path()) == null
          && !isExcludedCopy(directory)) {
        String name = getTableName(directory);
        fallbackReasons.put(
            name,
            "\"%s\" has a temporary name, so it is no part of any table; rename it, or declare %s"
                .formatted(directory, new Declarations().addPath(name, directory)));
      }
    }
  }

  /**
   * Tests for an undeclared path such as {@code salaries.bak/}, if {@code salaries} is excluded.
   */
  private boolean isExcludedCopy(String prefix) {
    String name = getTableName(prefix);
    return !layout.isDeclared(prefix)
        && name.matches("[^.~]+[.~].*")
        && filter.isExcluded(backendName, name.replaceFirst("[.~].*", ""));
  }

  /** Orders the prefixes for their claims to names: declared ones first, then the least nested. */
  private List<String> findTablePrefixes() {
    Set<String> prefixes = new TreeSet<>();
    for (StoredObject object : objects.values()) {
      if (DataPaths.isFileCandidate(object)
          && layout.findTablePrefix(object.path()) instanceof String prefix
          && !DataPaths.isDirectoryMarker(object, objects.values())) {
        String root = findFormatRoot(object.path());
        prefixes.add(root == null || layout.isDeclared(prefix) ? prefix : root);
      }
    }
    layout.streamPatternPrefixes().forEach(prefixes::add);
    formatsByPrefix.keySet().stream()
        .filter(root -> !DataPaths.isHidden(root) && root.equals(findFormatRoot(root)))
        .forEach(prefixes::add);
    return prefixes.stream()
        .sorted(
            Comparator.comparingLong(
                prefix ->
                    layout.isDeclared(prefix)
                        ? -1
                        : prefix
                            .replaceFirst("/$", "")
                            .chars()
                            .filter(character -> character == '/')
                            .count()))
        .toList();
  }

  /** Returns the outermost directory of a table format that holds {@code path}, or null. */
  private @Nullable String findFormatRoot(String path) {
    int length = 0;
    do {
      if (formatsByPrefix.containsKey(path.substring(0, length))) {
        return path.substring(0, length);
      }
      length = path.indexOf('/', length) + 1;
    } while (length > 0);
    return null;
  }

  private void addStoredRelation(String prefix) {
    String root = findFormatRoot(prefix);
    addRelation(
        getTableName(prefix),
        prefix,
        name -> {
          if (isExcludedCopy(prefix)) {
            throw new UnservedTableException(
                "\"%s\" may be a copy of an excluded table; to read it, declare %s"
                    .formatted(prefix, new Declarations().addPath(name, prefix)));
          }
          if (root == null || layout.isPlainParquet(prefix)) {
            addParquetTable(name, prefix);
            return;
          }
          TableFormat format = requireNonNull(formatsByPrefix.get(root));
          if (!root.equals(prefix)) {
            throw new UnservedTableException(format.describeRefusal());
          } else if (logs.openLog(
                  new TableFormat.Root(root, format), icebergPrefixes.contains(root))
              instanceof TableLog log) {
            addLoggedTable(name, prefix, log);
          } else if (!layout.isDeclared(prefix)) {
            prefixesByName.remove(name, prefix);
          }
        });
  }

  private String getTableName(String prefix) {
    return layout.getTableName(prefix).isEmpty() ? backendName : layout.getTableName(prefix);
  }

  /**
   * Gives a name such as {@code shop_orders} the declaration of {@code shop/orders_2025.parquet},
   * if the directory holds other names too and is not served.
   */
  private void reportNamedFiles(String prefix) {
    String directoryName = getTableName(prefix);
    if (!DataPaths.isDirectory(prefix)
        || !layout.needsEvidence(prefix)
        || findFormatRoot(prefix) != null
        || filter.isExcluded(backendName, directoryName)
        || servedPrefixes.contains(prefix)) {
      return;
    }
    List<StoredObject> files =
        listCoveredObjects(prefix).stream()
            .filter(DataPaths::hasParquetExtension)
            .filter(object -> prefix.equals(layout.findTablePrefix(object.path())))
            .toList();
    new TableSplit(directoryName, prefix, files)
        .groupNamedFiles()
        .forEach(
            (name, group) -> {
              if (group.size() < files.size() && filter.isIncluded(backendName, name)) {
                fallbackReasons.putIfAbsent(
                    name,
                    "\"%s\" shares its directory with other files, so it needs a declaration; declare %s"
                        .formatted(
                            group.getFirst().path(),
                            new Declarations().addFiles(name, prefix, group, files)));
              }
            });
  }

  private List<StoredObject> listCoveredObjects(String prefix) {
    String start = DataPaths.removePatterns(prefix);
    return objects.tailMap(start).values().stream()
        .takeWhile(object -> DataPaths.isCovered(object.path(), start))
        .filter(object -> DataPaths.isCovered(object.path(), prefix))
        .toList();
  }

  /**
   * Runs {@code adder} if the name is included. Of two tables with one name, only a declared one is
   * served.
   */
  private void addRelation(String name, String prefix, Consumer<String> adder) {
    if (!filter.isIncluded(backendName, name)
        || (selectedNames != null && !PartialListing.isSelected(selectedNames, name))) {
      return;
    }
    String owner = prefixesByName.putIfAbsent(name, prefix);
    if (owner == null) {
      if (runAdder(name, adder) instanceof String reason) {
        addUnserved(name, reason);
      }
      return;
    }
    boolean isOwnedByCatalog = catalogLogs.containsKey(owner);
    // A catalog usually keeps a table in the directory of its qualified name.
    if (isOwnedByCatalog && prefix.equals(owner + "/") && icebergPrefixes.contains(prefix)) {
      return;
    }
    if (layout.isDeclared(owner) && !isOwnedByCatalog) {
      addNameConflict(prefix, name);
      return;
    }
    int tableCount = tables.size();
    String reason = runAdder(name, adder);
    if (reason != null && isOwnedByCatalog) {
      addUnserved(prefix, reason);
    } else if (reason != null
        || tables.subList(tableCount, tables.size()).stream()
            .anyMatch(table -> table.name().equals(name))) {
      tables.removeIf(table -> table.name().equals(name));
      unservedRelations.removeIf(relation -> relation.name().equals(name));
      addUnserved(name, describeEqualNames(name, owner, prefix));
    }
  }

  private static String describeEqualNames(String name, String owner, String prefix) {
    return "\"%s\" and \"%s\" both have this name; rename one, or declare one under another name, as in %s"
        .formatted(owner, prefix, new Declarations().addPath(name + "_2", prefix));
  }

  private void addNameConflict(String prefix, String name) {
    addUnserved(
        prefix,
        "\"%s\" has the name %s; declare this path under tables with another name"
            .formatted(prefixesByName.get(name), name));
  }

  /** Returns the reason if {@code adder} refuses the table. */
  private static @Nullable String runAdder(String name, Consumer<String> adder) {
    try {
      adder.accept(name);
      return null;
    } catch (BackendUnavailableException
        | BackendOverloadedException
        | SnapshotChangedException e) {
      throw e;
    } catch (SqlException e) {
      return requireNonNull(e.getMessage());
    }
  }

  private void addLoggedTable(String name, String prefix, TableLog log) {
    TableVersion version =
        tableFiles
            .getVersions()
            .getVersion(log, log.listObjects(store), ReadScope.createWithoutDeadline());
    TableHandle handle =
        new TableHandle(
            prefix,
            new LinkedHashSet<>(version.partitionNames()),
            Map.of(),
            Set.of(),
            TableHandle.canSplitFiles(version.files()),
            TableHandle.ColumnOrigin.DECLARATION,
            log);
    tables.add(schemas.createTable(name, version.columns(), handle));
  }

  private void addParquetTable(String name, String prefix) {
    addParquetTable(name, prefix, MAXIMUM_RELISTING_COUNT);
  }

  /** Lists the table again if its columns are unknown because its files have been replaced. */
  private void addParquetTable(String name, String prefix, int relistingCount) {
    List<StoredObject> listed = listCoveredObjects(prefix);
    List<StoredObject> covered = DataPaths.removePendingReplacements(listed);
    Set<StoredObject> unusedObjects =
        covered.stream()
            .filter(
                object ->
                    DataPaths.isFileCandidate(object)
                        && prefix.equals(layout.findTablePrefix(object.path())))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    // Opening every file of a directory of logs or images would take long.
    TableFiles.Selection selection =
        !unusedObjects.isEmpty()
                && unusedObjects.stream().allMatch(DataPaths::hasTextName)
                && !layout.isDeclared(prefix)
            ? new TableFiles.Selection(Map.of(), List.of())
            : tableFiles.selectFiles(name, prefix, covered, ReadScope.createWithoutDeadline());
    Map<DataFile, Summary> files = selection.files();
    if (relistingCount > 0
        && files.values().stream().allMatch(summary -> summary.columns().isEmpty())
        && files.values().stream()
            .anyMatch(summary -> summary.hasFailed(SqlState.SERIALIZATION_FAILURE))) {
      listed.forEach(object -> objects.remove(object.path()));
      DataPaths.listCoveredObjects(store, prefix)
          .forEach(object -> objects.put(object.path(), object));
      addParquetTable(name, prefix, relistingCount - 1);
      return;
    }
    if (files.isEmpty()) {
      prefixesByName.remove(name, prefix);
      if (!layout.isDeclared(prefix)) {
        addUnserved(
            prefixesByName.containsKey(name) ? prefix : name,
            "\"" + prefix + "\" holds no Parquet data");
      }
      return;
    }
    files.forEach(
        (file, summary) -> {
          if (summary.hasFieldIds()
              && !layout.isPlainParquet(prefix)
              && icebergDataPaths.containsPath(file.object().path())) {
            throw new UnservedTableException(TableFormat.ICEBERG.describeRefusal());
          }
          unusedObjects.remove(file.object());
        });
    tableFiles.requireOneTable(name, prefix, selection, true);
    for (StoredObject object : unusedObjects) {
      addUnserved(
          prefix + object.getFileName().replaceFirst(".*\\.", "*."),
          "it is not Parquet, so it is no part of table " + name);
    }
    reportEmptyFiles(name, prefix, covered);
    for (StoredObject object : Sets.difference(new LinkedHashSet<>(listed), Set.copyOf(covered))) {
      addUnserved(
          object.path(),
          "it has the temporary name of another file's replacement, so it is no part of table "
              + name);
    }
    SchemaChanges schemaChanges = tableFiles.getSchemaChanges();
    Map<DataFile, Summary> restoredFiles = schemaChanges.restoreSummaries(prefix, covered, files);
    schemaChanges.recordDiscovery(prefix, restoredFiles);
    tables.add(schemas.createTable(name, prefix, restoredFiles));
    servedPrefixes.add(prefix);
    warnings.addAll(schemas.listWarnings(name, restoredFiles));
  }

  /** Reports each empty Parquet file, and the first other empty file with a data file's name. */
  private void reportEmptyFiles(String name, String prefix, List<StoredObject> covered) {
    boolean hasOmittedFile = false;
    for (StoredObject object : layout.selectFiles(prefix, covered)) {
      if (object.size() == 0 && DataPaths.hasParquetExtension(object)) {
        addUnserved(
            object.path(),
            "it is empty, so queries of table %s that need it fail; finish or remove it"
                .formatted(name));
      } else if (object.size() == 0 && DataPaths.hasDataName(object) && !hasOmittedFile) {
        hasOmittedFile = true;
        addUnserved(object.path(), "it is empty, so it adds no rows to table " + name);
      }
    }
  }

  private void addUnserved(String name, String reason) {
    unservedRelations.add(new UnservedRelation(backendName, name, reason));
  }
}
