# ADM55: a view that was created while a removal spread passed to the next account of the name

**Found by.** Independent testing of the operator's tools.

**Symptom.** A hand-written account created a view on a planner whose users file still had it. On the other planners, a later account of that name owned the view.

**Cause.** A removal ended the ownership only of views from before this planner loaded it.

**Fix.** It covers all views from before the name's return, except in a period in which the name may have been an LDAP user's; there the bug remains.
Cost: a view that the new account creates before all running planners have its entry needs `CREATE OR REPLACE VIEW` by an administrator.

**Test.** `NameHistoryTest.disownsAViewBetweenARemovalAndAReuse`.
