# REL102: a pause of the primary moves a planner to an unused promoted copy

**Found by.** Independent testing of the connectors.

**Symptom.** After a pause of the primary for 8 s, a planner kept reading a copy in `failover_hosts` that was promoted for a test, and lacked later commits.

**Cause.** A failover accepts any promoted server, and `PostgresFailbackPolicy` never returns from one. See [REL91](REL91-promoted-copy-displaces-the-primary.md).

**Failed attempt.** Returning from a server that passes REL91's test for an unused copy fixed this case. But after a real promotion during a pause, the planner then returned to a former primary
with unreplicated commits, which is [HIST11](HIST11-failback-to-a-former-primary.md).
Returning only from a copy that the planner had classified before the pause was not tried. It would have to forget the timeline that [REL90](REL90-former-primary-after-a-failover.md) records,
and would not help a planner that ran during the promotion.

**Test.** `PostgresStandbyTest.returnsFromAPromotedCopyAfterAPauseOfThePrimary` is an expected failure. `keepsTheSuccessorAfterAPauseOfTheFormerPrimary` fails with the attempt.

**Verdict.** Refused. The promotion commits a conflict, which outlasts the pause; see [the accepted primary](../accepted-primary.md). `PostgresStandbyTest.refusesAPromotedCopyDuringAndAfterAPauseOfThePrimary` replaces the tests above. A copy that is first reached while no planner reaches the primary has the state of a successor, and is read until the primary responds, which is the limit of HIST11.
