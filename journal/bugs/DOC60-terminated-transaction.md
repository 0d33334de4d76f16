# DOC60: a transaction that Neo4j terminated was reported as an outage

**Found by** `bench faults` on real engines: one of 423,741 queries got HV00N without a fault.

**Symptom.** `backend "routes" is unreachable: The transaction has been terminated ... Explicitly terminated by the user.`

**Cause.** Every terminated transaction counted as an unreachable server. Nobody had terminated this one, and Shunter sends no such command;
why the server did is not traced. It happened while many other statements were being cancelled by closing their connections.

**Fix.** The read is retried, like one that lost its snapshot. A server that shuts down refuses the retry, which gives HV00N.
Cost: a statement that an administrator terminates in Neo4j is retried up to eight times.

**Test.** `Neo4jConformanceTest.retriesAStatementThatTheServerTerminates`.
