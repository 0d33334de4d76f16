# REL100: a planner stayed on a standby of the former primary, or returned through it to that primary

**Found by.** Independent testing of the fix of [REL90](REL90-former-primary-after-a-failover.md).

**Symptom.** After a promotion, a second standby still followed the former primary. A short outage of the promoted server moved the planner to that standby, where it gave stale answers without end.
If the former primary ran, the planner moved on to it.

**Cause.** Only a failover consulted the latest timeline that the planner had seen. The return to `host` did not, and no rule left a standby for another of `failover_hosts`.

**Fix.** The return to `host` needs that timeline too. A planner that has seen a later timeline than its standby's asks the other hosts every 2 s, and moves to the primary of that timeline.

**Cost.** A standby shows a new timeline late, so a planner can also leave one that does follow the successor. For the same reason it cannot refuse the standby while the successor is down,
which is [KA24](KA24-lagging-standby.md).

**Left.** A planner that already reads a standby does not notice the promotion of another server while `host` stays down. Its answers are stale until that standby follows the successor, or stops.
The states are those of a copy that is [promoted for a test](HIST11-failback-to-a-former-primary.md) during an outage of `host`. No fix was tried.

**Test.** `PostgresStandbyTest.returnsToTheSuccessorFromAStandbyOfTheFormerPrimary` and `doesNotReturnFromAStandbyToAFormerPrimary`.
`leavesAStandbyAfterThePromotionOfAnother` is an expected failure.

**Verdict.** Fixed. With `failover_hosts`, no standby is read; see [the accepted primary](../accepted-primary.md). `PostgresStandbyTest.findsTheSuccessorBehindAStandby` replaces the tests above.
