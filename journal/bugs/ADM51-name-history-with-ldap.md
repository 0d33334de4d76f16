# ADM51: the history of names took an LDAP user's views, and hid a new user's queries

**Found by.** Independent testing of the fixes of ADM17 and ADM41.

**Symptom.** After a temporary entry in the users file, an LDAP user's earlier views failed with 42501. A user who was
added while a planner was down did not see their own history on that planner.

**Cause.** A removal ended the ownership of all earlier views of the name. A planner took its own start for the time of a
change, and preferred that to its peers' records.

**Fix.** `NameHistory` keeps the periods in which a name may have been an LDAP user's, and their views keep the owner. A
time that is only the planner's start yields to a peer's earlier record of the same change. Cost: none.

If only one planner loaded a file without a hand-written name, its views failed there, and on the planners that started later. When the name
returns, `AccountRegistry` reverts the removal if a peer has had it with that verifier all the time; also if the removal was found at a start (ADM60). The verifier alone
was rejected as proof, since operators copy one between accounts. [ADM92](ADM92-account-returns-with-a-restart.md) and [ADM94](ADM94-account-returns-without-a-peer.md) cover a second restart and an unreachable peer.

**Test.** `LdapTest.keepsTheViewsOfAnLdapUserAfterTemporaryEntriesInTheUsersFile`, `NameHistoryTest.adoptsTheEarlierTimeOfAReuse` and
`AccountIdentityTest.keepsTheViewsOfANameThatOnlyOnePlannerRemoved` and `keepsTheViewsOfANameThatOnePlannerLackedAtItsStart`.
