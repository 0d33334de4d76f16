# PUB900: shards without replicas were not served without a new grant

**Found by** a review of the fix of [LIM11](LIM11-lagging-replicas.md), which caused it. No release had it.

**Symptom.** With the grants that c60665fa documented, no `Distributed` table was served. The refusal also named the grant where it could not help, as for a nested table.

**Cause.** Only `system.clusters` proved that a shard has one replica.

**Fix.** Without that grant, a discovery tries two probes. Both show the configuration, so a stopped replica still counts.

- It enables parallel replicas and reads the settings on the shards. ClickHouse disables them on the way if no shard has a second replica, and otherwise adds the cluster's name. A third setting shows that the shard accepts settings.
- It compares `shardCount()` of `cluster()` and `clusterAllReplicas()`. That needs the grant for those functions, which c60665fa did not document.

The first relies on undocumented behavior, seen on 26.7 only. If another version confirmed a cluster with replicas, reads would have only the limit on the reported delay, as in c60665fa.
Comparing the servers that answer under several values of `load_balancing_first_offset` was rejected, unbuilt, since it misses a stopped replica.

**Cost.** One or two statements per table and discovery; not measured. A user with `readonly = 1` and neither grant can run no probe, and still needs the grant or `allow_stale_reads`.
So does a view over hidden shards. A nested table needs the key, since only the configured server's clusters are known.

**Test.** `ClickHouseReplicaTest.servesShardsWithoutReplicas`, `refusesReplicasWithoutAGrantOnClusters` and `namesTheGrantOnClustersOnlyIfItCanEndTheRefusal`.
