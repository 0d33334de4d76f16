package dev.shunter.connector.clickhouse.http;

import java.util.List;
import java.util.Set;

/**
 * A short query that needs every shard of a cluster.
 *
 * @param queries alternatives, of which the first that the user may run returns the replica that
 *     answers for each shard. While one attempt is running, another tries them in reverse order
 * @param replicas its rows at the discovery; empty if they are unknown or random
 * @param mayHaveReplicas whether ClickHouse may replace a silent server with another
 */
public record ShardProbe(
    String cluster, List<String> queries, Set<String> replicas, boolean mayHaveReplicas) {}
