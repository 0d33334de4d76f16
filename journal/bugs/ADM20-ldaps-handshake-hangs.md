# ADM20, ADM26: a silent or slow LDAP server stopped reloads and revocations

**Found by.** Independent testing of the operator's tools.

**Symptom.** After one `ldaps://` connection got no answer, a removed user kept access indefinitely. With 600
users and a healthy server, a revocation took 15 s.

**Cause.** The TLS handshake had no timeout, and the groups were refreshed on the thread and under the lock
that reloaded the files.

**Fix.** The socket has a read timeout before its handshake. A reload of the users file queues at most one
refresh, which runs on another thread. Cost: none.

**Test.** `LdapTest.boundsTheTlsHandshakeAndRevokesMeanwhile`.
