# LIM16: `keep` dropped a confirmed revocation silently

**Found by.** Independent testing of the documented limits.

**Symptom.** A user whose grant the old cluster had revoked read again after `force-recover`, and still after `keep`.

**Cause.** `keep` discarded the other cluster's catalog unread.

**Fix.** The leader compares checksums of the entries before it moves a node, unless its own revisions include the other cluster's. The command names the users, roles and views that differ. It is refused if the kept cluster has one of those users or roles, until the operator passes `--discard-account-changes`.
The catalogs are not merged. `force-recover` warns of lost revocations.

At first, `add` moved a returning member uncompared, and `keep` skipped a stopped cluster. Now `add` and `replace` make the same comparison, and `keep` needs the option beside a stopped cluster.
The other node reports the end of its log, because one that restarted without a majority has not applied all confirmed entries.
The leader moves no node until the command has printed every key, since the response to the moving request can be lost.

**Cost.** One more request if the clusters differ. [OPS623](OPS623-confusing-output-in-a-conflict.md) tells which side has changed an entry.

**Limits.** A leader of 95c7bc85 compares nothing, and one of c60665fa only in `keep`. A revocation that only lost disks held can be neither named nor kept: the remaining disks are the same as if it had never happened.

**Tests.** `ClusterConflictTest.refusesToDropAChangeOfAProtectedDefinition`, `DroppedDefinitionsTest`, `RecoveryCommandTest`. `DroppedDefinitionsTest.keepsARevocationThatOnlyTheLostMembersHeld` is the expected failure.
