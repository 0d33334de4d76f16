# HIST17: in a pooler's session mode, a locked table made the backend unreachable on another planner

**Found by.** Independent testing of outages.

**Symptom.** One planner's queries waited for a lock and filled PgBouncer. Another planner's query got HV00N after 3.4 s.

**Cause.** A planner whose query waited for the pooler gave up the connection of its health checks, lest such connections
fill the pool. Its next check then waited in the queue.

**Fix.** A health check gives its connection up only if no planner has a running transaction in the database, so that no
server connection would become free otherwise. Cost: in a pool with no more connections than planners, a query waits up to
half a second longer. A pool that another application fills is the limit that HIST12 describes.

**Test.** `PostgresPoolerTest.keepsItsReservedConnectionWhileAnotherPlannerFillsThePooler` and
`yieldsItsReservedConnectionIfHealthChecksFillThePooler`.
