# REL43: one slow or dropped shard probe failed all queries of a ClickHouse cluster

**Found by** independent testing of the fix of REL28.

**Symptom.** All Distributed tables of a healthy cluster gave HV00N if one of them read a view with a subquery of 4 s, or for 27 s after the network dropped a probe's connection.

**Cause.** A cluster had one probe. It joined the table that started it, so the shards evaluated that table's scalar subqueries, and nothing confirmed its silence.

**Fix.** Each table has its own probe, which is repeated on a new connection after 0.5 s, and then at doubling intervals. It reads `system.tables` through `cluster()`, at a constant cost.
Only a MergeTree table is joined: if its replicas must be tracked, or if the user lacks the grant for `cluster()`.
A first attempt joined every MergeTree table, and still failed for a row policy with a subquery of 4 s.

Still open: such a policy fails its own table if the join remains and takes 3 s (13 s if replicas may exist).

**Cost.** One probe per second for each table with a long query; not measured. Over other engines than MergeTree, a statement on a frozen replica is not restarted, and a frozen shard is noticed only with that grant.

**Test.** `ClickHouseFrozenShardTest.servesADistributedTableOverAViewWithASlowSubquery`, `servesAShardWhoseRowPolicyHasASlowSubquery`, `survivesTheDroppedConnectionOfAShardProbe` and `repeatsAShardProbeWhoseSecondConnectionIsDroppedToo`.
`servesAShardWhoseRowPolicyHasASlowSubqueryWithoutTheClusterFunction` is an expected failure.

## A time limit on shards

A joining probe now sets `max_execution_time_leaf = 1`. A shard with a slow policy then answers with an error, which shows that it is alive. That test passes.

**Cost.** While one shard answers every probe with that error, another frozen shard goes unnoticed. The error resets the connections to the other shards ([KA9](KA9-shard-crash.md)).

**Open** under `readonly = 1`: `servesAShardWhoseRowPolicyHasASlowSubqueryToAReadOnlyUser` is an expected failure.
