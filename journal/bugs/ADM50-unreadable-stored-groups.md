# ADM50: stored LDAP groups without the property `groups` caused XX000

**Found by.** Independent testing of upgrades between development versions.

**Symptom.** After a restart during an LDAP outage, the view of an LDAP user failed with a `NullPointerException`.

**Cause.** An unreleased version wrote `view-owner-groups.json` with other properties, and a missing one decoded to null.

**Fix.** The records refuse a missing property, so the planner logs a warning and starts without the stored groups.
No release wrote the earlier form, so there is no migration. Cost: none.

**Test.** `LdapTest.ignoresStoredGroupsThatLackAProperty`.
