# KC22: any local user, or any certificate of the authority, acts as a member or operator 

**Found by** a review of the documented limits.

**Symptom.** Without `tls`, which only loopback addresses allow, any local user could join or operate the cluster, and so bypass the users file.
With `tls`, a process with an operator's certificate can join under a member's name.

**Cause.** The transport verified only a certificate's authority, and takes the name from the first message.

**Fix.** With a users file and without `tls`, a planner looks up the owner of each peer's socket, in both directions and before it reads or writes. It admits only
its own user and root, who can both read its credentials anyway. Without a users file, every local client is an administrator by design.

**Verdict: fixed.** With `tls`, both ends of a connection check that the peer's certificate has the name of its first message, as the common name or a DNS name. A node whose own certificate
lacks its name does not start, so an upgrade with a shared certificate stops at the first planner, while the others serve. 38670cd3 accepts one certificate per member, so no transitional mode is needed.
A connection under an operator's name may only call the admin services. An operator can still `add` a node under the name of any certificate, and read a backup: that role is not a lesser one.

**Cost.** Such planners must run as one user, and `cluster` commands as that user or root. Each connection reads `/proc/net/tcp`; not measured.

**Tests.** `PeerUserTest`, `MutualTlsTest`.
