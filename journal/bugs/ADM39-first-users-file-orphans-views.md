# ADM39: adding the first users file broke the views that were created before

**Found by** independent testing of the fix of ADM17, which caused it.

**Symptom.** After `user add admin` and a restart, `admin` got 42501 `view owner "admin" no longer exists`.

**Cause.** Without a users file a view stores a plain name as its owner, and an account of `user add` has a creation time too.

**Fix.** `NameHistory` records until when a planner ran without a users file. A view of that period belongs to the first
account of its owner's name, and to no later one. A planner that was upgraded from 98c91eca and got its first users file
in the same restart has no such record; its views look like those of a removed account, and need `CREATE OR REPLACE VIEW`.
Cost: none.

**Test.** `AccountIdentityTest.givesTheViewsOfAPlannerWithoutUsersToTheFirstAccountOfTheirOwner`.
`keepsTheViewsOfAPlannerThatGetsItsFirstUsersFileWithItsUpgrade` is an expected failure. It deletes `user-names.json` in place
of running 98c91eca.

**Verdict:** fixed. A new cluster's first import adopts such views, and `user import --adopt` does on a directory of 98c91eca. Tests: `AccountIdentityTest.givesTheViewsOfAPlannerWithoutUsersToTheFirstAccountOfTheirOwner` and `EarlierNamesTest.adoptsAViewThatPrecedesItsAccountOnlyOnRequest`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
