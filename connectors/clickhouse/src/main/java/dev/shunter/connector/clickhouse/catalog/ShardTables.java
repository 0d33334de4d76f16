package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;

/**
 * The tables that a Distributed table reads, as its shards define them.
 *
 * @param isReplicaChoiceRandom whether consecutive statements reach different replicas of a shard
 */
record ShardTables(List<TableDefinition> definitions, boolean isReplicaChoiceRandom) {
  /** Random load balancing chooses the same of two replicas this often in 1 of 32,768 cases. */
  private static final int RANDOM_READING_COUNT = 16;

  static ShardTables readFromShards(ClickHouseClient client, TableDefinition distributed) {
    requireCompleteResults(client, distributed);
    String query =
        "SELECT _shard.*, %s FROM %s%s"
            .formatted(
                Source.ScannedParts.REPLICA,
                formatFromClause(distributed, TableDefinition.SELECT_LIST, client.getSettings()),
                client.getSettings().getOverrideClause());
    int readingCount = client.getSettings().isReplicaChoiceStable() ? 1 : RANDOM_READING_COUNT;
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < readingCount; index++) {
      rows.addAll(client.queryTexts(query, TableDefinition.COLUMN_COUNT + 1));
    }
    long replicaCount =
        rows.stream().map(row -> row.getString(TableDefinition.COLUMN_COUNT)).distinct().count();
    return new ShardTables(
        rows.stream().map(TableDefinition::parseRow).distinct().toList(),
        replicaCount * readingCount > rows.size());
  }

  /** A shard silently ignores the settings that its user may not change. */
  private static void requireCompleteResults(ClickHouseClient client, TableDefinition distributed) {
    String query =
        "SELECT _shard.name FROM "
            + formatShardJoin(
                distributed, ServerSettings.formatIncompleteResultQuery(), client.getSettings())
            + client.getSettings().getOverrideClause();
    List<Row> rows = client.queryTexts(query, 1);
    if (!rows.isEmpty()) {
      throw new SqlException(
          SqlState.FDW_ERROR,
          "results could be stale or incomplete, because the profile on a shard of %s fixes %s"
              .formatted(distributed.name(), rows.getFirst().getString(0)));
    }
  }

  /** Returns the assumption that the shards' tables keep their engines, keys and indexes. */
  Source.ShardLayouts createSource(TableDefinition distributed, ServerSettings settings) {
    return new Source.ShardLayouts(
        distributed.name(),
        formatFromClause(
            distributed, "name, " + Aspect.LAYOUT.getExpression() + " AS _layout", settings),
        Source.Assumption.createFingerprint(
            definitions.stream().map(table -> table.createSource(Aspect.LAYOUT).fingerprint())));
  }

  /** The configured server would fold {@code currentDatabase()} itself. */
  private static String formatFromClause(
      TableDefinition distributed, String selectList, ServerSettings settings) {
    List<String> arguments = distributed.listEngineArguments();
    return formatShardJoin(
        distributed,
        "SELECT %s FROM system.tables WHERE name = %s AND %s"
            .formatted(
                selectList,
                quoteText(arguments.get(2)),
                arguments.get(1).isEmpty()
                    ? "has(currentSchemas(materialize(true)), database)"
                    : "database = " + quoteText(arguments.get(1))),
        settings);
  }

  /**
   * Each shard evaluates the right input of a join without GLOBAL, and reads no row of the left one
   * under a false condition. Every algorithm but the hash join also needs a key.
   *
   * @param query must return a column {@code name}
   */
  private static String formatShardJoin(
      TableDefinition distributed, String query, ServerSettings settings) {
    return "%s AS _rows RIGHT JOIN (%s) AS _shard ON %s SETTINGS final = 0%s"
        .formatted(
            distributed.name().formatSql(),
            query,
            settings.canChooseJoinAlgorithm() || settings.hasHashJoin()
                ? "0"
                : "_rows._table = _shard.name AND _rows._table IN ()",
            settings.canChooseJoinAlgorithm() ? ", join_algorithm = 'hash'" : "");
  }
}
