package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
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
      if (tables.isLocal(input) && mayChooseReplica(input)) {
        throw createRefusal(input);
      }
    }
  }

  private boolean mayChooseReplica(TableDefinition relation) {
    if (relation.readsShards()) {
      return tables.mayHaveReplicas(relation);
    }
    if (!relation.isView() && !relation.isTableFunction()) {
      return false;
    }
    if (ClusterCall.listCalls(relation).stream().anyMatch(call -> call.mayHaveReplicas(tables))) {
      return true;
    }
    // A plan evaluates the scalar subqueries of its views.
    return tables.hasHiddenInput(relation)
        && tables.mayAnyClusterHaveReplicas()
        && tables.hasRemoteStep(relation);
  }

  private SqlException createRefusal(TableDefinition input) {
    String grantRemedy =
        client.isAccepted("SELECT '' FROM system.clusters WHERE 0", "ACCESS_DENIED")
            ? ""
            : "; or, if each shard has one replica, run in ClickHouse: "
                + client.getUser().formatGrant("SELECT ON system.clusters");
    return new SqlException(
        SqlState.FDW_ERROR,
        "a shard of %s may have several replicas, and the one that is read can lack acknowledged writes; to accept that, set allow_stale_reads: true%s"
            .formatted(input.name(), grantRemedy));
  }
}
