# HIST12: a full pooler in transaction mode counted as unreachable (partly fixed)

**Found by.** Independent testing of the fix of REL16.

**Symptom.** 25 queries waited for a lock behind PgBouncer with 20 server connections. After about 4 s, all got HV00N,
or the planner failed over.

**Cause.** In transaction mode, the connection of the health checks holds no server connection, so a check waits in the
pooler's queue. To a client, that looks like a silent server.

**Fix.** While a check waits, any response of the server ends it (`PoolerMonitor`). After 1.5 s without one, the planner
cancels its newest statement: the pooler forwards that on a connection outside its pool, the server's error proves it
alive, and the statement is repeated. The oldest statement is never cancelled. A reserving transaction was rejected,
because it would block PgBouncer's `PAUSE`. Cost: up to 2 s of one statement's work per check, while the pool is full.

**No fix is possible** if only other clients fill the pool. The planner then gets the same bytes as from a pooler whose
server is frozen: a login, and silence. P5 requires HV00N within 5 s for that one.

**Test.** `PostgresPoolerTest.staysHealthyWhileItsOwnStatementsFillThePooler`. For other clients,
`staysHealthyWhileAllServerConnectionsAreBusy` is expected to fail.
