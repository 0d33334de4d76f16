# HIST14: one silently dropped connection to a PostgreSQL pooler blocked its query

**Found by.** Independent testing of the fix of HIST2.

**Symptom.** A proxy discarded the bytes of one connection to PgBouncer, and its query waited for `statement_timeout`.

**Cause.** `DropDetector` looks up a silent connection's server process, and a pooler hides that process.

**Fix.** Each transaction through a pooler first returns its process, server and start time, and flushes them. The start
time tells it from later users of the process. A request without that row is lost once two later requests have been
answered, because a pooler's queue is ordered; a wrong guess only sends it again. The statement of a dropped connection
is also cancelled, which it was not before, so it kept running beside its repetition; that part has no test.

**Cost.** One small statement and one packet per transaction through a pooler; not measured.

**Test.** `PostgresPoolerTest.recoversFromOneDroppedConnection`, for a lost request and a lost response in both modes, and
`keepsTheConnectionOfASlowStatement`.
