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

## Load balancers and proxies

The last two cases are now fixed.

- A server that no probe reaches delays the verdict only while it answers other requests. A slow statement on a server that is being drained is therefore repeated, which the doubled timeout bounds.
  So that this fails no query, a connection that is dropped after its first rows now retries the query instead of giving HV00N.
- The discovery notices a proxy that replaces query ids. Statements then start with their id as a comment, which the probe finds in `system.processes`. Without that grant, such a connection still waits.

**Test.** The former expected failure, and `ClickHouseRaceTest.repeatsTheStatementOfADroppedConnectionToAProxyThatAssignsQueryIds`.
`repeatsTheStatementOfADroppedConnectionToSuchAProxyWithoutAGrantOnProcesses` is an expected failure.
