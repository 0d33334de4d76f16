package dev.shunter.connector.lake.table;

import com.google.common.collect.Sets;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the files of a plain table give it other columns than at its discovery. Thread-safe.
 */
public final class SchemaChanges {
  /**
   * By table prefix, one file for each column that stored it with exactly its type at the last
   * discovery.
   */
  private final Map<String, Map<TableColumn, StoredObject>> definingFiles =
      new ConcurrentHashMap<>();

  void recordDiscovery(String prefix, Map<DataFile, Summary> files) {
    definingFiles.put(prefix, findDefiningFiles(files));
  }

  /**
   * Returns a file whose existence proves that {@code column} has not vanished or narrowed, or
   * null.
   */
  public @Nullable StoredObject findDefiningFile(String prefix, TableColumn column) {
    return definingFiles.getOrDefault(prefix, Map.of()).get(column);
  }

  static Map<TableColumn, StoredObject> findDefiningFiles(Map<DataFile, Summary> files) {
    Map<TableColumn, StoredObject> objects = new HashMap<>();
    Set<Summary> visitedSummaries = Sets.newIdentityHashSet();
    files.forEach(
        (file, summary) -> {
          if (visitedSummaries.add(summary)) {
            summary.columns().forEach(column -> objects.putIfAbsent(column, file.object()));
          }
        });
    return objects;
  }

  /** Throws HV000 if one of {@code files}, which are a part of {@code table}, widens a column. */
  static void rejectWiderColumns(Table table, Map<DataFile, Summary> files) {
    Map<String, Type> storedTypes = TableSchemas.mergeColumns(files.values());
    for (TableColumn column : table.columns()) {
      Type storedType = storedTypes.getOrDefault(column.name(), Type.UNKNOWN);
      if (TypeWidening.findCommonType(column.type(), storedType) instanceof Type commonType
          && !commonType.equals(column.type())) {
        throw createFailure(column, storedType);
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
