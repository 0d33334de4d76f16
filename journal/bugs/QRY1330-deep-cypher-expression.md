# QRY1330: a deep expression on a Neo4j table got HV00N from a healthy backend

**Found by.** Independent testing of the backend engines.

**Symptom.** A filter with a sum of 46 integer terms, or with 150 nested CASE expressions, failed with `unexpected Bolt message 126`.

**Cause.** Neo4j's compiler overflowed its stack, could not encode the FAILURE, and answered the PULL with IGNORED, which counted as a protocol error.

**Fix.** IGNORED without a FAILURE is a rejection of that statement, so the query runs again with less pushed.

**Rejected attempt.** `NestingLimits` scanned the finished Cypher and declined over 64 levels of brackets and CASE. It was a threshold on a text detector: the real depth depends on the server's stack, and it declined sums of 21 to 41 terms that Neo4j evaluates.

**Cost.** The rejection is not remembered, so each execution pays for the failed compilations. A sum of 61 terms over 2,000 nodes took 1.1 to 3.3 s on a busy machine.

**Test.** `Neo4jStackOverflowTest` and `BoltConnectionTest`.
