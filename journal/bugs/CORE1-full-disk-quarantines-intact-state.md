# CORE1: a start on a full disk quarantined intact Raft state

**Found by** independent testing of the cluster core.

**Symptom.** Planners that restarted on full volumes moved their intact state to `raft.quarantined`. `force-recover` then advised deleting the data
directories, and a second quarantine deleted the first.

**Cause.** `RaftLog` reported every exception as damage, here ENOSPC on Ratis's lock file. Opening the batch log first was meant to catch a full disk,
but it frees as much space as it needs.

**Fix.** Only a `DamagedFileException` leads to a quarantine, and only code that has read a file throws it. After any other error a running node retries,
and a starting one exits with the cause. Each quarantine gets its own directory. `force-recover` advises moving directories, and names `raft.quarantined`.

**Cost.** Quarantined directories stay until an operator deletes them.

**Tests.** `FullDiskTest.keepsIntactStateWhenTheStartFails`, and `DamagedDirectoryTest.quarantinesALogThatStartsAfterTheSnapshotAndKeepsEveryQuarantine`.
