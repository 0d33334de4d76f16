# REL101: a new planner reads a diverged former primary that runs as a standby

**Found by.** Independent testing of the connectors.

**Symptom.** After a promotion, `host` was restarted as a standby without `pg_rewind`. A new planner returned its unreplicated commit, and none of the successor's.

**Cause.** `PostgresFailbackPolicy` compares a standby with the other hosts only if it has already seen a later timeline.

**Failed attempt.** Also comparing a standby that receives no WAL fixed this case. But during an outage of its primary, a current standby was then left for a copy that was promoted for a test,
which extends [REL91](REL91-promoted-copy-displaces-the-primary.md). An additional comparison of transaction ids was not tried; it would exclude only a copy with few writes.

**Test.** `PostgresStandbyTest.ignoresADivergedFormerPrimaryThatRunsAsAStandby` is an expected failure. `keepsAStandbyBesideAPromotedCopyWhileItsPrimaryIsDown` fails with the attempt.

**Verdict.** Fixed. With `failover_hosts`, no standby is read; see [the accepted primary](../accepted-primary.md). The expected failure is now an assertion.
