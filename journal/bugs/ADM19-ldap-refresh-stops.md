# ADM19: one user's LDAP error stopped the refresh of all groups

**Found by.** Independent testing of the operator's tools.

**Symptom.** One user had more groups than the server's size limit. Users after him kept access although they
had left their groups.

**Cause.** `LdapUsers` searched for all groups of a user, and caught errors around the loop over all users.

**Fix.** It tests only the configured groups, and a search that the server refuses removes only that user's
roles. Cost: one search per configured group and user.

**Test.** `LdapTest.revokesTheRoleOfAUserWithMoreGroupsThanTheSizeLimit`.
