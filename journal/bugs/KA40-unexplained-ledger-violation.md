# KA40 = KC31: one unexplained ledger violation

**Found by** one run of the benchmark with writers ([throughput-with-writers](../throughput-with-writers.md)), whose details were not kept. **Not reproduced.**

That count then included a writer's failed commit, so it may not have been a wrong answer. Independent testing checked 252,158 answers against
concurrent writes, and found no stale or torn one. `bench peak` and `FaultHistoryTest` keep checking their ledgers.

**Verdict: impossible to judge.** Without the query or its answer, nothing distinguishes a failed commit from a wrong answer.

**Test.** `WriteLoadTest.countsNoViolationForAFailedCommit` covers that suspected cause, and passes, because failed writers are reported apart from
violations. An expected failure is not possible: the run kept no query, backend or answer to reproduce.
