# STR880, STR885: waits for PostgreSQL connections deadlocked, and ignored `queue_timeout`

**Found by** independent testing of the overload fixes. No release had it.

**Symptom.** With `CONNECTION LIMIT 6` on two backends and 24 clients that joined them, no query finished for over 30 s (STR880).
On one backend, a look-up with a `queue_timeout` of 250 ms waited for 6 s, although the server had room again after 2 s (STR885).

**Cause.** A fix of [STR643](STR643-refused-connection-fails-a-shared-statement.md) let a statement whose connection was refused wait in the connector for another session's.
Its query kept its transaction in the other backend meanwhile. The queue had granted the slots for `max_connections`, so it neither ordered nor timed these waits.

**Fix.** The wait is removed. Restricting it to queries without another connection was rejected: such a query still holds a slot that the awaited query may need, and STR885 would remain.
The wait belongs in the queue, which would have to learn the server's limit. Other applications change that limit at any time.

**Cost.** STR643 is open again: such a statement gets 53000 at once, as in 95c7bc85.

**Test.** `PostgresConnectionTest.doesNotDeadlockOnTheConnectionLimitsOfTwoBackends`.
