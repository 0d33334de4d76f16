# HIST18: searches and discoveries kept waiting for a replaced host

**Found by.** Independent testing of outages.

**Symptom.** After a failover from a silent Neo4j host, `SELECT *` hung for 30 s, and divisions got 0A000 or HV00N.

**Cause.** A failover abandoned only sessions. Searches for inferred columns and discoveries run outside one.

**Fix.** `FailoverConnector.callCurrentHost` runs them as tasks, which a failover interrupts and repeats on the new host.
Cost: one virtual thread per call, with `failover_hosts` only.

**Test.** `FailoverConnectorTest.repeatsASearchAndADiscoveryThatWaitForAReplacedHost`.
