# HIST3 = DOC17: queries hung while the secondary beside an arbiter was down

**Found by.** Independent testing under load and faults. Also found by testing of the connector.

**Symptom.** Every query waited for its `statement_timeout`, and the backend counted as available.

**Cause.** A query reads at the primary's latest write, and MongoDB waits until a majority has that write. The health check
only pinged.

**Fix.** `ClusterClock` reads `hello`, for queries and health checks, and refuses once the majority commit point has stayed
behind a write for 3 s. A set of one member is exempt, since it waits only for its own disk. On a sharded cluster, the
command that starts a transaction has 4.5 s to reach the snapshot; that has no test. Cost: a set whose majority lags by over
3 s is refused instead of answered late.

**Test.** `MongoReplicaSetTest.refusesASecondaryAndAStalledCommitPoint`.
