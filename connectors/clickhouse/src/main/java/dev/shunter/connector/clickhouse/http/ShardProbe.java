package dev.shunter.connector.clickhouse.http;

import java.util.Set;

/**
 * A short query that needs every shard of a cluster.
 *
 * @param query returns the replica that answers for each shard
 * @param replicas its rows at the discovery; empty if they are unknown or random
 * @param mayHaveReplicas whether ClickHouse may replace a silent server with another
 */
public record ShardProbe(
    String cluster, String query, Set<String> replicas, boolean mayHaveReplicas) {}
