# DOC70: searches for fractions took turns beside writers

**Found by** independent testing of the fix of [KA16](bug-KA16-fraction-before-snapshot.md).

**Symptom.** With 1,500,000 documents, 40 clients and 50 inserts per second into another database, a look-up with `/` took a median of 4.8 to 11.7 s,
against 2.7 s on 98c91eca, and could reach its timeout of 10 s.

**Cause.** Each query searched its own snapshot after it ran, under one lock, and every write in the replica set gives a new snapshot.

**Fix.** The shared search before the query pins a snapshot, which is later than the start of every query that shares it. It scans all tables that
the statement divides in that backend, and the queries then read that snapshot, so they need no second scan. A query that loses the snapshot, or runs
again for another reason, reads a new one and searches it afterwards, as before. In one pair of runs on a busy machine, the case went from a median of 11.5 s,
31 answers and 64 timeouts to 2.3 s, 349 answers and no timeout.

**Cost.** Such a query omits the writes that arrive during its scan, after its own start, and its statements are not merged with those of other queries.

**Tests.** `InferredQueriesTest.searchesEachTableOnceBesideAWriter` and `InferredColumnCheckTest.searchesEachSnapshotOnce`.
