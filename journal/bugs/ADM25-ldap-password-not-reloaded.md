# ADM25: a rotated LDAP bind password was not applied

**Found by.** Independent testing of the operator's tools.

**Symptom.** After the secret file changed, no LDAP user could sign in, and none was revoked.

**Cause.** `LdapUsers` kept the settings of the start.

**Fix.** Each accepted configuration replaces the settings, and starts a refresh of the groups. Adding or removing the
whole section still needs a restart. Cost: a mistake in the section takes effect at once.

**Test.** `LdapTest.appliesAChangedBindPassword`.
