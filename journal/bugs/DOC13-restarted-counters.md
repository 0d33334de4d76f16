# DOC13: a standalone server mixed the states before and after `$out`

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** A query returned the old `debits` with the new `credits`.

**Cause.** The write counters restart with a new collection, and reach the same values after the same load.

**Fix.** The reading includes the storage engine's file, which a new collection changes. Cost: none.

**Test.** `MongoChangingCollectionsTest.detectsAReplacementWithEqualWriteCounters`.
