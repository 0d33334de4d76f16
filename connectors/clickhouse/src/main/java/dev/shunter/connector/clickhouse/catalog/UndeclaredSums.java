package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.format.Quoting;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The summed columns that a forwarding engine does not declare. FINAL drops a row if the sums that
 * a statement reads are zero, so the statement must reach them in another way.
 */
final class UndeclaredSums {
  private UndeclaredSums() {}

  /** Lists the summed columns below {@code relation} that it lacks. */
  static List<String> listColumns(TableDefinition relation, TableResolver tables) {
    return listDependencies(relation, tables).stream()
        .flatMap(table -> table.listSummedColumns().stream())
        .filter(column -> !relation.hasColumn(column))
        .distinct()
        .toList();
  }

  /**
   * Returns the table filters that make the shards below {@code relation} read all their sums.
   * Throws if a sum is out of reach.
   */
  static Map<TableName, String> createShardFilters(
      TableDefinition relation, TableResolver tables, ServerSettings settings) {
    Map<TableName, String> filters = new HashMap<>();
    for (TableDefinition table : listDependencies(relation, tables)) {
      List<String> columns = listColumns(table, tables);
      if (columns.isEmpty() || (table.equals(relation) && tables.needsSeparateScans(relation))) {
        continue;
      }
      if (!table.engine().equals("Distributed")
          || !settings.allowsTableFilters()
          || tables.readShardTables(table).ignoresTableFilters()) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "FINAL could lose rows, because %s lacks the summed columns %s; add them to it"
                .formatted(table.name(), quoteNames(columns)));
      }
      for (TableDefinition target : tables.listTargets(table)) {
        if (!target.listSummedColumns().isEmpty()) {
          filters.put(target.name(), "NOT ignore(" + quoteNames(target.listSummedColumns()) + ")");
        }
      }
    }
    return Map.copyOf(filters);
  }

  /**
   * Lists {@code relation} and the known tables that its FINAL reaches. A view returns what its
   * definition says, and the names in a definition on a shard mean that shard's tables.
   */
  private static Set<TableDefinition> listDependencies(
      TableDefinition relation, TableResolver tables) {
    Set<TableDefinition> dependencies = new LinkedHashSet<>();
    if (TableResolver.isForwarding(relation)) {
      addDependencies(relation, tables, dependencies);
    }
    return dependencies;
  }

  private static void addDependencies(
      TableDefinition relation, TableResolver tables, Set<TableDefinition> dependencies) {
    if (dependencies.add(relation)) {
      for (TableDefinition target : tables.listTargets(relation)) {
        if (!relation.engine().equals("Distributed") || !TableResolver.isForwarding(target)) {
          addDependencies(target, tables, dependencies);
        }
      }
    }
  }

  private static String quoteNames(List<String> columns) {
    return columns.stream().map(Quoting::quoteName).collect(Collectors.joining(", "));
  }
}
