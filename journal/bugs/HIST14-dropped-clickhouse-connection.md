# HIST14 in ClickHouse: one silently dropped connection blocked its query

**Found by** independent testing of the fix of HIST2.

**Symptom.** A proxy discarded one connection's bytes, and its query waited for `statement_timeout`.

**Cause.** A statement has no read timeout, and health checks use another connection.

**Fix.** After 2 s of silence, `DropDetector` looks for the query id in `system.processes`. Without that grant, it sends a statement with the same id, which the server refuses while the first one runs.
If the id is absent on nine connections, and again 2 s later, the statement is repeated with twice the timeout. After its first rows, it fails with HV00N.
Behind a load balancer, it must be absent on every server whose name was in a response of the last hour. So a dropped connection still waits for an hour after a server has left, and behind a proxy that assigns its own ids.

**Cost.** One probe per 2 s of a silent statement. Without the grant, the server logs each as an error. Not measured.

**Test.** `ClickHouseConformanceTest.recoversFromOneDroppedConnection`, `ClickHouseRaceTest.repeatsTheStatementOfADroppedConnection` and `keepsTheConnectionOfASlowStatement`.
`repeatsTheStatementOfADroppedConnectionToALoadBalancer` has a proxy that reports two server names in turn. `repeatsTheStatementOfADroppedConnectionAfterAServerHasLeftTheLoadBalancer` is an expected failure.
