# OPS761: a query that got 42501 left its row count and ran its commands

**Found by.** Independent testing of the operator's tools.

**Symptom.** A query lost its grant while it ran. `shunter.local_queries` had its `row_count`, and its `pg_terminate_backend` calls took effect, both from rows that were written after the revocation.

**Cause.** `QueryHandle` checked the grants after the engine had logged the run, and after the deferred commands.

**Fix.** `QueryLifecycle` calls `RequestSource.verifyAccess` after each run's barrier, before it logs, retries or returns anything. That covers repeated runs too ([USER671](USER671-volatile-query-after-a-revocation.md)).
An experiment reads rows after that check, so only administrators see experiments in the query views.

**Cost.** A refused run has no entry in `shunter.queries`; `query_history` has the failure. `running_queries` still shows a run's progress until its end.

**Tests.** `GrantBoundaryTest.reportsNoCountersOfARunThatLosesItsGrant` and `runsNoCommandOfAQueryThatLosesItsGrant`, `QueryRowsTest`.
A test with a real experiment showed the leak, but was replaced: experiments are sampled at random, and a busy host ran none.
`ExperimentTest`, which starts new nodes until five experiments have run, now asserts that their user sees none of them. It fails without the filter.
