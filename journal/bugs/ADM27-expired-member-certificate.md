# ADM27: an expired member certificate was reported nowhere

**Found by.** Independent testing of the operator's tools.

**Symptom.** `check-config` printed `ok cluster.tls`, and a restarted planner only said that it waited for the other
members.

**Cause.** `TlsContexts.verifyMemberFiles` checked neither the dates nor the chain.

**Fix.** `check-config` checks the dates of both certificates, and the member's chain in both roles of TLS. A planner
logs the same problem at its start and every ten minutes. The transport logs a failed handshake.
Nothing warns before
the expiry. Cost: not measured.

**Test.** `TlsTest.refusesAMemberCertificateThatPeersWouldRefuse`.
