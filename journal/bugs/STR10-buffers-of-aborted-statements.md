# STR10: aborted and shared statements held unreserved buffers

**Found by.** Independent testing under stress.

**Symptom.** 64 connections that looked up values of 13 MB ended the planner, after some had got 53200.

**Cause.** The thread that repeats a CancelRequest kept the connection, its receive buffer and its sink for 250 ms. Each
shared statement could also use an eighth of the heap.

**Fix.** That thread holds only the endpoint and the key (`Canceller`). 300 connections with values of 40 MB still ended
the planner then, so shared statements and loads of copies have one limit of a sixteenth of the heap
(`BackgroundMeter`). Beyond it, each query runs its own statement. Cost: not measured.

**Test.** `PostgresConnectionTest.releasesTheRowsOfAnAbortedStatement`, `BackgroundMeterTest`.
