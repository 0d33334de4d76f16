# ADM96: a name that was removed before the upgrade passed its views and history to a new account

**Found by.** Independent testing of accounts.

**Symptom.** An account was removed under 98c91eca. After the upgrade, a new hand-written account of that name owned its views, and read its queries.

**Cause.** 98c91eca records no removals, and a name without a removal owned everything that is stored under it.

**Fix.** `NameHistory` records when a hand-written name enters the users file after the first load. What 98c91eca stored for the name before that time belongs to no account.
A planner with a new disk adopts its peers' records (see [ADM98](ADM98-name-histories-of-peers.md)). This alone took the views of an account that only one planner's first file lacked.
So the record is dropped if a peer has had the name since its own first load, and while a member runs 98c91eca, which may have had it too.

**Cost.** A hand-written account that every planner's first file after the upgrade lacks by mistake loses its views and history.

**No fix is possible** if the name is reused before a planner's upgrade: its users file, views and history are then those of an account that always existed, which must keep them.
The same holds if the name is reused while any member runs 98c91eca, which does not report its users, and for views with LDAP, where an LDAP user may be their owner.

**Test.** `AccountContinuityTest.givesANameThatWasRemovedBeforeTheUpgradeNothing`, `keepsAnAccountThatIsAddedDuringTheUpgrade` and `keepsAnAccountThatAPeerHasHadSinceItsUpgrade`.
`givesANameThatWasReusedBeforeTheUpgradeNothing` is an expected failure.

**Verdict:** refused. After the import, a record with only a name gets 42501 until an administrator adopts it. Before it, a reuse that no planner recorded cannot be told from an account that always existed. Test: `ReleasedAccountsTest.servesTheFileUntilTheImportAndThenOnlyAdoptedRecords`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
