# ADM31: an open session passed to another account of its name

**Found by.** Independent testing of the operator's tools.

**Symptom.** An LDAP user's session, or that of a removed and re-added user, became an administrator's without that
account's password.

**Cause.** `SessionManager.applyUsers` matched sessions by name.

**Fix.** A session ends when its account's source (file or LDAP) or `created_at` changes. `Handshake` also compares the
account before and after the password exchange, which a client can delay; that part has no test. Comparing verifiers
there was rejected, because a new salt for the same password would fail a sign-in. Cost: not measured.

**Test.** `AccountIdentityTest.closesTheSessionOfAReplacedAccount`,
`LdapTest.closesASessionWhoseNameEntersTheUsersFile`.

**Follow-up.** `is_superuser` kept its value from the sign-in. It follows the session's current user
(`AccountIdentityTest.reportsAPromotionAndADemotion`).
