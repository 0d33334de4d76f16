# KA16: a fraction could arrive between its search and the snapshot

**Found by.** A review of the code; reproduced with an update during a search of 200,000 documents.

**Symptom.** A query saw a write that had stored a fraction, and still divided that column as integers.

**Cause.** The search for fractions ended before the query took its snapshot.

**Fix.** The search is repeated after the query, which runs again if a column has widened. A fraction that is both stored and
removed between the two searches, in a row that the query does not read, is still missed. Cost: a second scan for `/` on an
inferred `bigint`.

**Test.** `InferredQueriesTest.dividesAsFloatsIfTheSnapshotHasAFraction`.
`MongoChangingCollectionsTest.findsAFractionThatOnlyTheSnapshotHas` is expected to fail. Its fix, which was not built, is a
search inside the query's own session; sessions do not know which columns their query divides.
