# LIM11: a ClickHouse shard lacked acknowledged inserts without `allow_stale_reads`

**Found by.** A review of the documented limits.

**Symptom.** With a row on a shard's second replica only, `count(*)` of the `Distributed` table was 0.

**Cause.** The only defense was ClickHouse's own delay, which has whole seconds, and exists only for replicated engines.

**Fix.** A relation for which ClickHouse may choose among replicas is not served without `allow_stale_reads: true`, as for `failover_hosts`. No exact check was found:

| Option | Why it proves nothing |
|---|---|
| Wait until `system.replicas` shows an empty queue at the end of the log | In ClickHouse's source, a query can receive the status that an earlier query requested. The replica reads the log from its own Keeper server, which can lag. Unreplicated engines have no log |
| `SYSTEM SYNC REPLICA` on each shard | Exact for replicated engines, but no `SELECT` can send it through the configured server |
| `select_sequential_consistency` | Covers only quorum inserts, and Shunter cannot see how clients insert |
| Compare the parts of all replicas | Needs every replica to be up. Unreplicated engines number and merge their parts independently |

None of these was run. clickhouse-local 26.7 has neither a Keeper nor an interserver port, conda-forge offered no server, and Debian's is 18.16. The tests use real shards whose replicas are unreplicated tables with different rows.

**Cost.** A cluster with replicas needs the key, which leaves the accepted lag to the profile. A cluster without them needs a grant or [a probe](PUB900-clusters-without-a-grant.md), and a nested `Distributed` table always needs the key.
If the server has a cluster with replicas, each discovery plans the views with unknown inputs. A new replica is noticed at the next discovery.
Replicas stay unnoticed below a view on a shard, and below an unknown view that reads them in a scalar subquery or through `remote('a|b')`.

**Test.** `ClickHouseReplicaTest.servesReplicasOnlyIfStaleReadsAreAllowed`, `servesShardsWithoutReplicas`, `expandsAMacroInTheNameOfACluster` and `skipsALaggingReplicaIfTheProfileLimitsItsDelay`.
`noticesReplicasBelowAnUnknownView` is an expected failure.
