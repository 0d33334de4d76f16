# ADM121: an entry that returns with the same `created_at` can lose its records

**Found by** independent testing of accounts.

**Symptom.** A planner was upgraded, or got a new disk, while the users file lacked an entry by mistake.
After the entry's return, it lacked the views and history that 98c91eca had stored: on that planner, and on all after a rolling restart.

**Cause.** A peer's removal has no account id. `AccountRecords.adoptHistory` records the plain name, so the return counts as a reuse.

**No fix.** Restoring any entry whose `created_at` precedes the removal was rejected without an implementation: another account, renamed, would get the records.
An exact fix needs the removed account's id in the peers' replies.

**Test.** `AccountSimulationTest.keepsTheRecordsOfAnEntryThatReturnsWithItsCreationTime` is an expected failure.

**Verdict:** fixed. Any import binds by `created_at`, whatever files the planners loaded. Tests: `EarlierNamesTest.bindsByCreationTimeAlthoughThePlannersFileLacksTheEntry` and `ReleasedAccountsTest.losesNoRecordsOfEntriesThatAllFilesLackAtTheUpgradeAndTheImport`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
