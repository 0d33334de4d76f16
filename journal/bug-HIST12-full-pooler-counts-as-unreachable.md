# HIST12: a full pooler in transaction mode counts as unreachable (open)

**Found by.** Independent testing of the fix of REL16.

**Symptom.** 25 queries waited for a lock behind PgBouncer with 20 server connections. After about 4 s, all got HV00N,
or the planner failed over.

**Cause.** In transaction mode, the connection of the health checks holds no server connection, so a check waits in the
pooler's queue. To a client, that looks like a silent server.

**Fix.** None. Two designs were rejected without a trial. An open transaction would reserve a server connection, but
would block PgBouncer's `PAUSE` and count as idle in transaction. Accepting a login to the pooler as a response would
hide a frozen server, and prevent the failover from it.

**Test.** `PostgresPoolerTest.staysHealthyWhileAllServerConnectionsAreBusy` is expected to fail.
