# ADM41: an LDAP user read the history of a removed account of the users file

**Found by.** Independent testing of the operator's tools.

**Symptom.** After `user remove max`, the directory's `max` read the earlier account's statements and errors.

**Cause.** Only an account's `created_at` cut the history, and an LDAP user has none.

**Fix.** The record of removals of ADM17 applies to LDAP users too. With LDAP, a name that enters the file also starts a new
history. A statement counts by its start, because a removal ends the running ones. Cost: none.

**Test.** `LdapTest.hidesTheHistoryOfAnAccountFromAnotherSource`.
