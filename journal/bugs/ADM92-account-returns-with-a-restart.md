# ADM92: an account ended if the corrected users file arrived with a restart

**Found by.** Independent testing of accounts. The fix of [ADM17](ADM17-reused-user-name.md) caused it.

**Symptom.** One planner loaded a users file without a hand-written account, and restarted with the complete file. The account lost its views and history, although the other planners always had it.

**Cause.** What a planner needs to revert a removal was only in memory.

**Fix.** It is stored in `removed-accounts.json`, which 98c91eca does not read. The peer's proof is still in memory, since a stopped planner can miss a file:
the removal stays if every peer restarts before the name returns.

**Cost.** One more small file, written when a name leaves or returns.

**Test.** `AccountContinuityTest.restoresAnAccountThatReturnsWithARestart`; `restoresAnAccountThatReturnsAfterEveryPeerHasRestarted` is expected to fail.

**Verdict:** fixed. After the import a file removes nobody, and `user adopt` restores what a file cost before it. Tests: `AccountIdentityTest.keepsAnAccountThatTheFileLacksAtARestart` and `UsersImportTest.foundsAClusterOnlyWithEqualFiles`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
