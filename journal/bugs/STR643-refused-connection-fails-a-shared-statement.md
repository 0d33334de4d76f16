# STR643: one refused connection failed all queries of a shared statement

**Found by** independent testing of the overload fixes.

**Symptom.** With a PostgreSQL role's `CONNECTION LIMIT 6` and 40 clients, 29 to 42% of the look-ups got 53000. With 95c7bc85, 7 to 17% did.

**Cause.** The fix of [REV8](REV8-overload-multiplies-statements.md) made "too many connections" an overload, which fails all members of a shared statement. But the open connections were free again within 20 ms.

**Fix.** The error is an ordinary 53000 again, so each member runs its own statement next, as in 95c7bc85. In one run afterwards, on busy cores, 16 and 18% failed.

A statement whose connection is refused now waits, in the order of arrival, for one that another session returns. A session that already has a connection runs its statements on that one in turn.
With `CONNECTION LIMIT 6`, 40 clients and 150 queries a second, 146 of 1,123 failed before, and none of 1,204 afterwards.

**Cost.** Each statement may first try to open a connection, and the wait counts as the backend's time. It ends with 53000 after 30 s, which also ends a cycle of waits over two backends.
A planner to which the server gives no connection at all still reports 53000 at once.

**Tests.** `PostgresConnectionTest.reportsARefusedConnectionAsTheFailureOfOneQuery` and `waitsForAnOpenConnectionIfTheServerRefusesAFurtherOne`.
