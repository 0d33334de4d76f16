# LIM11: a ClickHouse shard can lack acknowledged inserts without `allow_stale_reads`

**Found by.** A review of the documented limits.

**Symptom.** With a row on a shard's second replica only, `count(*)` of the `Distributed` table was 0.

**Cause.** The only defense is ClickHouse's own delay, which has whole seconds, and exists only for replicated engines.

**Open.** No exact check was found:

| Option | Why it proves nothing |
|---|---|
| Wait until `system.replicas` shows an empty queue at the end of the log | In ClickHouse's source, a query can receive the status that an earlier query requested. The replica reads the log from its own Keeper server, which can lag. Unreplicated engines have no log |
| `SYSTEM SYNC REPLICA` on each shard | Exact for replicated engines, but no `SELECT` can send it through the configured server |
| `select_sequential_consistency` | Covers only quorum inserts, and Shunter cannot see how clients insert |
| Compare the parts of all replicas | Needs every replica to be up. Unreplicated engines number and merge their parts independently |

None of these was run. clickhouse-local 26.7 has neither a Keeper nor an interserver port, conda-forge offered no server, and Debian's is 18.16. The tests use real shards whose replicas are unreplicated tables with different rows.

**Failed attempt.** 1fc426f4 served a relation over several replicas only with `allow_stale_reads: true`. That ended the wrong answer, and was undone before a release, because its cost was worse:

- Every replicated cluster lost its tables at the upgrade (42P01), also with equal replicas and no fault.
- The key that brought them back also ends the refusal of replicas that report a delay, so those users got staler answers than before.
- Nested tables were always refused, and clusters without replicas needed a new grant on `system.clusters`.

c8fef185 replaced that grant with two probes, which worked on 26.7, also with a stopped replica. Under `enable_parallel_replicas = 2`, the shards receive that setting as 0 only if none has a second replica.
With the grant for `cluster()`, its `shardCount()` can be compared with that of `clusterAllReplicas()`. A user with `readonly = 1` and the documented grants can run neither.

**Test.** `ClickHouseReplicaTest.readsAnInsertThatOnlyAnotherReplicaHasAcknowledged` is an expected failure.
