# REL60: a short outage of the promoted server moved a planner to the former primary for good

**Found by.** Independent testing of the fix of HIST11.

**Symptom.** After a restart of the promoted server, or if that was down at the planner's start, the planner gave the former primary's answers without end.

**Cause.** Timelines were compared only at the start and at a failover, among the hosts that responded then.

**Fix.** A failover skips a primary whose successor the planner has seen. A host that has not answered since the start or the last failover is asked every 2 s.
Asking all hosts all the time was rejected: promoting a standby for a test would move every running planner to that copy.

**Cost.** HV00N while only the former primary responds, and a connection attempt every 2 s per host that is down.

See also [REL90](REL90-former-primary-after-a-failover.md) and [REL91](REL91-promoted-copy-displaces-the-primary.md).

**Test.** `PostgresStandbyTest.returnsToASuccessorThatWasDown`.

**Verdict.** Superseded by [the accepted primary](../accepted-primary.md), and covered by `PostgresStandbyTest.refusesAFormerPrimaryWhoseSuccessorIsDown`.
