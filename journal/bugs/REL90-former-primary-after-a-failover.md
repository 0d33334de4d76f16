# REL90: after an ordinary failover, a planner failed over to the former primary

**Found by.** Independent testing of the fix of [REL60](REL60-return-to-a-known-former-primary.md).

**Symptom.** The primary crashed, its standby was promoted, and the former primary restarted unfenced. While the promoted server was down, the planner gave the former primary's stale answers.

**Cause.** `PostgresFailbackPolicy` remembered a successor only if it found one beside the current host. It recorded nothing if the successor was the current host.

**Fix.** Every read of a replication state updates the latest timeline of that system identifier, and a failover skips a primary of an earlier timeline.
A promotion of the current host is read within about 2 s.

**Cost.** One more query per candidate of a failover; not measured. [REL91](REL91-promoted-copy-displaces-the-primary.md) also follows a failover to a copy that is promoted for a test.

**Test.** `PostgresStandbyTest.refusesTheFormerPrimaryAfterAFailoverToItsSuccessor`.

**Verdict.** Superseded by [the accepted primary](../accepted-primary.md), and covered by `PostgresStandbyTest.refusesAFormerPrimaryWhoseSuccessorIsDown`.
