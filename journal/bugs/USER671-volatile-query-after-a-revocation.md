# USER671: a volatile query returned rows after a revocation

**Found by** concurrent sessions in the tests of [unreleased work](../unreleased-work.md).

**Symptom.** A query that waited in `pg_sleep` before it read a table returned rows that were written after its grant was revoked, or after its view was narrowed.
`EXPLAIN ANALYZE` returned their counts.

**Cause.** Only a query that can be repeated checked its grants and views at its end.

**Fix.** A volatile query and `EXPLAIN` check them too, also before they report an error. They get 42501 for a lost grant.
A reader without grants on the tables gets 40001 if a view or a table of the query has changed, since the query must not run twice.

The second run of a repeated query at first had no such check. Now [every run has it](OPS761-effects-after-a-revocation.md); `refusesARepeatedQueryThatLosesItsGrantInTheSecondRun` tests that.

**Cost.** One comparison of revisions, unless the catalog has changed during the query. Not measured.

**Tests.** `GrantBoundaryTest.refusesAVolatileQueryThatLosesItsGrantWhileItRuns` and `refusesAVolatileQueryOnlyIfItsViewIsReplacedWhileItRuns`.
