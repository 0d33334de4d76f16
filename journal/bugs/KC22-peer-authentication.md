# KC22: any local user, or any certificate of the authority, acts as a member or operator (partly open)

**Found by** a review of the documented limits.

**Symptom.** Without `tls`, which only loopback addresses allow, any local user could join or operate the cluster, and so bypass the users file.
With `tls`, a process with an operator's certificate can join under a member's name.

**Cause.** The transport verified only a certificate's authority, and takes the name from the first message.

**Fix.** With a users file and without `tls`, a planner looks up the owner of each peer's socket, in both directions and before it reads or writes. It admits only
its own user and root, who can both read its credentials anyway. Without a users file, every local client is an administrator by design.

**Not fixed.** docs/deployment.md has every member and operator share one certificate, so checking names would stop each cluster that follows it in the middle of a rolling upgrade.
Its authority signs nothing else, so that deployment exposes nothing. A fix needs a certificate per member, and a migration to them.

**Cost.** Such planners must run as one user, and `cluster` commands as that user or root. Each connection reads `/proc/net/tcp`; not measured.

**Tests.** `PeerUserTest`. Expected to fail: `MutualTlsTest.refusesAMemberWhoseCertificateNamesAnother`.
