# HIST16: a shard's lost secondary hung queries of time series and capped collections

**Found by.** Independent testing under faults.

**Symptom.** A shard with a primary, a secondary and an arbiter lost its secondary and got a write. Each query waited for
its `statement_timeout`.

**Cause.** Outside a transaction, a snapshot read waits for the majority under the query's `maxTimeMS`. A router does not
show the shards' commit points, by which `ClusterClock` detects this on a replica set.

**Fix.** Before its first such read of a collection, a session [counts it](DOC43-orphaned-documents.md) with a majority at the snapshot's time, within 4.5 s, and
otherwise fails with HV00N. A user who may read only a view of the collection skips this. Cost: one more command per query and
collection, to all its shards; not measured.

**Test.** `MongoShardedClusterTest.refusesAReadWhileItsShardHasNoCurrentSnapshot`.
