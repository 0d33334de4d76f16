# REL49: a frozen shard delays the first ClickHouse discovery by 4 s per table

**Found by** independent testing of the fix of REL23.

**Symptom.** With 15 Distributed tables over a view and a frozen shard, a new planner first served a local table after 73 s.
For some seconds after the shard resumed, a `readonly = 1` user also got 40001; that has no test.

**Cause.** `TableResolver.isAcceptedByShards` queues its probes per relation, so each waits for its own timeout.

**Fix.** A relation's first probe follows the read of its shards' definitions, which is queued per cluster. If that cluster was silent in this discovery, the probe is not sent. Probes keep their own queues, so that a slow view delays only itself.

**Cost.** None.

**Test.** `ClickHouseFrozenShardTest.completesTheFirstDiscoveryWhileTheShardOfSeveralViewsIsFrozen`.
