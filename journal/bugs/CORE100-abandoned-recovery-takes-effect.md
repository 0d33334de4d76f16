# CORE100: the coordinator of a failed forced recovery returns, and reverts views 

**Found by** independent testing of the operator's tools. 98c91eca has it too.

**Symptom.** The coordinator of `force-recover` crashed halfway. The frozen majority resumed, removed it, and changed views. When it started again, those changes were reverted, and three members were expelled.
Their Raft state remains in `raft.quarantined`.

**Cause.** The new generation was durable on the coordinator, and a higher generation supersedes every lower one.

**Failed attempt.** Ignoring the views of removed nodes failed `BackupTest.keepsARestoreWhenAMemberOfEarlierRecoveriesReturns`: after a successful recovery each side can have removed the other, and both then serve for ever.
The majority cannot tell an abandoned generation from one with confirmed changes. 

**Verdict: fixed.** A forced recovery creates [a new cluster id](../cluster-ids.md), and ids have no order. The returning coordinator is foreign, and expels nobody.

**Tests.** `SplitBrainTest.keepsItsViewsWhenTheCoordinatorOfAForcedRecoveryReturns` and `refusesUntilAnOperatorKeepsTheEarlierClusterAndLowersNoVersion`.
