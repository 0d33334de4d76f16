# CORE6 = ADM14: a start hung if the log began after the snapshot

**Found by** independent testing of the cluster core and of the operator's tools.

**Symptom.** A planner without its snapshot files, or restored from a copy of a running planner, logged nothing, opened no port and ignored SIGTERM.

**Cause.** `RaftLog.replayCommittedEntries` waited for entries that had been purged. Ratis retries a missing entry forever.

**Fix.** `RaftDirectoryCheck` verifies that the segments continue the latest snapshot and each other, so every entry that the replay waits for exists.
A gap is damage: a member quarantines its state, and a single node exits and names the missing entries. A timeout was not added, since a long replay is valid.

**Cost.** None beyond that of [CORE2](CORE2-damaged-log-accepted.md).

**Test.** `DamagedDirectoryTest.quarantinesALogThatStartsAfterTheSnapshotAndKeepsEveryQuarantine`.
