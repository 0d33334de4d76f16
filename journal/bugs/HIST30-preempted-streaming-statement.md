# HIST30: behind a full pooler, a statement that sent rows was cancelled until it got 40001

**Found by.** Independent testing of the fix of HIST12.

**Symptom.** Of four queries that streamed rows for 22 s through four server connections, one got 40001, although nothing wrote.

**Cause.** Only a transaction's first row counted as a response, so the planner cancelled its newest statement to prove the
server alive. A statement that has returned rows can be repeated only with its whole query, and that used up the retries.

**Fix.** Behind a pooler, every row counts as a response. Cost: one clock read per row (not measured), and rows that the
network has buffered delay the detection of a frozen server until they are read.

If no statement sends rows for 1.5 s, the newest is still cancelled, since all queries would otherwise get HV00N (see HIST12). That repetition
does not count against the query's retries: it ends when an older statement does, or at `statement_timeout`.

**Test.** `PostgresPoolerTest.cancelsNoStatementThatSendsRows` and `reportsTheCancellationOfAStatementWithRowsAsAPreemption`, and `PreemptionTest`.
