# ADM17: a new user inherited the views and history of a removed one

**Found by.** Independent testing of the operator's tools.

**Symptom.** After `user remove ana` and `user add ana`, the new user read the old one's statements and dropped her
view.

**Cause.** A name was the only identity of an account.

**Fix.** `user add` writes `created_at`. A view stores its owner as `NAME:CREATED_AT` (`AccountId`), and the query views
show a user only what ended after that time. Accounts without the key keep their plain name, so existing views keep
their owners. For accounts that are written by hand, each planner records in `user-names.json` when a name left the
file and when it returned (`NameHistory`), and a starting planner adds its peers' records. A view with a plain name
that precedes the removal has no owner. A record in the users file was rejected, because 98c91eca would refuse it.
Cost: a hand-written account that is removed by mistake loses its views, and a start waits up to 5 s for a silent peer.
While a member runs 98c91eca, which does not answer, a start does not wait, and the records are merged in the background.

**No fix is possible** if one edit gives a hand-written name to another person: the two files are those of a password change.
In both, `ana`'s verifier changes from A to B and nothing else does. If B is her new password, 98c91eca's docs promise that she keeps her sessions; if it is her successor's, he must get nothing.
A planner sees only the files, and a verifier does not tell who knows its password. An account from `user add` has no such ambiguity.

**Test.** `AccountIdentityTest.givesANewAccountNeitherViewsNorHistory`, `givesAHandWrittenAccountNoHistory`,
`givesAHandWrittenAccountNoViews` and `NameHistoryTest`.
`AccountIdentityTest.givesANameThatOneEditReassignsNoHistory` is an expected failure, and `keepsTheHistoryOfAHandWrittenAccountWithANewPassword` makes the same edit with the opposite assertion.

**Verdict:** fixed. `user password` keeps the id, and `user remove` with `user add` creates another. An import refuses a new verifier of a hand-written entry, which can mean either. Tests: `AccountIdentityTest.keepsRecordsAcrossANewPasswordButNotARemoval` and `refusesAnEditThatMayReassignAName`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
