# ADM51: the history of names took an LDAP user's views, and hid a new user's queries (partly fixed)

**Found by.** Independent testing of the fixes of ADM17 and ADM41.

**Symptom.** After a temporary entry in the users file, an LDAP user's earlier views failed with 42501. A user who was
added while a planner was down did not see their own history on that planner.

**Cause.** A removal ended the ownership of all earlier views of the name. A planner took its own start for the time of a
change, and preferred that to its peers' records.

**Fix.** `NameHistory` keeps the periods in which a name may have been an LDAP user's, and their views keep the owner. A
time that is only the planner's start yields to a peer's earlier record of the same change. Cost: none.

**Open.** If only one planner loads a file without a hand-written name, the planners that start later adopt that removal.
Its record is the same as that of a real reuse, and ignoring it would give a new account the earlier one's views
(`NameHistoryTest.keepsTheViewsOfANameThatOnlyOnePeerRemoved`, an expected failure).

**Test.** `LdapTest.keepsTheViewsOfAnLdapUserAfterTemporaryEntriesInTheUsersFile` and `NameHistoryTest.adoptsTheEarlierTimeOfAReuse`.
