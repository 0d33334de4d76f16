# KA16: a fraction could arrive between its search and the snapshot

**Found by.** A review of the code; reproduced with an update during a search of 200,000 documents.

**Symptom.** A query saw a write that had stored a fraction, and still divided that column as integers.

**Cause.** The search for fractions ended before the query took its snapshot. A second search of the current rows, after the
query, missed a fraction that had been removed again.

**Fix.** On a MongoDB replica set or sharded cluster, the query reads the snapshot that was searched ([DOC70](bug-DOC70-serial-searches-for-fractions.md)).
After a retry, a second search reads the snapshot that the result names, and the query runs again if a column has widened.

**Open.** A standalone server and Neo4j cannot read a past state, and neither can a replica set after its history window (300 s by
default), which matters only for a retried query; there the current rows are searched. No second search follows a query that fails, as by a division by zero.

**No exact answer exists there beside updates.** After the first search has passed a document, an update sets its `n` to 0.5, the query reads another document,
and an update restores `n`. Had the first update stored 2, both searches and the query would read the same documents, and the write counters would be the same,
but `7 / 2` must be 3.5 in one case and 3 in the other. Only an interval without writes that spans a scan and the query tells them apart.

**Failed attempt.** The write counters of a standalone server were read before the search and verified after the query, and both ran up to nine times.
That is exact, but refuses what 98c91eca serves. With 500,000 documents and five updates per second, none of which stored a fraction, all 6 look-ups got 40001,
after a median of 3.7 s; 98c91eca answered all 39, in 0.55 s. With one update per second, both answered all. It was reverted.

**Tests.** `InferredQueriesTest.dividesAsFloatsIfTheSnapshotHasAFraction` and `dividesAsFloatsIfOnlyTheSnapshotHasAFraction`, and
`MongoShardedClusterTest.searchesTheSnapshotOfASessionForFractions`. `MongoChangingCollectionsTest.findsAFractionThatOnlyTheSnapshotHas`
builds both cases on a standalone server, and is expected to fail.
