# ADM100: a restarted peer adopted a removal that was about to be reverted

**Found by** independent testing of accounts. The fix of [ADM17](ADM17-reused-user-name.md) caused it.

**Symptom.** A partitioned planner's users file lacked and regained a hand-written account, and a second planner restarted before the partition had ended.
The account lost its views and history there, and on all planners after a rolling restart, although a third planner had it throughout.

**Cause.** A planner could revert only its own removals.

**Fix.** An adopted removal is pending too, unless the peer has another account of that name. One reply now holds a peer's history and its verifiers' digests,
so adoption and revert are one step. Omitting pending removals from the reply was rejected: a real successor would get the earlier account's records.
Merging before any revert failed in the simulation, because a merge can redate a removal to before the confirming peer had the account.

A revert also leaked. A planner that loaded a removal only after its peers had loaded the successor took their reply for proof of one account.
It now adopts the confirming peer's own removal.

**Cost.** The restarted planner denies the account its records until it reaches the third. While a name is pending and a member is unreachable, a planner fetches its peers' histories every second.
[ADM92](ADM92-account-returns-with-a-restart.md) remains: some planner must run with the account until the revert.

**Open.** For a name that had an earlier account, a planner with a new disk and an incomplete file can take a peer's mistaken removal for that account's real one.
No peer can confirm the successor for that time, so it loses its records. Reverting before the merge and merging again after the revert fixed other sequences, but not this one.
`AccountSimulationTest.keepsTheRecordsOfASuccessorWithAWitness` is an expected failure; the case was not run on real processes.

**Test.** `AccountSimulationTest.keepsTheRecordsOfAnAccountWithAWitness`, and `deniesAccessAfterARemovalThatThePlannersLoadAtDifferentTimes` for the leak.

**Verdict:** fixed. Planners no longer merge histories, and after the import a file removes nobody. Test: `AccountIdentityTest.keepsAnAccountThatTheFileLacksAtARestart`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
