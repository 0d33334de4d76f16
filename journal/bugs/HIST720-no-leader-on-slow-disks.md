# HIST720: on slow disks no leader was elected

**Found by.** Independent testing of the clients' record, with delayed syncs.

**Symptom.** With 1.5 s per sync, the members answered queries after their leader had failed, but trained nothing for as long as the disks were slow.

**Cause.** A vote takes two syncs, and Ratis discards one that arrives after the election timeout of 2 to 3.1 s.

**Fix.** `ElectionTimeout` adds twice the slowest recent vote or append to the timeout's upper bound, until the node follows a leader or for 30 s. The lower bound stays, because it sets the leader's heartbeat interval.
A backoff after each failed election was rejected: it would also slow the failover after an ordinary split vote.

**Cost.** On slow disks the first election still fails. The class sets a private field of Ratis, and fails at the start if that is missing.

**Test.** `SlowElectionTest`, which delays the votes on the link.
