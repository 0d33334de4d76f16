# OPS1362: "prepared statement does not exist" after a restart of the primary

**Found by.** Independent testing of failover.

**Symptom.** With `failover_hosts`, 8 of 25 restarts of the primary made one later query fail with HV000.

**Cause.** The check of the server's process failed early in a pipeline, and the session cancelled the rest to keep its transaction. The server then skipped the remaining Parse messages, whose names the connection had already recorded.
The connection returned to the pool. A cancellation that preceded the savepoint could likewise leave a failed rollback for the next user.

**Fix.** `WireConnection.discardResults` accepts an error only in the pipeline's last statement, and only once every Parse is confirmed. Otherwise the connection is closed. This covers every check that can fail early.

**Cost.** One new connection in that case.

**Test.** `PostgresStandbyTest.answersAfterACancellationThatARestartHasCaused`. In the finder's case, 175 of 175 queries succeed.
