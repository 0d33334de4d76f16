# STR16 = DOC27: every query of a sharded MongoDB cluster leaked a cursor

**Found by.** Independent stress testing, and independent testing of the MongoDB fixes. The fix of DOC14 caused it.

**Symptom.** After 9,000 look-ups, the router and each shard had 9,007 open cursors, of about 10 kB each.

**Cause.** A transaction starts with a `find` of no documents, whose cursor outlives the transaction. It never expires,
because the driver keeps using its session.

**Fix.** A statement kills that cursor after its transaction. Cost: one more command in the background; not measured.

**Test.** `MongoShardedClusterTest.leavesNoCursorOfATransactionOpen`.
