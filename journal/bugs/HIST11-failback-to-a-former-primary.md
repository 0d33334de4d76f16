# HIST11: a planner returned to a former primary

**Found by.** Independent testing of the fix of KA24.

**Symptom.** A planner read a standby that followed a promoted server. When the former primary restarted, the planner
moved there, and gave answers without the later commits.

**Cause.** The failback only tested that the current host was in recovery and that `host` was not.

**Fix.** `PostgresFailbackPolicy` also requires that `host` has at least the standby's timeline and WAL position, that it
sends WAL if the standby receives any, and that no other of `failover_hosts` is a primary on a later timeline. An
unprivileged role sees a standby's new timeline only after a delay, so those tests passed while the promoted server was
down or unlisted. A standby that has received any WAL since the failover must therefore also reach the position that
`host` had at its return, which only a follower of `host` does, short of a coincidence of positions.

At its first discovery, and at a failover, a planner leaves a primary if another host has its system identifier and a later timeline.

**Cost.** A new connection to `host` every 2 s while a planner reads a standby. A planner stays on a standby whose replication broke after the failover.
The first discovery waits for the health check of a silent other host. A promoted copy that stays in `failover_hosts` [can count as the successor](REL91-promoted-copy-displaces-the-primary.md).

**No fix is possible** for a planner that starts while only the unfenced former primary responds: that server's state is
the same as if nobody had been promoted. Nor is one possible if a standby is promoted beside a running primary, and gets writes: a failover without fencing and a test of
the promotion leave equal states on both servers, and need different answers. A running planner keeps the configured primary.

**Test.** `PostgresStandbyTest.keepsAStandbyOfAnotherPrimary` and `ignoresAFormerPrimaryAtItsStart`.
`refusesAFormerPrimaryWhoseSuccessorIsDown` and `leavesAPrimaryWhoseStandbyIsPromotedWhileThePlannerRuns` are expected failures.

**Verdict.** Refused once any planner has reached both primaries, or has moved to the successor; see [the accepted primary](../accepted-primary.md). The tests are `PostgresStandbyTest.refusesTheFirstQueryAfterAPromotionBesideThePrimary`, `refusesAFormerPrimaryWhoseSuccessorIsDown` and `PostgresFailoverClusterTest`.
Impossible if no planner has reached the successor: every readable state equals that of a healthy primary whose standby is down, and refusing that would make each standby a single point of failure. `refusesAFormerPrimaryWhoseSuccessorNoPlannerHasReached` is an expected failure.
