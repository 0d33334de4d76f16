# REL49: a frozen shard delays the first ClickHouse discovery by 4 s per table (open)

**Found by** independent testing of the fix of REL23.

**Symptom.** With 15 Distributed tables over a view and a frozen shard, a new planner first served a local table after 73 s.
For some seconds after the shard resumed, a `readonly = 1` user also got 40001; that has no test.

**Cause.** `TableResolver.isAcceptedByShards` queues its probes per relation, so each waits for its own timeout.

**Fix.** Not attempted. With one queue per cluster, a view with a slow subquery would leave the cluster's other tables unserved, as in REL43.

**Test.** `ClickHouseClusterTest.completesTheFirstDiscoveryWhileTheShardOfSeveralViewsIsFrozen` is expected to fail.
