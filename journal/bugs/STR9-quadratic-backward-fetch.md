# STR9: `FETCH BACKWARD` took quadratic time

**Found by.** Independent stress testing.

**Symptom.** 200,000 rows from the end of a spilled cursor took 7 to 12 s, beyond the statement's timeout, and
slowed other users.

**Cause.** `Cursor` restarted at the first batch for each step backward, and decoded every batch on the way.

**Fix.** `BatchSource.readBatchesFrom` starts at the batch of a row, so each batch is decoded once, as in a
forward fetch. `ResultWriter` checks the timeout between batches. Cost: as in PostgreSQL, a client that reads
for longer than `statement_timeout` gets 57014; the default is 10 minutes.

**Test.** `CursorTest.readsEachBatchOnceForABackwardFetch` and `SessionTest.appliesTheStatementTimeoutToTheSendingOfRows`.
