# KC22: any certificate of the authority acts as any member or operator (open)

**Found by** a review of the documented limits.

**Symptom.** A process with an operator's certificate can join under a member's name. Without `tls`, which only loopback addresses allow, any local user can.

**Cause.** The transport verifies the certificate's authority, and takes the name from the first message.

**Not fixed.** docs/deployment.md has every member and operator share one certificate, so checking names would stop each cluster that follows it in the middle of a rolling upgrade.
A fix needs a certificate per member, and a migration to them.

**Test.** `MutualTlsTest.refusesAMemberWhoseCertificateNamesAnother`, marked as expected to fail.
