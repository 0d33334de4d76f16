# KA42: the delays of a revocation

**Found by.** A review of the documented limits.

**Symptom.** Planners can have different users files, a new password leaves sessions open, LDAP groups are read once a
minute, and sessions continue while LDAP is down.

**Cause.** Each is a documented choice. The file is per planner, so that access can be revoked without a majority. A
password can be rotated without failing queries, as in PostgreSQL. LDAP has no portable notification of changes, and an
outage of it must not end all sessions.

**Fix.** These stay. The delays beyond the documented ones are fixed (ADM5, ADM10, ADM19, ADM20, ADM25, ADM26, ADM29,
ADM30), and `user remove` followed by `user add` evicts a stolen session (ADM31).

**Test.** `DocumentedDefaultsTest.keepsSessionsButRefusesTheOldPasswordAfterAChange`,
`LdapTest.keepsTheLastKnownGroupsUntilTheServerAnswers`, and those of the bugs named above.
