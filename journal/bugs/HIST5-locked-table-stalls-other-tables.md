# HIST5: a lock on one table stalls the look-ups of all others

**Found by** independent testing of backends under load.

**Symptom.** Within a planner's first 5,000 queries, a lock on a table that 60 queries/s read filled all 64 connections. Look-ups of other tables took 2 s.

**Cause.** During a recovery, each statement of a plan that had not completed yet got a quantum of 3 s, for the backend's compilation.
A blocked plan never completes, so all its statements got it. An exhausted client pool also started a recovery, on all backends.

**Fix.** Only one statement per plan gets that quantum at a time, and at most half the slots do. A client pool starts no recovery.

**Cost.** On a cold backend, further statements of a plan that is being compiled can be requeued. Not measured.

**Test.** `SiteQueueTest.lockedTableDoesNotDelayOthersDuringARecovery`.
