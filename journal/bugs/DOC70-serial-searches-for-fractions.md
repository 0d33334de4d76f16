# DOC70: searches for fractions took turns beside writers

**Found by** independent testing of the fix of [KA16](KA16-fraction-before-snapshot.md).

**Symptom.** With 1,500,000 documents, 40 clients and 50 inserts per second into another database, a look-up with `/` took a median of 4.8 to 11.7 s,
against 2.7 s on 98c91eca, and could reach its timeout of 10 s.

**Cause.** Each query searched its own snapshot after it ran, under one lock, and every write in the replica set gives a new snapshot.

**Fix.** The shared search before the query pins a snapshot, which is later than the start of every query that shares it. It scans all tables that
the statement divides in that backend, and the queries then read that snapshot, so they need no second scan. A query that loses the snapshot, runs
again, or is answered by a challenger or a hedge, reads a new one and searches it afterwards, as before. In one pair of 25 s runs on a busy machine, with 1,000,000 documents,
40 clients and an update every 20 ms, the median fell from 4.6 s to 1.4 s, and the answers rose from 244 to 720. None lacked a write from before its query.

**Cost.** Such a query omits the writes that arrive during its scan, after its own start, and its statements are not merged with those of other queries.

**Tests.** `MongoInferredFractionTest.searchesEachTableOnceBesideAWriter` and `InferredColumnCheckTest.searchesEachSnapshotOnce`.
