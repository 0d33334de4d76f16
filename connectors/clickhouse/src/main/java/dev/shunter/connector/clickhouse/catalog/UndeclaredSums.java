package dev.shunter.connector.clickhouse.catalog;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable.RowMerging;
import dev.shunter.connector.clickhouse.format.Quoting;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The summed columns that a forwarding engine does not declare. FINAL drops a row if the sums that
 * a statement reads are zero, so the statement must reach them in another way.
 */
final class UndeclaredSums {
  private UndeclaredSums() {}

  /**
   * A table with the known tables that its FINAL reaches. A view has none: it returns what its
   * definition says.
   *
   * @param path the tables from the queried relation to this one
   * @param shards those of the topmost Distributed table on the path; null above it
   */
  private record Node(
      TableDefinition table,
      List<TableDefinition> path,
      @Nullable ShardTables shards,
      List<Node> targets) {
    Stream<Node> streamNodes() {
      return Stream.concat(Stream.of(this), targets.stream().flatMap(Node::streamNodes));
    }

    List<String> listSums() {
      return streamNodes()
          .flatMap(node -> node.table.listSummedColumns().stream())
          .distinct()
          .toList();
    }

    List<String> listUndeclaredSums() {
      return listSums().stream().filter(column -> !table.hasColumn(column)).toList();
    }

    /** Tests whether only scans of the targets reach all sums below this local table. */
    boolean needsTargetScans() {
      return shards == null
          && !table.isTableFunction()
          && table.engine().matches("Merge|MaterializedView")
          && (!listUndeclaredSums().isEmpty() || targets.stream().anyMatch(Node::needsTargetScans));
    }

    /** Returns the nodes whose targets a statement reads in their place, from this one down. */
    Stream<Node> streamBypassedNodes() {
      return Stream.concat(
          Stream.of(this),
          targets.stream().filter(Node::needsTargetScans).flatMap(Node::streamBypassedNodes));
    }
  }

  /** Tests whether {@code relation}, or a local relation that it forwards to, lacks a sum. */
  static boolean needsTargetScans(TableDefinition relation, TableResolver tables) {
    return createNode(relation, null, tables, List.of()).needsTargetScans();
  }

  /** Lists the relations whose targets a statement on {@code relation} reads in their place. */
  static List<TableDefinition> listBypassedRelations(
      TableDefinition relation, TableResolver tables) {
    return tables.needsSeparateScans(relation)
        ? createNode(relation, null, tables, List.of())
            .streamBypassedNodes()
            .map(Node::table)
            .toList()
        : List.of();
  }

  /**
   * Returns the table filters that make the shards below {@code relation} read all their sums.
   * Throws if a sum is out of reach.
   */
  static Map<TableName, String> createShardFilters(
      TableDefinition relation, TableResolver tables, ClickHouseClient client) {
    Map<TableName, String> filters = new HashMap<>();
    Node root = createNode(relation, null, tables, List.of());
    List<List<TableDefinition>> bypassedPaths =
        tables.needsSeparateScans(relation)
            ? root.streamBypassedNodes().map(Node::path).toList()
            : List.of();
    for (Node node : root.streamNodes().toList()) {
      if (node.targets.isEmpty()
          && Targets.findName(node.table) instanceof TableName target
          && !target.table().isEmpty()
          && tables.findRowMerging(node.shards == null ? node.table : relation)
              != RowMerging.NONE) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "FINAL could lose rows, because the summed columns of the target of %s are unknown; run in ClickHouse: %s"
                .formatted(
                    node.table.name(),
                    client.getUser().formatGrant("SELECT ON " + target.formatSql())));
      }
      List<String> columns = node.listUndeclaredSums();
      if (columns.isEmpty() || bypassedPaths.contains(node.path)) {
        continue;
      }
      if (!node.table.readsShards()
          || !client.getSettings().allowsTableFilters()
          || requireNonNull(node.shards).ignoresTableFilters()) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "FINAL could lose rows, because %s lacks the summed columns %s; add them to it%s"
                .formatted(
                    node.table.name(),
                    quoteNames(columns),
                    node.streamNodes().anyMatch(below -> below.table.hasUnknownTargetDatabase())
                        ? ", or name the database in merge() if they belong to another database"
                        : ""));
      }
      addFilters(node, filters);
    }
    return Map.copyOf(filters);
  }

  private static void addFilters(Node node, Map<TableName, String> filters) {
    if (node.table.readsShards()) {
      node.targets.forEach(target -> addFilters(target, filters));
    } else if (!node.listSums().isEmpty()) {
      filters.put(node.table.name(), "NOT ignore(" + quoteNames(node.listSums()) + ")");
    }
  }

  /**
   * @param parentShards null unless {@code table} is on a shard, whose tables its definition names
   * @param parents the relations above {@code table}, which a Merge table's pattern can match
   */
  private static Node createNode(
      TableDefinition table,
      @Nullable ShardTables parentShards,
      TableResolver tables,
      List<TableDefinition> parents) {
    ShardTables shards =
        parentShards == null && table.readsShards() ? tables.readShardTables(table) : parentShards;
    List<TableDefinition> targets;
    if (shards != null) {
      targets = shards.listTargets(table);
    } else {
      targets = table.readsByPattern() ? tables.listMergedTables(table) : tables.listTargets(table);
    }
    List<TableDefinition> path = Stream.concat(parents.stream(), Stream.of(table)).toList();
    return new Node(
        table,
        path,
        shards,
        targets.stream()
            .filter(target -> !path.contains(target))
            .map(target -> createNode(target, shards, tables, path))
            .toList());
  }

  private static String quoteNames(List<String> columns) {
    return columns.stream().map(Quoting::quoteName).collect(Collectors.joining(", "));
  }
}
