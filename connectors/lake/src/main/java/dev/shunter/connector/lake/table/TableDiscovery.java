package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.RelationFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run of discovery: derives the tables from a listing of the whole store. */
public final class TableDiscovery {
  private final LakeLayout layout;
  private final TableFiles tableFiles;
  private final TableSchemas schemas;
  private final String backendName;
  private final RelationFilter filter;
  private final NavigableMap<String, StoredObject> objects = new TreeMap<>();
  private final Map<String, TableFormat> formatsByPrefix = new HashMap<>();
  private final Map<String, String> prefixesByName = new HashMap<>();
  private final List<Table> tables = new ArrayList<>();
  private final Set<UnservedRelation> unservedRelations = new LinkedHashSet<>();

  public TableDiscovery(
      String backendName,
      LakeLayout layout,
      TableFiles tableFiles,
      TableSchemas schemas,
      RelationFilter filter) {
    this.backendName = backendName;
    this.layout = layout;
    this.tableFiles = tableFiles;
    this.schemas = schemas;
    this.filter = filter;
  }

  public Discovery discoverRelations(List<StoredObject> listing) {
    for (StoredObject object : listing) {
      objects.put(object.path(), object);
      if (TableFormat.findRoot(object.path()) instanceof TableFormat.Root root) {
        formatsByPrefix.putIfAbsent(root.prefix(), root.format());
      }
    }
    findTablePrefixes().forEach(this::addRelation);
    for (String name : layout.getDeclaredNames()) {
      if (!prefixesByName.containsKey(name)) {
        addUnserved(name, "its declared path holds no Parquet file");
      }
    }
    return new Discovery(tables, List.copyOf(unservedRelations));
  }

  /** Orders the prefixes by their claim to a name: declared ones first, then the least nested. */
  private List<String> findTablePrefixes() {
    Set<String> prefixes = new TreeSet<>();
    for (StoredObject object : objects.values()) {
      if (object.size() != 0 && layout.findTablePrefix(object.path()) instanceof String prefix) {
        String root = findFormatRoot(object.path());
        prefixes.add(root == null || layout.isDeclared(prefix) ? prefix : root);
      }
    }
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

  private void addRelation(String prefix) {
    String name = layout.getTableName(prefix).isEmpty() ? backendName : layout.getTableName(prefix);
    if (!filter.isIncluded(backendName, name)) {
      return;
    }
    List<StoredObject> covered =
        objects.tailMap(prefix).values().stream()
            .takeWhile(object -> DataPaths.isCovered(object.path(), prefix))
            .toList();
    if (prefixesByName.putIfAbsent(name, prefix) instanceof String owner) {
      addUnserved(
          prefix,
          "\"%s\" has the name %s; declare this path under tables with another name"
              .formatted(owner, name));
      return;
    }
    try {
      if (findFormatRoot(prefix) instanceof String root) {
        throw new UnservedTableException(
            requireNonNull(formatsByPrefix.get(root)).describeRefusal());
      }
      addParquetTable(name, prefix, covered);
    } catch (UnservedTableException e) {
      addUnserved(name, requireNonNull(e.getMessage()));
    }
  }

  private void addParquetTable(String name, String prefix, List<StoredObject> covered) {
    Set<StoredObject> unusedObjects =
        covered.stream()
            .filter(
                object ->
                    object.size() != 0 && prefix.equals(layout.findTablePrefix(object.path())))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    // Opening every file of a directory of logs or images would take long.
    Map<DataFile, Summary> files =
        !unusedObjects.isEmpty()
                && unusedObjects.stream().allMatch(DataPaths::hasTextName)
                && !layout.isDeclared(prefix)
            ? Map.of()
            : tableFiles.selectFiles(prefix, covered, ReadScope.createWithoutDeadline());
    if (files.isEmpty()) {
      prefixesByName.remove(name);
      if (!layout.isDeclared(prefix)) {
        addUnserved(name, "\"" + prefix + "\" holds no Parquet data");
      }
      return;
    }
    files.keySet().forEach(file -> unusedObjects.remove(file.object()));
    for (StoredObject object : unusedObjects) {
      addUnserved(
          prefix + object.getFileName().replaceFirst(".*\\.", "*."),
          "it is not Parquet, so it is no part of table " + name);
    }
    if (tableFiles.hasFilePerTable(prefix, files)) {
      files.keySet().forEach(file -> addRelation(file.object().path()));
    }
    tableFiles.rejectSeparateTables(prefix, files);
    tables.add(schemas.createTable(name, prefix, files));
  }

  private void addUnserved(String name, String reason) {
    unservedRelations.add(new UnservedRelation(backendName, name, reason));
  }
}
