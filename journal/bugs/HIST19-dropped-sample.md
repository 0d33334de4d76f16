# HIST19: after MongoDB's connections were dropped, a division got 0A000

**Found by.** Independent testing under faults.

**Symptom.** One query got "searching table for a fraction takes over 5 s" for 10 documents, and others waited behind it.

**Cause.** A replacement of the client restarted only statements. A search waited for its timeout, which it took for a slow scan.

**Fix.** A search for fractions, and the sample before a `SELECT *`, start again as soon as the client is replaced.
If only the search's own connection is dropped, the client stays. So only the server enforces the search's timeout: if it has not even reported that 1 s later,
and is healthy, the search runs once more. So does the count that starts a sample. Cost: two more virtual threads per search, and 6 s for a dropped one.

**Test.** `MongoReplicaSetTest.repeatsASearchForFractionsAfterTheConnectionsAreDropped`,
`repeatsASearchForFractionsAfterOnlyItsConnectionIsDropped` and `repeatsASampleAfterOnlyItsConnectionIsDropped`.
