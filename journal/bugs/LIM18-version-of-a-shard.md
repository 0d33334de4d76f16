# LIM18: the versions of ClickHouse's shards were not checked

**Found by.** A review of the documented limits.

**Symptom.** A table was served although its shard reported version 24.8, whose `least` and `greatest` treat NULL differently.

**Cause.** Only the configured server's version was read.

**Fix.** The discovery reads each shard's version with its tables, and refuses the relation below the minimum. No cost. It sees the replicas that answer it, so an older one is refused only at the discovery after a failover.

Still no other version than 26.7 was run.

**Test.** `ClickHouseReplicaTest.refusesAShardBelowTheMinimumVersion`, in which a proxy replaces the version.
