# HIST10: no failover from a primary that accepted no new connections

**Found by.** Independent testing of the fix of HIST2.

**Symptom.** During a smart shutdown, or with a stopped postmaster, queries got HV00N although a standby was healthy.

**Cause.** The check after a failed query used the connection that is reserved for health checks, which still worked.

**Fix.** That check, and the check of a host before a move to it, use a new connection (`Connector.checkNewConnection`),
also for ClickHouse and Neo4j. Its failure closes the idle connections, so that a shutdown can finish. For PostgreSQL, a
login that is unanswered for 1 s adds that check to the next health check. A wait in a pooler's queue is left to the
reserved connection. Cost: one connection per query that fails with HV00N; not measured.

**Test.** `PostgresStandbyTest.failsOverFromAPrimaryThatRefusesNewConnections` and
`failsOverFromAPrimaryThatIgnoresNewConnections`.
