# ADM55: a view that was created while a removal spread passed to the next account of the name

**Found by.** Independent testing of the operator's tools.

**Symptom.** A hand-written account created a view on a planner whose users file still had it. On the other planners, a later account of that name owned the view.

**Cause.** A removal ended the ownership only of views from before this planner loaded it.

**Fix.** It covers all views from before the name's return, except in a period in which the name may have been an LDAP user's; there the bug remains.
That took the views which the new account created before all planners had its entry (ADM62), so a planner asks its peers after a reuse, and adopts the earliest time.
Cost: such a view fails there for about a second more.

**Test.** `NameHistoryTest.disownsAViewBetweenARemovalAndAReuse` and `keepsAViewThatFollowsTheReuseOnAPeer`.
`LdapNameHistoryTest.disownsAViewThatPrecedesTheRemovalOnAPeer` is an expected failure for the case with LDAP.

**Verdict:** fixed. A view stores its owner's id, for an LDAP user that of its entry. Tests: `LdapTest.keepsTheViewsOfAnLdapUserApartFromThoseOfAnAccountOfItsName` and `followsARenamedEntryAndGivesItsSuccessorNothing`.
[Replicated accounts](../replicated-accounts.md) replaced the mechanism and the tests that the text above names.
