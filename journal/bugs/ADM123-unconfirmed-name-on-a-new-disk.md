# ADM123: a planner with a new disk did not ask again for an unconfirmed name

**Found by** independent testing of accounts. The fix of [ADM98](ADM98-name-histories-of-peers.md) caused it.

**Symptom.** The peers' users files lacked an account at a new disk's first contact with them.
They restored the account, but the new planner denied it the records of 98c91eca until a restart.

**Cause.** A provisional addition did not cause another fetch of the peers' histories.

**Fix.** `AccountRecords.needsWitness` also holds while a name is provisional and a peer has a removal that this planner's credential can revert.
Fetching for every provisional name was rejected: in a new cluster, those stay provisional permanently.

**Cost.** In that state, the planner fetches its peers' histories every second.

**Test.** `AccountSimulationTest.confirmsANameOnANewDiskAfterThePeersRestoreIt`.
