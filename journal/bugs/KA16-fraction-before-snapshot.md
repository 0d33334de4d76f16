# KA16: a fraction could arrive between its search and the snapshot

**Found by.** A review of the code; reproduced with an update during a search of 200,000 documents.

**Symptom.** A query saw a write that had stored a fraction, and still divided that column as integers.

**Cause.** The search for fractions ended before the query took its snapshot. A second search of the current rows, after the
query, missed a fraction that had been removed again.

**Fix.** On a MongoDB replica set or sharded cluster, the query reads the snapshot that was searched ([DOC70](DOC70-serial-searches-for-fractions.md)).
After a retry, a second search reads the snapshot that the result names, and the query runs again if a column has widened.

**Open.** A standalone server and Neo4j cannot read a past state, and neither can a replica set after its history window (300 s by
default), which matters only for a retried query; there the current rows are searched. No second search follows a query that fails, as by a division by zero.

**No exact answer exists there beside updates.** After the first search has passed a document, an update sets its `n` to 0.5, the query reads another document,
and an update restores `n`. Had the first update stored 2, both searches and the query would read the same documents, and the write counters would be the same,
but `7 / 2` must be 3.5 in one case and 3 in the other. Only an interval without writes that spans a scan and the query tells them apart.

A standalone server has no oplog, change stream or snapshot read from which to recover the overwritten value, and a reader cannot block writers for a scan.
The remaining choice is 40001 for every such query during whose scan of the whole table a write occurs, with or without a fraction.
That would refuse look-ups that 98c91eca answers correctly, so the query is answered.

**Failed attempt on Neo4j.** The argument holds there too, because a bookmark counts commits and does not tell what they stored.
The second search was made to end at the bookmark of the query's reads, with up to 30 repeats of both. With 200,000 nodes and one commit per second, all 104 look-ups were answered.
Beside 20 commits/s to another label, all 4 got 40001 after about 7 s; without the change, all 76 were answered, in a median of 0.3 s. It was not kept.
`Neo4jSnapshotTest.findsAFractionThatOnlyTheSnapshotHas` is expected to fail.

**Tests.** `MongoInferredFractionTest.dividesAsFloatsIfTheSnapshotHasAFraction` and `dividesAsFloatsIfOnlyTheSnapshotHasAFraction`, and
`MongoShardedClusterTest.searchesTheSnapshotOfASessionForFractions`. `MongoChangingCollectionsTest.findsAFractionThatOnlyTheSnapshotHas`
builds both cases on a standalone server, and is expected to fail.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Defined. The reference has the committed type, and every row that a query reads must fit it. The searches remain, so a lasting fraction still widens the column first. Tests: `MongoChangingCollectionsTest.dividesByTheCommittedTypeUntilAFractionIsRead`.

**Fixed on a standalone server,** as part of LIM12. The second search has seen every row of the query's state unless one was updated or deleted meanwhile.
The session's snapshot id holds its write counters, and `Connector.verifyRowsRetained` compares them after that search. WiredTiger can count an update as an insert,
so the collection's count is subtracted from the inserts. After a change the query runs again, and after four runs it gets 40001 with the remedies.

**Cost.** One more `$collStats` per query, and availability beside frequent updates. Of ten look-ups with `/` in 200,000 documents:

| Concurrent writes | Before | After |
|---|---|---|
| Up to 50 inserts/s | Not measured | 10 answers |
| 5 updates/s | Not measured | 10 answers, with a version that also counted inserts |
| Up to 50 updates/s | 10 answers | 10 times 40001, after 0.7 s |

Without [its plugin](LIM12-fraction-in-the-change-log.md), Neo4j keeps the verdict above, since its bookmark does not tell inserts or other labels apart.

**Tests.** `MongoChangingCollectionsTest.rejectsASearchThatMayMissAFractionOfTheQuerysState` and `acceptsASearchBesideInserts`. `DivisionBesideNewFieldsTest` covers the planner's call, its repeat and its 40001.
`Neo4jSnapshotTest.findsAFractionThatOnlyTheQuerysStateHas` is expected to fail.
