# DOC83: a query with `/` got HV000 during `movePrimary`

**Found by** independent testing of the MongoDB fixes.

**Symptom.** Beside 70 moves of a sharded cluster's database, 67 of 20,102 queries that divide an inferred `bigint` got HV000. 98c91eca answered all of its run.

**Cause.** MongoDB rejects a snapshot from before the move with MigrationConflict. The search for fractions treated that as a final error, as did a bare scan.

**Fix.** The error counts as a lost snapshot, so the query runs again with a new one. Cost: continuous moves can end a query with 40001.

**Test.** `MongoErrorsTest.retriesAfterAMigrationConflict`.
