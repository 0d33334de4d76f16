# DOC14: a sharded cluster showed half of a transaction

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** Beside transfers between two shards, 2% of the sums of all balances were wrong.

**Cause.** In MongoDB 8.3.7, a `getMore` of a snapshot read outside a transaction does not wait for a prepared transaction.

**Fix.** On a sharded cluster each command runs in a read-only transaction at the snapshot's time. `$unionWith` is not
allowed there, so unions run in Shunter. For a view with it, and after a transaction has outlived its 60 s, a `find` without
a result first scans each source, which waits for every prepared write. Time series and capped collections need neither.
Cost: two more commands per statement, or that scan; not measured.

**Test.** `MongoShardedClusterTest.waitsForATransactionThatOneShardHasNotCommitted`,
`MongoShardedClusterTest.holdsNoTransactionWhileRowsAreConsumed`. DOC20 shortened the transactions.
