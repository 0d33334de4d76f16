# HIST2 in ClickHouse: a lost connection blocked all queries

**Found by** independent testing of histories under faults.

**Symptom.** After a proxy silently dropped the open connections, all queries waited for `statement_timeout`.

**Cause.** A session has no read timeout, and all sessions waited for one token query on such a connection.

**Fix.** A token query is repeated on a new connection after 2 s, with twice the timeout each time. The pool's health check closes the lost connections of other statements.
`Expect: 100-continue` was tried as an immediate acknowledgment of each request, but ClickHouse closes the connection after such a request.

**Cost.** A token query that takes over 2 s is repeated. Not measured.

**Test.** `ClickHouseRaceTest.repeatsATokenQueryOfALostConnection`.
