# REL91 (partly open): a copy that is promoted for a test displaces the primary

**Found by.** Independent testing of the fix of [REL60](bug-REL60-return-to-a-known-former-primary.md), which caused it.

**Symptom.** A server of `failover_hosts` came up on a later timeline while `host` stayed the primary. The planner read that copy. After the copy's shutdown
every query got HV00N until the planner's restart, and no message named the skipped primary.

**Cause.** A later timeline counts as proof of a successor, and the planner never forgets it.

**Fix.** The error names the skipped host and the remedy, as does the connector's page. Cost: none.

**Open.** The planner still moves to the copy, and refuses the primary afterwards. It sees the same states as in REL60: two primaries, of which the one with the later
timeline stops. The WAL of an unfenced former primary can advance too. Undoing the rule was rejected: it gives silent stale answers after an ordinary failover.

**Test.** `PostgresStandbyTest.refusesTheFormerPrimaryAfterAFailoverToItsSuccessor` checks the message. `returnsToThePrimaryAfterAPromotedCopyStops` is an expected failure.
