package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/**
 * Refuses the relations for which ClickHouse chooses among the replicas of a shard. No query proves
 * that the chosen one has every acknowledged write (journal/bugs/LIM11-lagging-replicas.md).
 */
record ReplicatedShards(ClickHouseClient client, TableResolver tables) {
  /** Throws if a read of {@code relation} could reach one of several replicas. */
  void verifyRelation(TableDefinition relation) {
    for (TableDefinition input : tables.listKnownDependencies(relation)) {
      if (!tables.isLocal(input)) {
        continue;
      }
      if (input.readsShards()) {
        verifyShardReader(input);
      } else if (input.isView() || input.isTableFunction()) {
        verifyCalls(input);
      }
    }
  }

  private void verifyShardReader(TableDefinition table) {
    if (tables.isNested(table)) {
      throw createRefusal(table, "");
    }
    verifyCluster(table, table.getFunctionName(), table.listEngineArguments().getFirst());
  }

  private void verifyCalls(TableDefinition relation) {
    for (ClusterCall call : ClusterCall.listCalls(relation)) {
      if (!(call.target() instanceof String target)) {
        throw createRefusal(relation, "");
      }
      verifyCluster(relation, call.functionName(), target);
    }
    // A plan evaluates the scalar subqueries of its views.
    if (tables.hasHiddenInput(relation)
        && tables.mayAnyClusterHaveReplicas()
        && tables.hasRemoteStep(relation)) {
      throw createRefusal(
          relation, tables.canListClusters() ? "" : formatGrantRemedy("any cluster"));
    }
  }

  private void verifyCluster(TableDefinition relation, String functionName, String target) {
    if (!tables.mayHaveReplicas(functionName, target)) {
      return;
    }
    if (functionName.startsWith("remote") || tables.canListClusters()) {
      throw createRefusal(relation, "");
    }
    String remedy = formatGrantRemedy("the cluster " + target);
    try {
      if (!probeSingleReplicas(relation, target)) {
        throw createRefusal(relation, remedy);
      }
    } catch (BackendUnavailableException exception) {
      throw createRefusal(
          relation, remedy + "; the check without that grant failed: " + exception.getReason());
    }
  }

  /** Tests, without {@code system.clusters}, whether each shard has one configured replica. */
  private boolean probeSingleReplicas(TableDefinition relation, String cluster) {
    ServerSettings settings = client.getSettings();
    if (relation.readsShards() && settings.formatReplicaProbeSettings() instanceof String clause) {
      String query =
          "SELECT _shard.name FROM "
              + tables.formatShardJoin(relation, ServerSettings.REPLICA_PROBE_QUERY)
              + clause
              + settings.getOverrideClause();
      if (tables.isConfirmedByShards(relation, query)) {
        return true;
      }
    }
    // For clusterAllReplicas, each configured replica is a shard, whether or not it responds.
    String query =
        "SELECT toString((SELECT max(shardCount()) FROM cluster(%1$s, system.one)) = (SELECT max(shardCount()) FROM clusterAllReplicas(%1$s, system.one)))"
            .formatted(quoteText(cluster));
    return tables.isConfirmedByShards(relation, query);
  }

  private String formatGrantRemedy(String scope) {
    return "; or, if no shard of %s has a second replica, run in ClickHouse: %s"
        .formatted(scope, client.getUser().formatGrant("SELECT ON system.clusters"));
  }

  private static SqlException createRefusal(TableDefinition input, String otherRemedy) {
    return new SqlException(
        SqlState.FDW_ERROR,
        "a shard of %s may have several replicas, and the one that is read can lack acknowledged writes; to accept that, set allow_stale_reads: true%s"
            .formatted(input.name(), otherRemedy));
  }
}
