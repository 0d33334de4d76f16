# LIM2: a former primary that ran briefly stops the backend (open)

**Found by.** A review of the promises that became weaker, and independent testing of failover.

**Symptom.** After a failover from A to B, A starts as a primary, takes no write and stops. Queries get HV00N until an operator runs `shunter.reset_primary`, rewinds A or removes it.

**Cause.** The [record of primaries](../accepted-primary.md) keeps a conflict after either server stops.

**Why it is not fixed.** Resuming is provably safe only if A has no commit that B lacks. Take two histories. In one, A stays idle and crashes. In the other, B is a promoted test copy, and A commits an order after a planner's last reading, and then crashes.
Every response that a planner gets is equal in both, and A answers no further request. So a rule that resumes in the first history reads the wrong server in the second.

| Option | Outcome |
|---|---|
| Drop the entry with the earlier timeline once its host is down | Reopens [REL102](REL102-failover-to-an-unused-copy.md): a test copy has the later timeline too |
| Also require that no reading of A showed a new transaction id | Narrows the second history to A's last 0.5 s, but does not exclude it. Not built |
| Require writes on B | A test copy takes writes too |
| Follow A's WAL to its shutdown record | Needs the replication privilege on a server that is about to stop, and a crash writes no such record |
| Resume if a reading showed A shutting down, read-only by default, or waiting for a synchronous standby | None excludes a commit: open sessions write during a smart shutdown, and a session can override both settings |
| Read B while A runs and shows no new transaction id | The refusal returns when A stops, and [the manual](../../docs/connectors/postgresql.md#failover) promises HV00N while two primaries respond |

The provable case already resumes without an operator: A returns as a standby that can follow B.

**Test.** `PostgresStandbyTest.resumesAfterAFormerPrimaryHasRunWithoutAWrite` is an expected failure.
