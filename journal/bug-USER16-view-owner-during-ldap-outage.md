# USER16: an LDAP outage broke the views of LDAP users

**Found by.** Independent testing of the clients.

**Symptom.** A user of the file got 57P03 for such a view, on each planner that had not looked its owner up since its
start.

**Cause.** The owner's groups were read inside the query, and kept only in memory.

**Fix.** `ViewOwnerGroups` loads the groups of all owners within a second, and stores them in the data directory. The
stored groups count only when the server does not answer, and never for a sign-in. A planner that has never reached LDAP
since the view's creation still gets 57P03. Cost: one new file; not measured.

**Test.** `LdapTest.servesTheViewOfAnLdapUserAfterARestartDuringAnOutage`.
