# KA16: a fraction could arrive between its search and the snapshot

**Found by.** A review of the code; reproduced with an update during a search of 200,000 documents.

**Symptom.** A query saw a write that had stored a fraction, and still divided that column as integers.

**Cause.** The search for fractions ended before the query took its snapshot. A second search of the current rows, after the
query, missed a fraction that had been removed again.

**Fix.** A result names the snapshots that it was read from. On a MongoDB replica set or sharded cluster, the second search
reads that snapshot, and the query runs again if a column has widened. Executions with one snapshot share the search.

**Open.** A standalone server and Neo4j cannot read a past state, and neither can a replica set after its history window (300 s by
default); there the current rows are searched. Their only proof is an interval without writes, which would have to span the scan, so
look-ups beside writers would get 40001. That was not built. No second search follows a query that fails, as by a division by zero.

**Cost.** Beside writers, one statement's searches run in turn. In single runs on a busy machine, 16 clients with a look-up
in 100,000 documents got 36 answers per second beside a writer (50 before), and 110 without one (46 before).

**Tests.** `InferredQueriesTest.dividesAsFloatsIfTheSnapshotHasAFraction` and `dividesAsFloatsIfOnlyTheSnapshotHasAFraction`, and
`MongoShardedClusterTest.searchesTheSnapshotOfASessionForFractions`. `MongoChangingCollectionsTest.findsAFractionThatOnlyTheSnapshotHas`
is expected to fail on a standalone server.
