# ADM120: a peer's old disk made a planner give a removed account's records to its successor

**Found by** independent testing of accounts. The fix of [ADM98](ADM98-name-histories-of-peers.md) caused it.

**Symptom.** A name was removed under 98c91eca and reused after the upgrade. One planner got a new disk, and another later started with a disk from before the upgrade.
On the first, the successor read the earlier account's queries and dropped its view.

**Cause.** A new disk's provisional addition overrode the peers' observed one, so it stayed provisional.
Any peer without an addition refutes a provisional one, including a peer that has not yet made its first merge.

**Fix.** Before each merge, a peer's observed addition replaces the provisional one. Only a peer whose first load precedes that addition can refute it.

**Cost.** As before ADM98's fix, a new disk also adopts a peer's mistaken addition that no peer refutes.

**Open.** The leak remains if the planner merges the old disk's history before any that has the observed addition.
It then ends at the first contact with such a peer only if the addition precedes the planner's start on the new disk, and it has not restarted since.

**Test.** `AccountSimulationTest.deniesAccessAfterAPeerStartsWithADiskFromBeforeTheUpgrade`.
`deniesAccessOnANewDiskThatReachesOnlyAnOldDisk` is an expected failure for the remainder.

**Verdict:** refused. A planner with an empty disk gives a hand-written account no earlier record, until an import that has heard every member adopts it. Test: `ReleasedAccountsTest.refusesTheRecordsOfANameOnAnEmptyDiskUntilTheirAdoption`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
