# HIST2 (MongoDB): a dropped connection blocked all queries of a planner

**Found by.** Independent testing under load and faults.

**Symptom.** After connections were dropped without a reset, one lost `ping` blocked 323 queries for 35 s.

**Cause.** The shared reading of the cluster time had no timeout of its own, and a statement has no read timeout.

**Fix.** `BoundedRead` gives shared readings 4.5 s, and repeats them on another connection every second. `ReplaceableClient`
replaces a client that is silent while a new one responds, and restarts its queries. `LostStatements` restarts a query whose
command is absent from `$currentOp` for 3 s. A read timeout was rejected, since it would abort long commands. [The look-up asks every server](HIST14-neo4j-and-routers.md) that may run the command. Cost:
one `$currentOp` per health check while a call is slow; not measured.

**Test.** `MongoReplicaSetTest.continuesOnNewConnectionsAfterTheOpenOnesAreDropped`,
`MongoReplicaSetTest.abortsOnlyTheStatementWhoseCommandIsLost`.
