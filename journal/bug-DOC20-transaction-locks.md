# DOC20: a long query and `createIndex` blocked a sharded collection's writes

**Found by.** Independent testing of the MongoDB fixes.

**Symptom.** The application's writes waited until the query ended, other queries got 40001, and `moveChunk` failed.

**Cause.** The transactions of the DOC14 fix never yield their locks, and writers queue behind a waiting DDL command.

**Fix.** A transaction's command has a `maxTimeMS` of 400 ms, and its result is buffered, up to 2 MB, until the transaction
has ended. Beyond a limit, or after a lock timeout, the command runs without a transaction at the same snapshot, after the scan
that waits for prepared writes. For a single collection that scan has the command's filter. Cost: the lost attempt and that
scan for each slow or large command; not measured. Left: a planner that dies or is paused inside a transaction leaves its
locks for 60 s. Only the client can end it, and without transactions each `LIMIT` and join would scan whole collections.
A view whose sources the user cannot list or read allows no such scan, so its transaction stays unlimited.

**Test.** `MongoShardedClusterTest.holdsNoTransactionWhileRowsAreConsumed` and `holdsNoTransactionDuringASlowCommand`, and
`readsALargeViewWhoseSourceTheUserCannotRead`. `holdsNoLockAfterItsPlannerIsLost` is expected to fail.
