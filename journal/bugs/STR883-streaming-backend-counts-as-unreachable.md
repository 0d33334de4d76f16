# STR883: a backend that was streaming rows counted as unreachable

**Found by** independent testing of the overload fixes. No release had it.

**Symptom.** A query read 2.5 million rows into a CPU-bound expression. When the health checks took 6 s, it failed with HV00N, although its rows kept arriving.

**Cause.** A fix of [HIST311](HIST311-late-refusals-on-saturated-cores.md) backdated each response by the statement's total time in its consumer, since the rows might have waited in a buffer.
After 3.5 s of that time, no row of the statement counted.

**Fix.** The backdating is removed. Behind a slow consumer, the socket's buffer is never empty whether the server refills it or has frozen, so the executor cannot tell when a row was sent.

**Cost.** A frozen backend stays available until a slow consumer has drained its buffered rows, as in 95c7bc85.

**Test.** `BackendResponseTest.everyBatchOfAStreamIsAResponse`. Expected to fail: `responseTimeExcludesTheTimeInTheConsumer`.
