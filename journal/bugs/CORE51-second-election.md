# CORE51: a short partition made a planner restart its replication

**Found by** independent testing of five planners under load and faults. The fix of CORE12 exposed it, since each loss of a majority pauses elections.

**Symptom.** After a partition, a planner logged `previous != null` and became `RECOVERING`. With two of five planners down, the cluster then refused statements.

**Cause.** A pause does not end a running election, and Ratis throws when the resumption starts a second one.

**Fix.** The earlier election continues. Replacing it was rejected: Ratis makes a winner the leader outside its lock, so the replacement could raise the term first. Cost: none known.

**Test.** `RaftLogTest.resumesCampaigningDuringAnEarlierElection`.
