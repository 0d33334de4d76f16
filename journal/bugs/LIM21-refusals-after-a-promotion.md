# LIM21: queries failed although a standby had been promoted

**Found by.** A review of the journal ([HIST70](HIST70-slow-failover-from-a-silent-primary.md)), and independent testing of the documented limits.

**Symptom.** With a frozen primary and three hosts, 3 to 42 queries got HV00N in 4 of 7 runs, up to 5 s after the promotion.

**Cause.** A health check starts up to 0.5 s after the primary's last response, and times out after 3 s. The backend counts as unreachable after 3.5 s of silence, which left between 0 and 0.5 s for the failover.
The other hosts were read only at the start of a check, so nothing showed the promotion meanwhile.

**Fix.** During a check, the other hosts are read every 200 ms. One that was promoted from the accepted primary counts as a response of the backend, so queries wait for the failover and restart on it.
That holds only while the record has one primary and its host has not yet failed a check, so it can postpone the outage once. A standby or an unrelated primary proves nothing.
Failing over at once was rejected: a primary that is only slow would be replaced, where the rules require a conflict.

**Cost.** If the failover itself then fails, the refusal comes up to 3.5 s later. A check that takes over 200 ms causes more readings of the standbys.

**Test.** `PostgresStandbyTest.reportsAResponseDuringASilentCheckOnlyFromAPromotedStandby`.
