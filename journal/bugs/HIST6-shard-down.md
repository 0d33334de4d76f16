# HIST6: one shard that was down blocked all queries for minutes

**Found by.** Independent testing under load and faults.

**Symptom.** With one of two shards killed, the median query took 114 s, and the backend counted as available.

**Cause.** The reading of the cluster time goes to all shards. It had no timeout, and its waiters repeated it one after
another. The health check pinged only the router.

**Fix.** The health check sends the same reading. A reading has 4.5 s, and its failure is that of all its waiters. Cost:
collections on the remaining shards are refused too, and each health check reaches every shard.

**Test.** `MongoShardedClusterTest.refusesAllQueriesWhileAShardIsFrozen`.
