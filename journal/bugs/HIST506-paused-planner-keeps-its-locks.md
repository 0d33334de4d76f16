# HIST506: a paused planner keeps its PostgreSQL table locks (partly fixed)

**Found by.** Independent testing, in a record of requests under faults.

**Symptom.** A planner was paused during a query with several statements in one backend. A later `ALTER TABLE`, and the other planners' look-ups behind it, waited until that planner was killed.

**Cause.** The server ended the transaction only at the query's `statement_timeout`. The check of [HIST502](HIST502-deadlock-with-a-migration.md) runs in the planner.

**Fix.** `idle_in_transaction_session_timeout` is at most 10 s. The server counts a transaction as idle once a result is in the socket's buffer, while the planner may process it for much longer.
So `TransactionHeartbeat` sends a Sync every 2 s from another thread, which restarts that timer. A query whose transaction has ended that way is retried.

**Measured.** Beside a stopped planner process, DDL waited 10.0 s in both of two runs, and the query was answered after the planner had resumed.

**Cost.** One timer per transaction. A pause of over 8 s can repeat a query.

**Open.** A server that is blocked in the write of a large result is not idle. From its side, that is the same as a slow consumer: it reads no heartbeat meanwhile, and `tcp_user_timeout` would end both.
Fetching each result in limited parts would close most of the gap, but it costs a round trip per part and disables parallel plans. It was not built.

**Tests.** `PostgresDefinitionTest.releasesTheLocksOfASilentPlanner` and `PostgresSilentPlannerTest`, which has the expected failure.
