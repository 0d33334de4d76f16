# HIST14 (Neo4j and MongoDB): one silently dropped connection blocked its query

**Found by.** Independent testing of the fix of HIST2.

**Symptom.** A proxy discarded one connection's bytes, and its query waited for `statement_timeout`.

**Cause.** Nothing looked for Neo4j's lost statements. MongoDB's look-up was not made with several routers or a read
preference, because it could reach another server than the command.

**Fix.** `DroppedConnections` closes a silent Bolt connection that two runs of `SHOW TRANSACTIONS`, 2 s apart, do not list.
The statement runs again, or its query if it had delivered rows. A load balancer or a slow link can make a live statement
seem lost, so each closure doubles the silence that the same statement gets. `OwnOperations` addresses `$currentOp` to each
MongoDB server through a server selector. With `loadBalanced=true` no client can choose the router, but each connection reports its `serviceId`.
There, each look-up opens a new connection, and counts only for the commands that went to the same router.
Cost: a listing every 2 s while a statement is silent, and behind a load balancer two logins per second; not measured.

**Test.** `Neo4jConformanceTest.recoversFromOneDroppedConnection`,
`MongoShardedClusterTest.abortsOnlyTheLostCommandAmongSeveralRouters`,
`abortsALostCommandBehindALoadBalancer` and `abortsOnlyTheLostCommandAmongLoadBalancedRouters`.
