# OPS91: a forced recovery from an empty log discarded every view

**Found by** independent testing of the operator's tools. 98c91eca has it too.

**Symptom.** The coordinator of `force-recover` died after the other survivor had quarantined its Raft state. The next `force-recover` succeeded, with no views and an empty model.
So did one on a member with an empty disk that had briefly reached a peer.

**Cause.** The guard against a recovery without Raft state tested for a known cluster id, which a node also learns from its peers.

**Fix.** It refuses if every reachable log is empty, and docs/cluster.md says how to continue from the quarantined state. No cost.

**Test.** `RecoveryTest.refusesAForcedRecoveryFromAnEmptyLog`.
