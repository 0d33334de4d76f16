# HIST19: after MongoDB's connections were dropped, a division got 0A000

**Found by.** Independent testing under faults.

**Symptom.** One query got "searching table for a fraction takes over 5 s" for 10 documents, and others waited behind it.

**Cause.** A replacement of the client restarted only statements. A search waited for its timeout, which it took for a slow scan.

**Fix.** A search for fractions, and the sample before a `SELECT *`, start again as soon as the client is replaced. Left: if
only the search's own connection is dropped, the client stays, and the query gets 0A000. Cost: one more virtual thread per search.

**Test.** `MongoReplicaSetTest.repeatsASearchForFractionsAfterTheConnectionsAreDropped`.
`repeatsASearchForFractionsAfterOnlyItsConnectionIsDropped` is an expected failure.
