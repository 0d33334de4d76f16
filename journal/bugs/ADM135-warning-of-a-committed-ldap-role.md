# ADM135: `check-config` warns of an LDAP role that exists

**Cause.** It compared `security.ldap.roles` with the users file, but runs without the cluster, which holds the roles.

**Verdict:** fixed. The planner compares the mapping with its current roles, and `cluster status` shows the warning.
Test: `LdapTest.warnsOfAMappedRoleOnlyIfTheClusterLacksIt`.
