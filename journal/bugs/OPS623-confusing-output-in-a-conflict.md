# OPS623: in a conflict, `status` and `keep` misled

**Found by.** Independent testing of the fixes of CORE123 and LIM16, which added both outputs.

**Symptom.** Under "The other cluster", `status` listed the local leader as a leader too. `keep` of either side was refused with the advice to keep the other.

**Cause.** The command also asked nodes that both memberships contain. `DefinitionComparison` compared only checksums, so it could not tell which side had changed an entry.

**Fix.** The leader names only nodes that it hears in another cluster. `Definitions` records which of the last 1,000 revisions wrote or removed each key, so the other cluster reports what it has changed since the last shared revision.
If both sides have changed accounts, both commands are still refused, and name `--discard-account-changes`.

**Cost.** Two fields in snapshots, which earlier releases ignore and drop. Without a record that reaches back to the separation, every difference counts, as before.

**Tests.** `ClusterConflictTest.refusesToKeepAClusterThatAnEarlierCommandHasDropped`, `DroppedDefinitionsTest`.
