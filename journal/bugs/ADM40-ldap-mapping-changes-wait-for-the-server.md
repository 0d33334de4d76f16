# ADM40: during an LDAP outage, a changed role mapping revoked nothing

**Found by** independent testing of the operator's tools.

**Symptom.** With the server down, an operator deleted `administrator_group` and a role's group. The reload succeeded, but the
users' sessions and views kept their access, the views also after a restart.

**Cause.** The last known membership held the roles that the groups had given, not the groups.

**Fix.** It holds the groups, and each look-up maps them with the current settings. The cost was not measured.

**Test.** `LdapTest.appliesChangedRoleMappingsDuringAnOutage`.
