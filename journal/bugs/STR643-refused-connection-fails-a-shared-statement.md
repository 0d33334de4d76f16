# STR643: one refused connection failed all queries of a shared statement

**Found by** independent testing of the overload fixes.

**Symptom.** With a PostgreSQL role's `CONNECTION LIMIT 6` and 40 clients, 29 to 42% of the look-ups got 53000. With 95c7bc85, 7 to 17% did.

**Cause.** The fix of [REV8](REV8-overload-multiplies-statements.md) made "too many connections" an overload, which fails all members of a shared statement. But the open connections were free again within 20 ms.

**Fix.** The error is an ordinary 53000 again, so each member runs its own statement next, as in 95c7bc85. In one run afterwards, on busy cores, 16 and 18% failed.

A session that already has a connection runs its statements on that one in turn, if the server refuses a further one.

**Open.** A session without a connection gets 53000 at once. Waiting for another session's connection removed those errors on one backend (146 of 1,123 queries before, none of 1,204 afterwards),
but [deadlocked on two](STR880-connection-waits-deadlock.md), and was undone.

**Tests.** `PostgresConnectionTest.reportsARefusedConnectionAsTheFailureOfOneQuery` and `runsStatementsInTurnIfTheServerRefusesAFurtherConnection`.
Expected to fail: `waitsForAnOpenConnectionIfTheServerRefusesAFurtherOne`.
