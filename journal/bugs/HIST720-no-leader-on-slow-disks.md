# HIST720: on slow disks no leader was elected

**Found by.** Independent testing of the clients' record, with delayed syncs.

**Symptom.** With 1.5 s per sync, the members answered queries after their leader had failed, but trained nothing for as long as the disks were slow.

**Cause.** A vote takes two syncs, and Ratis discards one that arrives after the election timeout of 2 to 3.1 s.

**Fix.** `ElectionTimeout` adds the duration of the slowest recent vote to the timeout's lower bound, and twice that to its upper bound, until the node follows a leader or for 30 s.
A leader keeps the lower bound, which sets its heartbeat interval, and extends the upper one by its slowest append. While votes are slow, a candidate refuses the pre-vote of one with an equal log and a later name.

The first fix raised only the upper bound, and its test failed on a busy machine: some timeouts stayed too short, and both candidates kept splitting the vote. With votes of 3.2 s, two traced elections took 41 s.
Ten now took 8 to 13 s.
A backoff after each failed election was rejected: it would also slow the failover after an ordinary split vote.

**Cost.** On slow links the first election still fails. The class sets a private field of Ratis, and fails at the start if that is missing.
Ratis 3.3.0 has no public way: `RaftServerImpl` creates its `DivisionProperties` itself, with final fields, and rereads the configuration only for its first election.

**Measured.** With delayed syncs on three planners, the oldest untrained observation was 18 s (1.5 s per sync, leader killed), 20 s (one follower at 2.5 s, leader killed) and 21 s (both followers at 3 s), in one phase of 45 s each.

**Remains.** [OPS831](OPS831-training-lags-on-slow-disks.md).

**Test.** `SlowElectionTest`, which delays the votes on the link.
