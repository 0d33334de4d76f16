# REL91: a copy that is promoted for a test displaces the primary

**Found by.** Independent testing of the fix of [REL60](REL60-return-to-a-known-former-primary.md), which caused it.

**Symptom.** A server of `failover_hosts` came up on a later timeline while `host` stayed the primary. The planner read that copy, and refused the primary after the copy's shutdown.

**Cause.** Every later timeline counted as proof of a successor, and the planner never forgets it.

**Fix.** A promoted server is an unused copy if the primary ran through its promotion, and has ended at least as many writing transactions since. The first shows in the copy's recovery: it replayed a commit
of the running primary, or began after the primary's start. No two clocks are compared. The second shows in the transaction ids, which both continue from their common history. Such a copy is compared again every 2 s, and its timeline is not remembered.
A first attempt omitted the ids, but a real successor can be promoted beside a running primary too.

**Cost.** One query of each server every 2 s while such a copy runs. A starting planner reads an unfenced former primary that ran through the promotion until the successor has had more writing transactions.

**No fix is possible** for the rest. A copy that gets more writes than the primary has the state of REL60's successor. A copy that was restarted before the planner saw it shows an unprivileged role no time of its promotion,
and so has the state of a successor beside a former primary with unreplicated commits. Undoing the rule was rejected: it gives silent stale answers after an ordinary failover and a reboot of the failed server.
The error names the skipped host and the remedy.

**Test.** `PostgresStandbyTest.keepsThePrimaryBesideAPromotedCopy`, `movesToAPromotedServerThatGetsTheWrites` and `movesToASuccessorThatHasRecoveredFromACrash`.
`returnsToThePrimaryAfterARestartedCopyStops` is an expected failure.

**Verdict.** Refused. Two primaries are a conflict, which gives HV00N until an operator ends it; see [the accepted primary](../accepted-primary.md). `PostgresStandbyTest.keepsAConflictAfterOneServerStopsUntilTheReset` replaces the tests above.
