# DOC20: a long query and `createIndex` blocked a sharded collection's writes

**Found by.** Independent testing of the MongoDB fixes.

**Symptom.** The application's writes waited until the query ended, other queries got 40001, and `moveChunk` failed.

**Cause.** The transactions of the DOC14 fix never yield their locks, and writers queue behind a waiting DDL command.

**Fix.** A transaction's command has a `maxTimeMS` of 400 ms, and its result is buffered, up to 2 MB, until the transaction
has ended. Beyond a limit, or after a lock timeout, the command runs without a transaction at the same snapshot, after the scan
that waits for prepared writes. For a single collection that scan has the command's filter. Cost: the lost attempt and that
scan for each slow or large command; not measured.

**Dead planners.** Only a client can end a transaction, and without transactions each `LIMIT` and join would scan whole
collections. A `find` without a limit uses the scan instead, which reads no more than it does. For the other commands,
`OrphanedTransactions` lets every planner kill a planner's transaction that two listings, 2 s apart, show idle. A first attempt
also killed ended transactions, which a router goes on listing. If no planner runs, nobody can end it: the locks stay for 60 s.

**Views.** A view whose sources the user cannot list or read allows no scan, so its transaction stays unlimited. Every 200 ms a
new transaction probes its locks, and a lock timeout ends it. Cost: one `$currentOp` per router every 2 s; not measured.

**Closing.** A transaction ends in the background, which a closing connector cut off; it waits up to 5 s for that. A command
that timed out in a transaction also has its session killed. Either may have caused one failure of `holdsNoTransactionDuringASlowCommand`.

**Test.** In `MongoShardedClusterTest`: `holdsNoTransactionWhileRowsAreConsumed`, `holdsNoTransactionDuringASlowCommand`,
`readsALargeViewWhoseSourceTheUserCannotRead`, `holdsNoLockAfterItsPlannerIsLost`, `endsTheTransactionOfALostPlannerAndNoOther`,
`keepsALongTransactionUntilACommandWaitsForItsLocks` and `endsItsTransactionsBeforeItCloses`.
`holdsNoLockAfterTheLastPlannerIsLostDuringAnAggregate` is an expected failure.
