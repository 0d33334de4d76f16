# CORE10: an election on a full disk emptied `raft-meta`

**Found by** independent testing of the cluster core, on volumes that really ran out of space.

**Symptom.** After 30 s without free space, `raft-meta` had 0 bytes. At their next start the members quarantined their whole Raft state and asked for
`force-recover`; a single node never started again.

**Cause.** Ratis closes its `AtomicFileOutputStream` after a failed write, and closing renames the empty temporary file over the good one.
`raft-meta.conf` and the snapshot digests use the same stream. The `full_disk` fault of `bench faults` limits file sizes, so the batch log always failed first.

**Fix.** `TermFile` replaces Ratis's writer of the term and vote, and a failed write restarts the replication. Ratis has no extension point, so this sets one private field.
The state machine writes `raft-meta.conf` again after Ratis, and takes no snapshot if that fails. A term file that is already damaged is rebuilt from the last entry.
Rebuilding alone was rejected: with four members, two that forget their votes exceed what recovery assumes.

**Cost.** One more small synced write per change of leader; not measured.

**Tests.** `FullDiskTest.keepsTheStoredTermDuringAnElection`, on a tmpfs in a mount namespace, and `DamagedDirectoryTest.rebuildsAnEmptyTermFile`.
