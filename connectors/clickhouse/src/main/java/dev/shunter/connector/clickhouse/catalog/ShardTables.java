package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.http.ShardProbe;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables that a Distributed table reads, as its shards define them.
 *
 * @param isReplicaChoiceRandom whether consecutive statements reach different replicas of a shard
 * @param replicas those that answered; empty if they are unknown
 * @param ignoredSettings those that a shard's user may not change, although statements need it
 */
record ShardTables(
    List<TableDefinition> definitions,
    Set<String> replicas,
    boolean isReplicaChoiceRandom,
    Set<String> ignoredSettings,
    ShardJoin join) {
  /** Random load balancing chooses the same of two replicas this often in 1 of 32,768 cases. */
  private static final int RANDOM_READING_COUNT = 16;

  /**
   * @param responseListener runs after each response of all shards
   */
  static ShardTables readFromShards(
      ClickHouseClient client, TableDefinition distributed, Runnable responseListener) {
    List<ShardJoin> joins = ShardJoin.listCandidates(client.getSettings());
    for (ShardJoin join : joins.subList(0, joins.size() - 1)) {
      try {
        return readFromShards(client, distributed, join, responseListener);
      } catch (SqlException exception) {
        if (!String.valueOf(exception.getMessage()).contains(ShardJoin.UNSUPPORTED_ERROR + ": ")) {
          throw exception;
        }
      }
    }
    return readFromShards(client, distributed, joins.getLast(), responseListener);
  }

  private static ShardTables readFromShards(
      ClickHouseClient client,
      TableDefinition distributed,
      ShardJoin join,
      Runnable responseListener) {
    Set<String> ignoredSettings = new HashSet<>();
    String query =
        "SELECT _shard.*, %s FROM %s%s"
            .formatted(
                Source.ScannedParts.REPLICA,
                join.formatFromClause(
                    distributed,
                    formatTableQuery(distributed, TableDefinition.SELECT_LIST),
                    client.getSettings()),
                client.getSettings().getOverrideClause());
    int readingCount = client.getSettings().isReplicaChoiceStable() ? 1 : RANDOM_READING_COUNT;
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < readingCount; index++) {
      ignoredSettings.addAll(readIgnoredSettings(client, distributed, join));
      responseListener.run();
      rows.addAll(client.queryTexts(query, TableDefinition.COLUMN_COUNT + 1));
      responseListener.run();
    }
    Set<String> replicas =
        rows.stream()
            .map(row -> row.getString(TableDefinition.COLUMN_COUNT))
            .collect(Collectors.toUnmodifiableSet());
    return new ShardTables(
        rows.stream().map(TableDefinition::parseRow).distinct().toList(),
        replicas,
        replicas.size() * readingCount > rows.size(),
        Set.copyOf(ignoredSettings),
        join);
  }

  /** Tests whether a shard may prune, or evaluate a condition, by its own profile. */
  boolean hasInexactScans() {
    return !Set.of(ServerSettings.TABLE_FILTERS).containsAll(ignoredSettings);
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
                    distributed, "name, " + Aspect.LAYOUT.getExpression() + " AS _layout"),
                ServerSettings.formatIgnoredSettingsQuery());
    return new Source.ShardLayouts(
        distributed.name(),
        join.formatFromClause(distributed, query, settings),
        Source.Assumption.createFingerprint(
            Stream.concat(
                definitions.stream().map(table -> table.createSource(Aspect.LAYOUT).fingerprint()),
                ignoredSettings.stream())),
        createProbe(distributed, settings, mayHaveReplicas));
  }

  /**
   * For a join, a shard evaluates the scalar subqueries of its view or row policy, which takes
   * unbounded time. {@link ShardJoin#NONE} has a constant cost, but needs a grant and does not show
   * the table's replicas. So a MergeTree table is joined where that does not suffice.
   */
  private ShardProbe createProbe(
      TableDefinition distributed, ServerSettings settings, boolean mayHaveReplicas) {
    boolean isJoinable =
        definitions.stream().allMatch(table -> table.engine().endsWith("MergeTree"));
    boolean tracksReplicas = isJoinable && mayHaveReplicas;
    List<ShardJoin> joins =
        tracksReplicas
            ? List.of(join)
            : isJoinable ? List.of(ShardJoin.NONE, join) : List.of(ShardJoin.NONE);
    String tableQuery = formatTableQuery(distributed, "name");
    return new ShardProbe(
        distributed.listEngineArguments().getFirst(),
        joins.stream()
            .map(
                probeJoin ->
                    "SELECT %s FROM %s%s"
                        .formatted(
                            Source.ScannedParts.REPLICA,
                            probeJoin.formatFromClause(distributed, tableQuery, settings),
                            settings.getOverrideClause()))
            .toList(),
        tracksReplicas && settings.isReplicaChoiceStable() ? replicas : Set.of(),
        mayHaveReplicas);
  }

  /** The configured server would fold {@code currentDatabase()} itself. */
  private static String formatTableQuery(TableDefinition distributed, String selectList) {
    List<String> arguments = distributed.listEngineArguments();
    return "SELECT %s FROM system.tables WHERE name = %s AND %s"
        .formatted(
            selectList,
            quoteText(arguments.get(2)),
            arguments.get(1).isEmpty()
                ? "has(currentSchemas(materialize(true)), database)"
                : "database = " + quoteText(arguments.get(1)));
  }
}
