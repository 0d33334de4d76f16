# ADM98: a planner with a new disk gave a removed account's views and history to its successor

**Found by** independent testing of accounts. The fix of [ADM96](ADM96-name-removed-before-the-upgrade.md) did not cover it.

**Symptom.** A hand-written account was removed under 98c91eca. After the upgrade, a planner started with an empty disk and a new account of that name,
before its peers had that file. The new account read the earlier one's view and queries on every planner.

**Cause.** The names of a planner's first users file counted as accounts from before the upgrade, also on a new disk, and its peers then dropped their additions.

**Fix.** A planner that starts without a `cluster` directory records its hand-written names as additions. It drops one if a peer has had the name since its upgrade,
has no users file, or runs 98c91eca. Comparing the times of the first loads was rejected: it cannot distinguish a new disk from a later upgrade.

**Cost.** Until a peer replies, such a planner denies hand-written accounts what 98c91eca stored for them.

**Not covered**, as remainders of ADM96: with LDAP, where the name's views may be an LDAP user's, and after a first start that failed between the creation of the `cluster` directory and that of `user-names.json`.

**Test.** `AccountContinuityTest.deniesAccessToANameThatIsFirstReusedOnANewDisk` and `AccountSimulationTest.deniesAccessAfterARemovalBeforeTheUpgrade`.
