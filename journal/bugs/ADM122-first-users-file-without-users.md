# ADM122: a first users file without users passed a removed account's records to its successor

**Found by** independent testing of accounts. The fix of [ADM98](ADM98-name-histories-of-peers.md) did not cover it.

**Symptom.** A planner started with an empty disk and `users: {}`, and was the first to load a new account whose name was removed under 98c91eca.
That account had the earlier one's view and queries on every planner.

**Cause.** `NameHistory.applyUsers` took any load after a file without users for the first one after the upgrade, and recorded no additions.

**Fix.** Without LDAP, a load is the first only if `firstLoadTime` is unset.

**Cost.** That of [ADM96](ADM96-name-removed-before-the-upgrade.md) now also applies if every planner's first file after the upgrade has no users.

**Test.** `AccountSimulationTest.deniesAccessOnANewDiskWhoseFirstFileHasNoUsers`. `keepsTheRecordsOnANewDiskWhoseFirstFileHasNoUsers` checks a continuing account.
