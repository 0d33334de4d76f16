# ADM36: an LDAP error or a mistyped `base_dn` disconnected all LDAP users

**Found by.** Independent testing of the fixes of the operator's tools.

**Symptom.** After a reload with a typo in `base_dn`, or when the server came back with an empty database, every LDAP
session ended, and the views of LDAP users failed.

**Cause.** The fix of ADM19 took every refused search as a revocation, and the fix of ADM25 applied settings untried.

**Fix.** A user whose search fails keeps the last known groups, and the refresh continues with the next user.
`LdapSettings.verifyReplacement` rejects changed settings that have a problem on the server which the current ones lack.
Cost: a reload that changes the section or its authorities waits for up to two LDAP connections; not measured.

**Test.** `LdapTest.keepsSessionsAndViewsWhileTheServerHasNoData` and `rejectsAReloadWithMistypedSettings`.
