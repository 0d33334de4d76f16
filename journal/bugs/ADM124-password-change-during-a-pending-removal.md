# ADM124: a password change makes a pending removal final

**Found by** independent testing of accounts.

**Symptom.** A partitioned planner's users file lacked a hand-written account, regained it, and then changed its password.
The account lost its views and history there, and on all planners after a rolling restart.

**Cause.** `AccountRecords.mergePeers` seeks a witness only for the current verifier, and discards the pending removal once every member has replied.

**No fix.** Also seeking a witness for the verifier with which the name returned was considered, but not implemented.
It fails if the peers load the new password during the partition, since a reply has only the current verifiers. An exact fix needs the earlier ones in the replies.

**Test.** `AccountSimulationTest.keepsTheRecordsAfterAPasswordChangeDuringAPendingRemoval` is an expected failure.

**Verdict:** fixed. After the import a file removes nobody, and `user adopt` restores the records that 38670cd3 lost. Tests: `AccountIdentityTest.keepsAnAccountThatTheFileLacksAtARestart` and `ReleasedAccountsTest.servesTheFileUntilTheImportAndThenOnlyAdoptedRecords`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
