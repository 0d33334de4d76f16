# HIST2 in ClickHouse: a lost connection blocked all queries

**Found by** independent testing of histories under faults.

**Symptom.** After a proxy silently dropped the open connections, all queries waited for `statement_timeout`.

**Cause.** A session has no read timeout, and all sessions waited for one token query on such a connection.

**Fix.** A token query is repeated on a new connection after 2 s, with twice the timeout each time. A request on a reused connection has
`Expect: 100-continue`, without waiting to send its body; if no response starts within 2 s, it is repeated on a new connection.

**Cost.** One more packet per statement. Not measured.

**Test.** `ClickHouseRaceTest.repeatsAStatementOfALostConnection`.
