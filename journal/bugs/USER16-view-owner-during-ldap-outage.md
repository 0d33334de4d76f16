# USER16: an LDAP outage broke the views of LDAP users

**Found by.** Independent testing of the clients.

**Symptom.** A user of the file got 57P03 for such a view, on each planner that had not looked its owner up since its
start.

**Cause.** The owner's groups were read inside the query, and kept only in memory.

**Fix.** `ViewOwnerGroups` loads the groups of all owners within a second, and stores them in the data directory. That
alone failed when the outage began right after `CREATE VIEW`, so a planner without groups also asks the others, and takes
what their answers have in common. Such groups count only while the server does not answer, and never for a sign-in.
Cost: one new file and one new peer call; not measured.

**Test.** `LdapTest.servesTheViewOfAnLdapUserAfterARestartDuringAnOutage` and
`servesTheViewOfAnLdapUserOnAPlannerThatCannotReachLdap`.
