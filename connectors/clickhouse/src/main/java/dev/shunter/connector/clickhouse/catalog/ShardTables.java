package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.http.ShardProbe;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a Distributed table reads, as its shards define them.
 *
 * @param tablesByCondition the targets of the forwarding tables below, by their {@link
 *     Targets#formatCondition}
 * @param isReplicaChoiceRandom whether consecutive statements reach different replicas of a shard
 * @param replicas those that answered; empty if they are unknown
 * @param ignoredSettings those that a shard's user may not change, although statements need it
 */
record ShardTables(
    List<TableDefinition> definitions,
    Map<String, List<TableDefinition>> tablesByCondition,
    Set<String> replicas,
    boolean isReplicaChoiceRandom,
    Set<String> ignoredSettings,
    ShardJoin join) {
  /** Random load balancing chooses the same of two replicas this often in 1 of 32,768 cases. */
  private static final int RANDOM_READING_COUNT = 16;

  /**
   * @param localTarget the configured server's table with the name of the target
   * @param earlier the previous result. One reading confirms its choice of replicas
   * @param sample the result of another table of the cluster. The readings end once they show the
   *     same choice of replicas
   * @param responseListener runs after each response of all shards
   */
  static ShardTables readFromShards(
      ClickHouseClient client,
      TableDefinition distributed,
      @Nullable TableDefinition localTarget,
      @Nullable ShardTables earlier,
      @Nullable ShardTables sample,
      Runnable responseListener) {
    List<ShardJoin> joins = ShardJoin.listCandidates(client.getSettings());
    for (ShardJoin join : joins.subList(0, joins.size() - 1)) {
      try {
        return readFromShards(
            client, distributed, localTarget, earlier, sample, join, responseListener);
      } catch (SqlException exception) {
        if (!String.valueOf(exception.getMessage()).contains(ShardJoin.UNSUPPORTED_ERROR + ": ")) {
          throw exception;
        }
      }
    }
    return readFromShards(
        client, distributed, localTarget, earlier, sample, joins.getLast(), responseListener);
  }

  private static ShardTables readFromShards(
      ClickHouseClient client,
      TableDefinition distributed,
      @Nullable TableDefinition localTarget,
      @Nullable ShardTables earlier,
      @Nullable ShardTables sample,
      ShardJoin join,
      Runnable responseListener) {
    Set<String> ignoredSettings = new HashSet<>();
    String condition = Targets.formatCondition(distributed);
    int readingCount = client.getSettings().isReplicaChoiceStable() ? 1 : RANDOM_READING_COUNT;
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < readingCount; index++) {
      ignoredSettings.addAll(readIgnoredSettings(client, distributed, join));
      responseListener.run();
      rows.addAll(readTableRows(client, distributed, join, condition));
      responseListener.run();
      if (index == 0
          && earlier != null
          && !earlier.isReplicaChoiceRandom
          && earlier.replicas.equals(collectReplicas(rows))) {
        readingCount = 1;
      } else if (sample != null && sample.hasSameReplicaChoice(rows, index + 1)) {
        readingCount = index + 1;
        // The few readings of the settings may have missed a replica.
        if (sample.isReplicaChoiceRandom) {
          ignoredSettings.addAll(sample.ignoredSettings);
        }
      }
    }
    Set<String> replicas = collectReplicas(rows);
    List<TableDefinition> definitions = parseDefinitions(rows);
    // A Distributed table on a shard passes the join on, to servers that need not define it.
    List<TableDefinition> targets =
        definitions.isEmpty() && localTarget != null && localTarget.readsShards()
            ? List.of(localTarget)
            : definitions;
    Map<String, List<TableDefinition>> tablesByCondition =
        new TreeMap<>(Map.of(condition, targets));
    Deque<TableDefinition> pendingTables = new ArrayDeque<>(targets);
    while (pendingTables.poll() instanceof TableDefinition table) {
      String tableCondition = Targets.formatCondition(table);
      if (TableResolver.isForwarding(table) && !tablesByCondition.containsKey(tableCondition)) {
        List<TableDefinition> tables =
            parseDefinitions(readTableRows(client, distributed, join, tableCondition));
        responseListener.run();
        tablesByCondition.put(tableCondition, tables);
        pendingTables.addAll(tables);
      }
    }
    return new ShardTables(
        definitions,
        tablesByCondition,
        replicas,
        hasVaryingReplicas(rows, readingCount),
        Set.copyOf(ignoredSettings),
        join);
  }

  private static boolean hasVaryingReplicas(List<Row> rows, int readingCount) {
    return collectReplicas(rows).size() * readingCount > rows.size();
  }

  /** The replicas of a nested table also depend on another cluster. */
  private boolean hasSameReplicaChoice(List<Row> rows, int readingCount) {
    return !rows.isEmpty()
        && replicas.equals(collectReplicas(rows))
        && isReplicaChoiceRandom == hasVaryingReplicas(rows, readingCount)
        && Stream.concat(definitions.stream(), parseDefinitions(rows).stream())
            .noneMatch(TableDefinition::readsShards);
  }

  /** Each row ends with the replica that has the table, and its version. */
  private static List<Row> readTableRows(
      ClickHouseClient client, TableDefinition distributed, ShardJoin join, String condition) {
    String query =
        "SELECT _shard.*, %s, version() FROM %s%s"
            .formatted(
                Source.ScannedParts.REPLICA,
                join.formatFromClause(
                    distributed,
                    formatTableQuery(TableDefinition.SELECT_LIST, condition),
                    client.getSettings()),
                client.getSettings().getOverrideClause());
    List<Row> rows = client.queryTexts(query, TableDefinition.COLUMN_COUNT + 2);
    for (Row row : rows) {
      if (ClickHouseClient.findVersionFailure(row.getString(TableDefinition.COLUMN_COUNT + 1))
          instanceof String reason) {
        throw new SqlException(
            SqlState.FDW_ERROR, "on a shard of %s, %s".formatted(distributed.name(), reason));
      }
    }
    return rows;
  }

  private static Set<String> collectReplicas(List<Row> rows) {
    return rows.stream()
        .map(row -> row.getString(TableDefinition.COLUMN_COUNT))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static List<TableDefinition> parseDefinitions(List<Row> rows) {
    return rows.stream().map(TableDefinition::parseRow).distinct().toList();
  }

  /** Lists the targets of the Distributed table, or of a table below it. */
  List<TableDefinition> listTargets(TableDefinition table) {
    return tablesByCondition.getOrDefault(Targets.formatCondition(table), List.of());
  }

  /** Lists the known tables at every depth. */
  List<TableDefinition> listTables() {
    return tablesByCondition.values().stream().flatMap(List::stream).toList();
  }

  /** Tests whether a shard may prune, or evaluate a condition, by its own profile. */
  boolean hasInexactScans() {
    return !Set.of(ServerSettings.TABLE_FILTERS).containsAll(ignoredSettings);
  }

  boolean hasReplicatedEngine() {
    return listTables().stream().anyMatch(table -> table.engine().matches("(Replicated|Shared).*"));
  }

  boolean ignoresTableFilters() {
    return ignoredSettings.contains(ServerSettings.TABLE_FILTERS);
  }

  /** A shard silently ignores the settings that its user may not change. */
  private static List<String> readIgnoredSettings(
      ClickHouseClient client, TableDefinition distributed, ShardJoin join) {
    String query =
        "SELECT _shard.name FROM "
            + join.formatFromClause(
                distributed, ServerSettings.formatIgnoredSettingsQuery(), client.getSettings())
            + client.getSettings().getOverrideClause();
    List<String> names = client.queryTexts(query, 1).stream().map(row -> row.getString(0)).toList();
    for (String name : names) {
      if (ServerSettings.isMandatory(name)) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "results could be stale or incomplete, because the profile on a shard of %s fixes %s"
                .formatted(distributed.name(), name));
      }
    }
    return names;
  }

  /**
   * Returns the assumption that the shards keep their engines, keys and indexes, and ignore no
   * other setting.
   */
  Source.ShardLayouts createSource(
      TableDefinition distributed, ServerSettings settings, boolean mayHaveReplicas) {
    String query =
        "%s UNION ALL SELECT name, name FROM (%s)"
            .formatted(
                formatTableQuery(
                    "name, " + Aspect.LAYOUT.getExpression() + " AS _layout",
                    String.join(" OR ", tablesByCondition.keySet())),
                ServerSettings.formatIgnoredSettingsQuery());
    return new Source.ShardLayouts(
        distributed.name(),
        join.formatFromClause(distributed, query, settings),
        Source.Assumption.createFingerprint(
            Stream.concat(
                listTables().stream().map(table -> table.createSource(Aspect.LAYOUT).fingerprint()),
                ignoredSettings.stream())),
        createProbe(distributed, settings, mayHaveReplicas));
  }

  /**
   * For a join, a shard evaluates the scalar subqueries of its view or row policy, which takes
   * unbounded time. {@link ShardJoin#NONE} has a constant cost, but needs a grant, raises a shard's
   * statement counter, and does not show the table's replicas, or the shards below a shard. So a
   * MergeTree table is joined first, a view never, and any other last.
   */
  private ShardProbe createProbe(
      TableDefinition distributed, ServerSettings settings, boolean mayHaveReplicas) {
    boolean isJoinable =
        listTables().stream().allMatch(table -> table.isMergeTree() || table.readsShards());
    boolean tracksReplicas = isJoinable && mayHaveReplicas;
    boolean isNested = listTables().stream().anyMatch(TableDefinition::readsShards);
    List<ShardJoin> joins = new ArrayList<>();
    if (isJoinable) {
      joins.add(join);
    }
    if (distributed.getFunctionName().matches("|cluster")
        && !tracksReplicas
        && !(isJoinable && isNested)) {
      joins.add(ShardJoin.NONE);
    }
    if (!isJoinable && listTables().stream().noneMatch(TableDefinition::isView)) {
      joins.add(join);
    }
    String tableQuery = formatTableQuery("name", Targets.formatCondition(distributed));
    return new ShardProbe(
        distributed.listEngineArguments().getFirst(),
        joins.stream()
            .map(
                probeJoin ->
                    "SELECT %s FROM %s%s%s"
                        .formatted(
                            Source.ScannedParts.REPLICA,
                            probeJoin.formatFromClause(distributed, tableQuery, settings),
                            probeJoin == ShardJoin.NONE ? "" : settings.formatProbeTimeout(),
                            settings.getOverrideClause()))
            .toList(),
        tracksReplicas && settings.isReplicaChoiceStable() ? replicas : Set.of(),
        mayHaveReplicas);
  }

  private static String formatTableQuery(String selectList, String condition) {
    return "SELECT %s FROM system.tables WHERE %s".formatted(selectList, condition);
  }
}
