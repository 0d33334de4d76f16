# REL28: queries waited for a frozen ClickHouse shard

**Found by** independent testing of the ClickHouse connector.

**Symptom.** After SIGSTOP of a shard, each query of its Distributed table waited for `statement_timeout`.

**Cause.** Health checks reach only the configured server, which waits 300 s for a shard. A lower `receive_timeout` was not tried: a read-only user cannot set it, and a shard that plans for long is silent too.

**Fix.** Sessions that last over 0.4 s share one [probe of their table](REL43-slow-shard-probe.md) per second. If it is silent for 3 s, they fail with HV00N, as do new sessions until it ends.
If a shard may have a second replica, the limit is 13 s, since ClickHouse needs up to 10 s to move on. If the probe reaches another replica than before, the sessions restart: a running statement never moves.

Tables `AS cluster()` or `remote()` (found again as REL48) have a probe too, and that of a nested Distributed table joins it, which reaches the last shards.

Still open: a table function in a view has no probe, and under random load balancing a statement on a frozen replica is not restarted.

**Cost.** The probes. A change of replica restarts running queries once. Not measured.

**Test.** `ClickHouseFrozenShardTest.failsWhileAShardIsFrozen` and `restartsAStatementWhoseReplicaIsFrozen`.
`failsWhileTheShardOfATableFunctionOrANestedTableIsFrozen` covers the other tables. `failsWhileTheShardOfAViewsTableFunctionIsFrozen` is an expected failure.

## Views and other engines

Each call of `cluster()` or `remote()` in a view now has a probe, which reads `system.one` through the same function. Without the grant for `cluster()`, a table of another engine than MergeTree is probed by the join, unless it is a view.

**Cost.** The new probe raises the shards' statement counters once per second of a long query; not measured.

**Open.** `remote()` with a password, which ClickHouse hides; a view without the grant for `cluster()`, since the join would evaluate its subqueries ([REL43](REL43-slow-shard-probe.md)); random load balancing; and the 15 s with replicas.

**Test.** `failsWhileTheShardOfAViewsTableFunctionOrOfAnotherEngineIsFrozen` replaces the expected failure, with its limit of 5 s and the default configuration. `failsWhileTheShardOfAViewIsFrozenWithoutTheClusterFunction` is a new one, with 15 s.
